package linux

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// A qdisc of a plain kind only queues packets, and so does one of a classless kind until it is given a filter. Any other may drop or divert them.
var (
	plainQdiscs     = []string{"bfifo", "codel", "fq", "mq", "mqprio", "noop", "noqueue", "pfifo", "pfifo_fast", "pfifo_head_drop", "pie", "tbf"}
	classlessQdiscs = []string{"cake", "fq_codel", "fq_pie", "sfq"}
)

// These are the layout of struct tcmsg.
const tcBytes, tcIndexAt, tcHandleAt, tcParentAt = 20, 4, 8, 12

// qdiscs returns the traits of the interfaces whose packets meet such a qdisc or XDP.
func (k kernel) qdiscs(devices map[uint32]device) ([]foreign.Fact, error) {
	type qdisc struct{ index, handle uint32 }
	hooked, shaped, classless := map[uint32]bool{}, map[uint32]bool{}, map[qdisc]bool{}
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
		return nil, err
	}
	for q := range classless {
		header := make([]byte, tcBytes)
		binary.NativeEndian.PutUint32(header[tcIndexAt:], q.index)
		binary.NativeEndian.PutUint32(header[tcParentAt:], q.handle)
		if err := k.dumpBy(unix.NETLINK_ROUTE, unix.RTM_GETTFILTER, header, func(netlink.Message) error {
			shaped[q.index] = true
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return append(spread(foreign.Classified, hooked, devices), spread(foreign.Shaped, shaped, devices)...), nil
}

// programs is that for BPF programs on tcx, which no qdisc shows.
func (k kernel) programs(devices map[uint32]device) (all []foreign.Fact, _ error) {
	for hook, trait := range map[uint32]foreign.Trait{unix.BPF_TCX_INGRESS: foreign.Classified, unix.BPF_TCX_EGRESS: foreign.Shaped} {
		hooked := map[uint32]bool{}
		for index := range devices {
			switch count, err := k.tcx(index, hook); {
			case errors.Is(err, unix.EINVAL), errors.Is(err, unix.ENOSYS): // The kernel has no tcx, or no BPF.
				return all, nil
			case err != nil && !errors.Is(err, unix.ENODEV):
				return all, err
			case count > 0:
				hooked[index] = true
			}
		}
		all = append(all, spread(trait, hooked, devices)...)
	}
	return all, nil
}

// countPrograms asks in the calling thread's namespace.
func countPrograms(index, hook uint32) (uint32, error) {
	query := struct {
		index, hook uint32
		_           [16]byte
		count       uint32
		_           [36]byte // The kernel writes here too.
	}{index: index, hook: hook}
	if _, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_QUERY, uintptr(unsafe.Pointer(&query)), unsafe.Sizeof(query)); errno != 0 {
		return 0, errno
	}
	return query.count, nil
}

// spread gives a trait to the hooked interfaces, and to those whose packets pass one: a member's bond or bridge, a VLAN or macvlan on it, and a VRF's members.
// The view has a macvlan's packets come in by its parent, so that gets it too.
func spread(trait foreign.Trait, hooked map[uint32]bool, devices map[uint32]device) (all []foreign.Fact) {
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
	for _, d := range devices {
		if hooked[d.index] {
			all = append(all, foreign.Fact{Port: d.name, Trait: trait})
		}
	}
	return all
}
