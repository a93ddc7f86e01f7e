package ovs

import (
	"maps"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// awaitedFor is how long a first rule that found no room is remembered. The controllers repeat it while they want it, and never say when they stop.
const awaitedFor = 3 * time.Second

type awaited struct {
	step
	since time.Time
}

// await notes a decision's first rules that need room, and returns the earlier ones that are still missing, and of which it says nothing.
func (s *session) await(steps, roomless []step) (earlier []step) {
	if len(s.awaited) > 0 {
		for _, c := range steps {
			delete(s.awaited, c.Key())
		}
	}
	maps.DeleteFunc(s.awaited, func(key string, a awaited) bool {
		_, present := s.rules[key]
		return present || time.Since(a.since) > awaitedFor
	})
	for _, a := range s.awaited {
		earlier = append(earlier, a.step)
	}
	for _, c := range roomless {
		s.awaited[c.Key()] = awaited{c, time.Now()}
	}
	return earlier
}

// shutWider changes some steps so that each first rule drops that would take the packets of one that is left out.
func (s *session) shutWider(steps, leftOut []step) []step {
	wider := map[string]openflow.Flow{}
	for _, c := range leftOut {
		circuit := c.Match.Without(openflow.EthType, openflow.IPv4Dst, openflow.IPv6Dst)
		for shorter := 1; shorter <= c.prefix.Bits() && !c.Remove; shorter++ {
			if !s.priorities[c.Priority-uint16(shorter)] {
				continue
			}
			prefix := netip.PrefixFrom(c.prefix.Addr(), c.prefix.Bits()-shorter).Masked()
			key := openflow.Flow{Priority: c.Priority - uint16(shorter), Match: append(prefixMatch(prefix), circuit...)}.Key()
			wider[key] = s.rules[key]
		}
	}
	if len(wider) == 0 {
		return steps
	}
	var shut []step
	for _, c := range steps {
		if _, is := wider[c.Key()]; is && c.growth == 0 {
			continue
		} else if is {
			c.Flow = dropping(c.Flow)
			delete(wider, c.Key())
		}
		shut = append(shut, c)
	}
	for _, f := range wider {
		if !sameEffect(f, dropping(f)) {
			shut = append(shut, step{Change: openflow.Change{Flow: dropping(f)}})
		}
	}
	return shut
}
