//go:build !linux

package wan

import "errors"

// Vanish works only on Linux.
func (*Host) Vanish() error { return errors.New("the fault crash needs Linux") }

func ignoreTheVanished(any) {}
