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

// The controllers never say that they have stopped wanting a rule that the bridge refused. So it is awaited until they would have asked again.
const askedFor = 3 * time.Second

type asked struct {
	service uint32
	until   time.Time
}

func (ports portTable) entranceOf(f openflow.Flow) (rule.Match, bool) {
	if !isRule(f) || takesLabels(f.Match) {
		return rule.Match{}, false
	}
	return rule.MatchOf(&pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Match: ports.describeMatch(f.Match)})
}

// withNarrower adds to a decision a drop for each missing rule whose packets it would give to a wider one.
func (s *session) withNarrower(d decided) decided {
	now := time.Now()
	maps.DeleteFunc(s.asked, func(_ rule.Match, a asked) bool { return now.After(a.until) })
	opened, lengths := map[rule.Match]bool{}, map[int]bool{} // The first has all that the decision speaks of.
	for i, f := range slices.Concat(d.remove, d.set) {
		if g, ok := rule.ParseGuard(f); ok && i < len(d.remove) && g.For != 0 {
			opened[rule.Match{Prefix: g.Prefix, From: g.From}] = false
		}
		switch m, ok := rule.MatchOf(f); {
		case !ok || m.Label != 0:
		case i < len(d.remove):
			opened[m] = false
			delete(s.asked, m)
		default:
			if opened[m], s.asked[m] = opens(f), (asked{uint32(f.Cookie), now.Add(askedFor)}); opened[m] {
				lengths[m.Prefix.Bits()] = true
			}
		}
	}
	if len(lengths) == 0 {
		return d
	}
	for drop := range s.wantedFirstRules {
		for bits := range lengths {
			if bits >= drop.Prefix.Bits() || !opened[rule.Match{Prefix: netip.PrefixFrom(drop.Prefix.Addr(), bits).Masked(), From: drop.From}] {
				continue
			}
			_, decided := opened[drop.Match]
			if f, err := s.ports.encode(drop.Flow()); !decided && err == nil && !isRule(s.rules[f.Key()]) {
				d.set, opened[drop.Match] = append(d.set, drop.Flow()), false
			}
		}
	}
	return d
}

// wantedFirstRules yields a drop for each that the driver knows of, some more than once.
func (s *session) wantedFirstRules(yield func(rule.Rule) bool) {
	for m, a := range s.asked {
		if !yield(rule.Rule{Service: a.service, Match: m}) {
			return
		}
	}
	for _, drop := range s.ledger.drops {
		if !yield(drop) {
			return
		}
	}
	for _, g := range s.ledger.guards {
		if g.For != 0 && !yield(rule.Rule{Service: g.For, Match: rule.Match{Prefix: g.Prefix, From: g.From}}) {
			return
		}
	}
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
