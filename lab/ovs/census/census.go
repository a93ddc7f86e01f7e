package census

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// maxSightings bounds what is kept of a packet that loops for ever.
const maxSightings = 256

// identity is the start of an IP packet, less the TTL and checksum that a bridge may change. Packets
// differ in their identifiers, sequence numbers or timestamps, but for a few.
type identity [64]byte

func (id *identity) to() netip.Addr { return netip.AddrFrom4([4]byte(id[16:20])) }
func (id *identity) tcp() bool      { return id[9] == 6 }

func identify(packet []byte) (id identity, ok bool) {
	if len(packet) < 20 || packet[0]>>4 != 4 {
		return id, false
	}
	copy(id[:], packet)
	id[8], id[10], id[11] = 0, 0, 0
	return id, true
}

// host stands for any host, where a bridge's name could be.
const host = testbed.HostPort

// sighting is a packet's crossing of a cable. One with no from is a host's sending of it.
type sighting struct {
	at       time.Time
	from, to string
	// backup says that it is on one, and through that this goes on past that bridge.
	backup, through bool
}

// Census is a count under way.
type Census struct {
	stops []func() (int, error)

	mu      sync.Mutex
	packets map[identity][]sighting
	// probes lists the UDP packets that have reached each host, in order.
	probes map[netip.Addr][]identity
}

// Start taps every bridge and host. Each port must have the name of the switch that it leads to.
func Start(t *testbed.Testbed) (*Census, error) {
	c := &Census{packets: map[identity][]sighting{}, probes: map[netip.Addr][]identity{}}
	var err error
	tap := func(space *netns.Space, outgoing bool, see func(netns.Sighting)) {
		stop, tapErr := space.Tap(outgoing, see)
		if err = errors.Join(err, tapErr); tapErr == nil {
			c.stops = append(c.stops, stop)
		}
	}
	for name, b := range t.Bridges {
		tap(b.Space, false, func(s netns.Sighting) { c.see(s.Head, sighting{at: s.At, from: s.Interface, to: name}) })
	}
	for bridge, h := range t.Hosts {
		tap(h.Space, true, func(s netns.Sighting) {
			from := bridge
			if s.Outgoing {
				from = ""
			}
			c.see(s.Head, sighting{at: s.At, from: from, to: host})
		})
	}
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Census) see(frame []byte, s sighting) {
	header, packet := Unwrap(frame)
	id, ok := identify(packet)
	if !ok || id.to().IsLinkLocalUnicast() { // That is BFD.
		return
	}
	s.backup, s.through = header.Backup, header.Through
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.to == host || len(c.packets[id]) < maxSightings {
		c.packets[id] = append(c.packets[id], s)
	}
	if s.to == host && s.from != "" && !id.tcp() {
		c.probes[id.to()] = append(c.probes[id.to()], id)
	}
}

// journeys chains the sightings of a packet and its exact copies, such as a burst of TCP resets. Each
// continues the oldest journey that is at the cable's other end, so no two deliveries share a visit to
// a bridge. One that continues nothing starts a journey, with no credit for where it may have been.
// A path comes to a bridge both before and after the firewall, so a copy that is new to the cable goes first.
func journeys(id identity, sightings []sighting) (all []Journey) {
	slices.SortStableFunc(sightings, func(a, b sighting) int { return a.at.Compare(b.at) })
	for _, s := range sightings {
		waits := func(j Journey) bool { return !j.Arrived() && j.place() == s.from }
		i := slices.IndexFunc(all, func(j Journey) bool { return waits(j) && !j.crossed(s.from, s.to) })
		if i < 0 {
			i = slices.IndexFunc(all, waits)
		}
		if i < 0 {
			i, all = len(all), append(all, Journey{To: id.to(), TCP: id.tcp(), Sent: s.at})
		}
		switch j := &all[i]; {
		case s.to != host:
			if s.through {
				j.Through = append(j.Through, len(j.Path))
			}
			j.Path, j.Backup = append(j.Path, s.to), j.Backup || s.backup
		case s.from != "":
			j.Delivered = s.at
		}
	}
	return all
}

func (j Journey) place() string {
	if len(j.Path) == 0 {
		return host
	}
	return j.Path[len(j.Path)-1]
}

func (j Journey) crossed(from, to string) bool {
	for i := 1; i < len(j.Path); i++ {
		if j.Path[i-1] == from && j.Path[i] == to {
			return true
		}
	}
	return false
}

// Latest returns the newest whole journey of a UDP packet that reached a host, or the zero Journey.
func (c *Census) Latest(to netip.Addr) Journey {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range slices.Backward(c.probes[to]) {
		// The taps run at their own speeds, so the newest packets may have been seen only in part.
		if all := journeys(id, c.packets[id]); len(all) == 1 && c.packets[id][0].from == "" {
			return all[0]
		}
	}
	return Journey{}
}

// Stop ends the count. It fails if the kernel dropped a frame that a tap should have seen.
func (c *Census) Stop() (err error) {
	// The hosts' taps stop first, so that a packet seen to arrive was seen all the way.
	for _, stop := range slices.Backward(c.stops) {
		missed, stopErr := stop()
		if err = errors.Join(err, stopErr); missed > 0 {
			err = errors.Join(err, fmt.Errorf("a tap missed %d frames, so the count is not to be trusted", missed))
		}
	}
	c.stops = nil
	return err
}

// Journeys returns every journey, in the order that they began. Before Stop the newest may have gaps.
func (c *Census) Journeys() (all []Journey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, sightings := range c.packets {
		all = append(all, journeys(id, sightings)...)
	}
	slices.SortFunc(all, func(a, b Journey) int { return a.Sent.Compare(b.Sent) })
	return all
}
