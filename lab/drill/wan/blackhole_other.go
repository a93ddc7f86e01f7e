//go:build !linux

package wan

func dropInput(int, bool) {}
