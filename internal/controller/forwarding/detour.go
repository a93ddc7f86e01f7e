package forwarding

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// rankGap is the fall in rank at each hop of a new path, which leaves room for detours.
const rankGap = 1 << 12

// rankUnit divides every fall. The remainder of a rank is the stage in which packets left the first switch
// when the rule was laid, so a rule that is older than the policy can be told without following it.
const rankUnit = 8

// maxSalts bounds the labels that are tried for a new rule before it takes a spare one's.
const maxSalts = 4

// stop is a switch on a route. A route may stop at a switch twice, but in different stages.
type stop struct {
	sw ident.Switch
	// stage is the one that packets arrive in. Port is where they leave, unless they are delivered.
	stage rule.Stage
	port  string
}

func stopsOf(p *plan.Plan, r route.Route, stage rule.Stage) []stop {
	stops := make([]stop, len(r.Switches))
	for i, id := range r.Switches {
		sw := ident.Switch(id)
		stops[i], stage = stop{sw: sw, stage: stage}, stage.After(p.Switch(sw).Role)
		if i < len(r.Links) {
			stops[i].port = p.Link(r.Links[i]).From(sw).Port
		}
	}
	return stops
}

// detour is a stretch of a route. It leaves the path at path[fork], which is stops[0], and comes back
// at path[join], the stop after its last. One that goes on to the end joins at len(path).
type detour struct {
	stops      []stop
	fork, join int
}

// detours cuts a route wherever it meets the path further on than it last did.
//
// The sweep spares what a rule of the new colour leads to. A turn straight back into the path has no such rule, and
// an earlier turn that the view has yet to show may leave its target to be swept. So until the sweep is past, such
// a detour goes on for a stop.
func (w *work) detours(s *service, stops []stop) []detour {
	var all []detour
	start, fork := 0, 0
	for i := 1; i < len(stops); i++ {
		ahead := slices.IndexFunc(s.path[fork+1:], func(at place) bool { return at.sw == stops[i].sw && at.Label.Stage() == stops[i].stage })
		if ahead < 0 {
			continue
		}
		d := detour{stops[start:i], fork, fork + 1 + ahead}
		straight := len(d.stops) == 1 && s.rules[s.path[fork]] != rule.Action{Port: d.stops[0].port, Next: s.end(d)}
		if !straight || !w.doomed(s.ID, s.end(d)) {
			all, start, fork = append(all, d), i, d.join
		}
	}
	return append(all, detour{stops[start:], fork, len(s.path)})
}

// end returns the label under which a detour comes back, or 0 if it does not.
func (s *service) end(d detour) rule.Label {
	if d.join == len(s.path) {
		return 0
	}
	return s.path[d.join].Label
}

// floor returns the rank above which a detour's labels start, to within a rankUnit. It differs with the policy, so a
// path that is laid under a new one takes up no label that a switch which is behind may still give.
func (s *service) floor(d detour) uint32 {
	return s.end(d).Rank()/rankUnit*rankUnit + uint32(s.leaves)
}

// fall returns how far rank falls at each hop of a detour, or 0 if there is no room for it.
func (s *service) fall(d detour) uint32 {
	top := s.path[d.fork].rank()
	return min(rankGap, (top-min(top, s.floor(d)))/uint32(len(d.stops))) / rankUnit * rankUnit
}

// build adds the rules that a detour lacks, or if it lacks none, turns the fork into it. It returns the
// switches that it has work for.
func (s *service) build(d detour, colour uint32, out *changes) (awaited []ident.Switch) {
	next, rank, fall := s.end(d), s.floor(d), s.fall(d)
	for i, stop := range slices.Backward(d.stops) {
		action, at := rule.Action{Port: stop.port, Next: next, Deliver: stop.port == ""}, s.path[d.fork]
		if rank += fall; i > 0 {
			at = s.newPlace(stop, rank, colour, action)
		}
		if have, ok := s.rules[at]; (!ok || have != action) && (i > 0 || len(awaited) == 0) {
			out.set(routine, s.ID, at, action)
			awaited = append(awaited, at.sw)
		}
		next = at.Label
	}
	return awaited
}

// newPlace names a rule after what it does, so that the next round gives a detour the same labels.
func (s *service) newPlace(stop stop, rank, colour uint32, action rule.Action) place {
	salt := s.salt(action, colour)
	for tries := uint32(0); ; tries++ {
		at := place{stop.sw, rule.Match{Label: rule.NewLabel(s.ID, s.Prefix.Addr().Is6(), stop.stage, rank, salt+2*tries)}}
		// A turn into a spare rule may be on its way, so that is left alone too, unless a switch claims to have
		// every label. Ranks fall along the path, so at most one of its rules can be in the way.
		if have, taken := s.rules[at]; !taken || have == action || tries >= maxSalts && !slices.Contains(s.path, at) {
			return at
		}
	}
}

// salt only spreads labels, and no rule is judged by it. It takes in the ends for the sake of a number that
// a lost stretch of history gave to another service, whose rules the view may never have shown.
func (s *service) salt(action rule.Action, colour uint32) uint32 {
	name := binary.BigEndian.AppendUint32(make([]byte, 0, 32), uint32(s.From))
	name = binary.BigEndian.AppendUint32(name, uint32(s.To))
	name = append(binary.BigEndian.AppendUint64(name, uint64(action.Next)), action.Port...)
	return crc32.ChecksumIEEE(name)<<1 | colour
}

func colourOf(l rule.Label) uint32 { return uint32(l % 2) }
