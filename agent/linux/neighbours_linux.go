package linux

import (
	"encoding/binary"
	"maps"
	"net/netip"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

var neighbourGroups = []uint32{unix.RTNLGRP_NEIGH}

// These are the layout of struct ndmsg.
const neighbourIndexAt, neighbourStateAt, neighbourFlagsAt = 4, 8, 10

// noteNeighbour returns the one that a message is about. While the kernel asks for one again, it stays as it was.
func noteNeighbour(stations, were map[neighbour]foreign.Station, m netlink.Message) (n neighbour, _ error) {
	list, err := attributes(m.Data, unix.SizeofNdMsg)
	if err != nil || !unspecified(m.Data[0]).IsValid() || m.Data[neighbourFlagsAt]&unix.NTF_PROXY != 0 {
		return n, err
	}
	var station foreign.Station
	for n.index = binary.NativeEndian.Uint32(m.Data[neighbourIndexAt:]); list.Next(); {
		switch list.Type() {
		case unix.NDA_DST:
			n.address, _ = netip.AddrFromSlice(list.Bytes())
		case unix.NDA_LLADDR:
			copy(station[:], list.Bytes())
		}
	}
	if m.Header.Type == unix.RTM_DELNEIGH {
		delete(stations, n)
	} else if station != (foreign.Station{}) || binary.NativeEndian.Uint16(m.Data[neighbourStateAt:])&unix.NUD_FAILED != 0 {
		stations[n] = station
	} else if was, known := were[n]; known {
		stations[n] = was
	}
	return n, list.Err()
}

// listNeighbours reads them all. The kernel finds its place in that list by counting, and does not say when a change has made it
// skip one. So a gateway that seems to be gone is looked for once more.
func (f *fib) listNeighbours() error {
	f.neighbourly.Lock()
	defer f.neighbourly.Unlock()
	stations, were := map[neighbour]foreign.Station{}, f.traits.stations
	read := func() error {
		return f.kernel.dump(unix.RTM_GETNEIGH, unix.SizeofNdMsg, func(m netlink.Message) error {
			_, err := noteNeighbour(stations, were, m)
			return err
		})
	}
	err := read()
	if err == nil && f.missesGateway(stations) {
		err = read()
	}
	if err != nil || maps.Equal(stations, were) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.traits.stations, f.traits.outdated = stations, true
	f.tellTraits()
	return nil
}

func (f *fib) missesGateway(listed map[neighbour]foreign.Station) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for gateway := range f.traits.gateways {
		_, was := f.traits.stations[gateway]
		if _, is := listed[gateway]; was && !is {
			return true
		}
	}
	return false
}

func (f *fib) hearNeighbour(m netlink.Message) error {
	f.neighbourly.Lock()
	defer f.neighbourly.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := noteNeighbour(f.traits.stations, f.traits.stations, m)
	if f.traits.gateways[n] {
		f.traits.outdated = true
		f.tellTraits()
	}
	return err
}

// proxies returns the traits of the interfaces that answer for single addresses, as after "ip neighbour add proxy".
func (k kernel) proxies(devices map[uint32]device) (all []foreign.Fact, _ error) {
	header, ipv4, ipv6 := make([]byte, unix.SizeofNdMsg), map[uint32]bool{}, map[uint32]bool{}
	header[neighbourFlagsAt] = unix.NTF_PROXY
	err := k.dumpBy(unix.NETLINK_ROUTE, unix.RTM_GETNEIGH, header, func(m netlink.Message) error {
		if len(m.Data) < unix.SizeofNdMsg {
			return errShort
		}
		if index := binary.NativeEndian.Uint32(m.Data[neighbourIndexAt:]); m.Data[0] == unix.AF_INET {
			ipv4[index] = true
		} else {
			ipv6[index] = true
		}
		return nil
	})
	// An entry for any interface has the index 0, which spread takes for the one that all are built on.
	return append(spread(foreign.ProxyARP, ipv4, devices), spread(foreign.ProxyNDP, ipv6, devices)...), err
}
