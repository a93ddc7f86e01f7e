package ovs

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A first rule takes the packets of any narrower service whose own is missing. Only the driver is sure which those are: the
// controllers and the agent go by copies of the table, which may be from before a restart.

// The controllers never say that they have stopped wanting a rule that is missing. So one that they ask for is awaited until
// they would have asked again, and one that is lost until every copy shows that.
const askedFor, lostFor = 3 * time.Second, time.Minute

type awaited struct {
	// service is 0 if a decision has removed the rule.
	service uint32
	until   time.Time
}

func (ports portTable) entranceOf(f openflow.Flow) (rule.Match, bool) {
	if !isRule(f) || takesLabels(f.Match) {
		return rule.Match{}, false
	}
	return rule.MatchOf(&pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Match: ports.describeMatch(f.Match)})
}

// noteFirstRule takes in any change of a flow.
func (s *session) noteFirstRule(e openflow.Change) {
	m, isFirst := s.ports.entranceOf(e.Flow)
	if _, known := s.awaited[m]; isFirst && e.Remove && !known {
		s.awaited[m] = awaited{uint32(e.Cookie), time.Now().Add(lostFor)}
	} else if isFirst && !e.Remove {
		delete(s.awaited, m)
	}
}

// loseFirstRules is called while a port that has gone still has its name.
func (s *session) loseFirstRules(n openflow.PortNumber) {
	for _, f := range s.rules {
		if in, attached := f.Match.Number(openflow.InPort); attached && openflow.PortNumber(in) == n {
			s.noteFirstRule(openflow.Change{Flow: f, Remove: true})
		}
	}
}

// awaitFirstRulesOf takes over those that an earlier session had or awaited.
func (s *session) awaitFirstRulesOf(last *session) {
	last.mu.Lock()
	defer last.mu.Unlock()
	for _, f := range last.rules {
		last.noteFirstRule(openflow.Change{Flow: f, Remove: true})
	}
	maps.Copy(s.awaited, last.awaited)
	for _, f := range s.rules {
		s.noteFirstRule(openflow.Change{Flow: f})
	}
}

// withNarrower adds to a decision a drop for each awaited rule whose packets it would give to a wider one.
func (s *session) withNarrower(d decided) decided {
	now, own := time.Now(), map[rule.Match]bool{} // It says whether each carries.
	maps.DeleteFunc(s.awaited, func(_ rule.Match, a awaited) bool { return now.After(a.until) })
	for i, f := range slices.Concat(d.remove, d.set) {
		switch m, ok := rule.MatchOf(f); {
		case !ok || m.Label != 0:
		case i < len(d.remove):
			s.awaited[m] = awaited{0, now.Add(askedFor)}
		default:
			own[m], s.awaited[m] = opens(f), awaited{uint32(f.Cookie), now.Add(max(askedFor, s.awaited[m].until.Sub(now)))}
		}
	}
	for m, a := range s.awaited {
		if _, set := own[m]; set || a.service == 0 || len(own) == 0 {
			continue
		}
		for bits := range m.Prefix.Bits() {
			if !own[rule.Match{Prefix: netip.PrefixFrom(m.Prefix.Addr(), bits).Masked(), From: m.From}] {
				continue
			}
			drop := rule.Rule{Service: a.service, Match: m}.Flow()
			if f, err := s.ports.encode(drop); err == nil && !isRule(s.rules[f.Key()]) {
				d.set = append(d.set, drop)
			}
			break
		}
	}
	return d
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
	shut := slices.DeleteFunc(steps, func(c step) bool {
		_, is := wider[c.Key()]
		if c.Remove {
			delete(wider, c.Key())
		}
		return is && !c.Remove
	})
	for _, f := range wider {
		if !sameEffect(f, dropping(f)) {
			shut = append(shut, step{Change: openflow.Change{Flow: dropping(f)}})
		}
	}
	return shut
}
