//go:build !linux

package bgpls

import (
	"errors"
	"net/netip"
)

func sign(uintptr, netip.Addr, string) error { return errors.New("a BGP password works only on Linux") }
