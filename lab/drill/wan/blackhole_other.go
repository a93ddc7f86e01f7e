//go:build !linux

package wan

func dropInput(int, bool) {}

func steerByFirstByte(int) {}
