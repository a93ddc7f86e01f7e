//go:build !linux

package bgpls

import (
	"errors"
	"net/netip"
)

func prepare(_ uintptr, _ netip.Addr, password string) error {
	if password != "" {
		return errors.New("a BGP password works only on Linux")
	}
	return nil
}
