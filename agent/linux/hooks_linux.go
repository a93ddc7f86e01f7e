package linux

import (
	"encoding/binary"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// A qdisc of a plain kind only queues packets, and so does one of a classless kind until it is given a filter. Any other may drop or divert them.
var (
	plainQdiscs     = []string{"bfifo", "codel", "fq", "mq", "mqprio", "noop", "noqueue", "pfifo", "pfifo_fast", "pfifo_head_drop", "pie", "tbf"}
	classlessQdiscs = []string{"cake", "fq_codel", "fq_pie", "sfq"}
)

// These are the layout of struct tcmsg.
const tcBytes, tcIndexAt, tcHandleAt, tcParentAt = 20, 4, 8, 12

// classified returns the indexes of the interfaces whose packets meet such a qdisc or XDP, there or at another interface that they pass.
// At those in shaped, only the packets that leave do.
func (k kernel) classified(devices map[uint32]device) (hooked, shaped map[uint32]bool, _ error) {
	type qdisc struct{ index, handle uint32 }
	hooked, shaped = map[uint32]bool{}, map[uint32]bool{}
	classless := map[qdisc]bool{}
	for _, d := range devices {
		if d.xdp {
			hooked[d.index] = true
		}
	}
	err := k.dump(unix.RTM_GETQDISC, tcBytes, func(m netlink.Message) error {
		if len(m.Data) < tcBytes {
			return errShort
		}
		const kindAttribute, ingress = 1, 0xfffffff1
		q := qdisc{binary.NativeEndian.Uint32(m.Data[tcIndexAt:]), binary.NativeEndian.Uint32(m.Data[tcHandleAt:])}
		if kind := unix.ByteSliceToString(nested(m.Data[tcBytes:], kindAttribute)); slices.Contains(classlessQdiscs, kind) {
			classless[q] = true
		} else if binary.NativeEndian.Uint32(m.Data[tcParentAt:]) == ingress {
			hooked[q.index] = true
		} else if !slices.Contains(plainQdiscs, kind) {
			shaped[q.index] = true
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for q := range classless {
		header := make([]byte, tcBytes)
		binary.NativeEndian.PutUint32(header[tcIndexAt:], q.index)
		binary.NativeEndian.PutUint32(header[tcParentAt:], q.handle)
		if err := k.ask(unix.RTM_GETTFILTER, netlink.Dump, header, func(netlink.Message) error {
			shaped[q.index] = true
			return nil
		}); err != nil {
			return nil, nil, err
		}
	}
	return spreadHooks(hooked, devices), spreadHooks(shaped, devices), nil
}

// spreadHooks adds the interfaces whose packets pass a hooked one: a member's bond or bridge, a VLAN or macvlan on it, and a VRF's members.
// The view has a macvlan's packets come in by its parent, so that is added too.
func spreadHooks(hooked map[uint32]bool, devices map[uint32]device) map[uint32]bool {
	for known := -1; known != len(hooked); {
		known = len(hooked)
		for _, d := range devices {
			if hooked[d.lower] || !d.enslaved && hooked[d.master] {
				hooked[d.index] = true
			}
			if hooked[d.index] && d.enslaved {
				hooked[d.master] = true
			}
			if hooked[d.index] && d.parent != 0 {
				hooked[d.parent] = true
			}
		}
	}
	return hooked
}
