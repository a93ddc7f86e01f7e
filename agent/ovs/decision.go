package ovs

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type decided struct{ set, remove []*pb.Flow }

// step is one change of a decision.
type step struct {
	openflow.Change
	// prefix is valid for a first rule.
	prefix netip.Prefix
	// growth is the number of flows that the step adds to the table: 1, 0 or -1.
	growth int
	// renews says that it issues an exemption again, for the sake of another step.
	renews bool
}

// carryOut returns the job for a decision. Any part of one is safe by itself, but for a swap of first rules.
// So a full table still gets what needs no room, and a bridge that has no fence what stops packets: any
// other rule would take a host's own label. So does one that has had no room to lead packets to its ingress filter.
func (s *session) carryOut(d decided) (job, error) {
	steps, err := s.stepsOf(s.withNarrower(s.withIncumbents(d)))
	if err != nil {
		return job{}, err
	}
	swaps, roomless, rest := splitSwaps(steps)
	whole := changesOf(steps)
	rest = s.shutWider(slices.DeleteFunc(rest, func(c step) bool { return c.growth > 0 }), roomless)
	if !s.has(fence) || s.waypoint.ingress.inUse() && !s.waypoint.canScreen() {
		return job{changes: changesOf(slices.DeleteFunc(rest, func(c step) bool { return len(c.Actions) > 0 || c.Goto != 0 }))}, nil
	}
	if !slices.ContainsFunc(slices.Concat(rest, swaps), func(c step) bool { return len(c.Actions) > 0 && !c.renews }) {
		rest = slices.DeleteFunc(rest, func(c step) bool { return c.renews }) // Else each refusal would be reported.
	}
	// A table that is over its limit refuses even the swaps, which must not keep the rest out.
	return job{changes: whole, fallbacks: append([][]openflow.Change{changesOf(rest), changesOf(swaps)}, halvings(s.incumbentsOf(roomless))...)}, nil
}

func (s *session) stepsOf(d decided) (steps []step, err error) {
	for i, f := range slices.Concat(d.remove, d.set) {
		remove := i < len(d.remove)
		if g, ok := rule.ParseGuard(f); ok { // It takes no room in table 0.
			steps = append(steps, step{Change: openflow.Change{Flow: guardFlow(g), Remove: remove}})
			continue
		}
		if remove {
			f = &pb.Flow{Table: f.Table, Priority: f.Priority, Match: f.Match}
		} else {
			s.noteMissing(f)
		}
		change, ofBypass := s.ports.encodeBypass(f)
		if !ofBypass {
			if change.Flow, err = s.ports.encode(f); errors.As(err, new(noPortError)) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		change.Remove = change.Remove || remove
		c := step{Change: change}
		c.prefix, _ = evidence.ParsePrefix(f.Match.Prefix) // It has just been encoded.
		_, exempting := exempts(c.Flow)
		switch _, present := s.rules[c.Key()]; {
		case exempting: // It takes no room in table 0, and the steps that need none must not go without it.
			c.renews = present && !c.Remove
		case present && c.Remove:
			c.growth = -1
		case !present && !c.Remove:
			c.growth = 1
		}
		steps = append(steps, c)
	}
	return steps, nil
}

// splitSwaps sets apart the first rules that are added and removed under one prefix. Such a removal alone
// would let packets fall to a flow that knows of no policy. The swaps that need room are roomless.
func splitSwaps(steps []step) (swaps, roomless, rest []step) {
	var entrances []step
	for _, c := range steps {
		if c.prefix.IsValid() && c.growth != 0 {
			entrances = append(entrances, c)
		} else {
			rest = append(rest, c)
		}
	}
	slices.SortFunc(entrances, func(a, b step) int {
		return cmp.Or(a.prefix.Addr().Compare(b.prefix.Addr()), cmp.Compare(a.prefix.Bits(), b.prefix.Bits()))
	})
	for len(entrances) > 0 {
		size, growth := 0, 0
		for ; size < len(entrances) && entrances[0].prefix.Overlaps(entrances[size].prefix); size++ {
			growth += entrances[size].growth
		}
		switch {
		case growth == -size:
			rest = append(rest, entrances[:size]...)
		case growth <= 0:
			swaps = append(swaps, entrances[:size]...)
		default:
			roomless = append(roomless, entrances[:size]...)
		}
		entrances = entrances[size:]
	}
	return swaps, roomless, rest
}

// changesOf puts the removals first, since a bridge counts its flows at each addition.
func changesOf(steps []step) []openflow.Change {
	var removals, others []openflow.Change
	for _, c := range steps {
		if c.Remove {
			removals = append(removals, c.Change)
		} else {
			others = append(others, c.Change)
		}
	}
	return append(removals, others...)
}
