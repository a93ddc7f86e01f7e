package linux

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// ipsec returns a trait if a policy may drop, wrap or divert packets. Those of single sockets do not count.
func (k kernel) ipsec() (traits []foreign.Trait, _ error) {
	const getPolicy, getDefault = 0x15, 0x28
	const directionAt, directions, block = 160, 3, 1
	err := k.dumpBy(unix.NETLINK_XFRM, getPolicy, nil, func(m netlink.Message) error {
		if len(m.Data) <= directionAt {
			return errShort
		}
		if m.Data[directionAt] < directions {
			traits = []foreign.Trait{foreign.IPsec}
		}
		return nil
	})
	if errors.Is(err, unix.EPROTONOSUPPORT) { // Only PF_KEY can then set a policy.
		if _, err := fs.Stat(k.procNet, "pfkey"); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	if err != nil {
		return traits, err
	}
	err = k.askBy(unix.NETLINK_XFRM, getDefault, 0, make([]byte, directions), func(m netlink.Message) error {
		if slices.Contains(m.Data[:min(len(m.Data), directions)], block) {
			traits = []foreign.Trait{foreign.IPsec}
		}
		return nil
	})
	if errors.Is(err, unix.EINVAL) { // Older kernels have no defaults.
		return traits, nil
	}
	return traits, err
}
