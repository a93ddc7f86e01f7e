package lookup

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Whole is a version that is held whole, such as a *view.View.
type Whole interface {
	Tree() merkle.Tree
	Plan() *plan.Plan
	Time() int64
	Port(ident.Switch, string) fact.Port
	Ports(ident.Switch) iter.Seq[fact.Port]
	LastReport(ident.Switch) int64
	IsContested(ident.Switch) bool
	HoldDownsEnding(other int64) iter.Seq[fact.Port]
	ServiceChanges(since merkle.Tree) iter.Seq2[plan.Service, plan.Service]
}

// Differences yields what differs between two versions: the plan and its policies, new convictions, services, flows
// if asked for, switches, and links. Its cost follows the number of differences.
func Differences(before, after Whole, flows bool) iter.Seq[*pb.Difference] {
	return new(Series).Next(before, after, flows)
}

// linksAtOnce bounds the work that is done ahead of a caller who may stop.
const linksAtOnce = 8192

// Series is Differences for one version after another, which is cheaper.
type Series struct{ silences silences }

// Next is Differences, where before is the after of the last call, whose result was read to its end.
func (s *Series) Next(before, after Whole, flows bool) iter.Seq[*pb.Difference] {
	return func(yield func(*pb.Difference) bool) {
		if hash := after.Plan().Hash(); hash != before.Plan().Hash() && !yield(&pb.Difference{Kind: &pb.Difference_Plan{Plan: hash[:]}}) {
			return
		}
		for _, policy := range policyDifferences(before.Plan(), after.Plan()) {
			if !yield(&pb.Difference{Kind: &pb.Difference_Policy{Policy: policy}}) {
				return
			}
		}
		for _, conviction := range newConvictions(before, after) {
			if !yield(&pb.Difference{Kind: &pb.Difference_Conviction{Conviction: conviction}}) {
				return
			}
		}
		for was, is := range after.ServiceChanges(before.Tree()) {
			if !yield(&pb.Difference{Kind: &pb.Difference_Service{Service: serviceDifference(before.Plan(), after.Plan(), was, is)}}) {
				return
			}
		}
		touched := suspects{[2]Whole{before, after}, map[ends]bool{}, map[ident.Switch]bool{}}
		for c := range merkle.Diff(before.Tree(), after.Tree(), merkle.Range{From: fact.AppendStreamKey(nil, 0)}) {
			switch sw, part, _ := fact.Owner(c.Key); {
			case part == fact.PartStream:
				if was, is := conditionAt(c.Old, before.Time()), conditionAt(c.New, after.Time()); was.contested != is.contested {
					touched.addSwitch(sw)
				} else if was != is {
					touched.switches[sw] = true
				}
			case part == fact.PartPort:
				touched.addChange(c)
			case part == fact.PartFlow && flows:
				name := cmp.Or(after.Plan().Switch(sw), before.Plan().Switch(sw)).Name
				flow := &pb.FlowDifference{Switch: name, Before: flowAt(c.Key, c.Old), After: flowAt(c.Key, c.New)}
				if !yield(&pb.Difference{Kind: &pb.Difference_Flow{Flow: flow}}) {
					return
				}
			}
		}
		for c := range merkle.Diff(before.Tree(), after.Tree(), AbsentRange()) {
			sw, _ := fact.AbsentSwitch(c.Key)
			touched.addSwitch(sw)
		}
		for port := range after.HoldDownsEnding(before.Time()) {
			touched.addPort(after.Plan(), port)
		}
		s.silences.turned(before, after, func(sw ident.Switch) { touched.switches[sw] = true })
		touched.addReplanned()
		for _, id := range slices.Sorted(maps.Keys(touched.switches)) {
			if sw := switchDifference(before, after, id); sw != nil && !yield(&pb.Difference{Kind: &pb.Difference_Switch{Switch: sw}}) {
				return
			}
		}
		for some := range slices.Chunk(slices.SortedFunc(maps.Keys(touched.links), ends.compare), linksAtOnce) {
			links := make([]*pb.Difference, len(some))
			forEach(len(some), func(i int) { links[i] = some[i].difference(before, after) })
			for _, link := range links {
				if link != nil && !yield(link) {
					return
				}
			}
		}
	}
}

// switchDifference returns nil if the switch differs by no more than the position of its stream.
func switchDifference(before, after Whole, id ident.Switch) *pb.SwitchDifference {
	d := &pb.SwitchDifference{Before: switchAt(before, id), After: switchAt(after, id)}
	if d.Before == nil || d.After == nil {
		return d
	}
	moved := proto.CloneOf(d.Before)
	moved.Boot, moved.Seq, moved.LastReport, moved.FlowCount = d.After.Boot, d.After.Seq, d.After.LastReport, d.After.FlowCount
	if proto.Equal(moved, d.After) {
		return nil
	}
	return d
}

// condition is what a switch's stream says of it, besides its position.
type condition struct{ silent, flowsFull, contested, restored bool }

func conditionAt(stream []byte, now int64) condition {
	s, _ := fact.DecodeStream(stream) // A switch with no record has never reported.
	return conditionOf(s, now)
}

func conditionOf(s fact.Stream, now int64) condition {
	return condition{silent(s, now), s.FlowsFull(), s.Contested, s.Restored()}
}

func switchAt(v Whole, id ident.Switch) *pb.SwitchInfo {
	if int(id) >= v.Plan().NumSwitches() {
		return nil
	}
	info := sourceOf(v).describeSwitch(id, fact.Read(v.Tree(), fact.StreamOf(id)))
	info.Absent = absentAt(v, id)
	return info
}

func absentAt(v Whole, id ident.Switch) bool {
	return v.Tree().Has(fact.AbsentKey(id))
}

func sourceOf(v Whole) source {
	return source{enrolment: v.Plan().Switch, port: v.Port, contested: v.IsContested, drains: v.Plan().Drains(), now: v.Time()}
}

func flowAt(key, value []byte) *pb.FlowInfo {
	if value == nil {
		return nil
	}
	_, flow, _ := DecodeFlow(merkle.Entry{Key: key, Value: value}) // A view that is held whole has no bad record.
	return flow
}

func newConvictions(before, after Whole) []*pb.AccusationInfo {
	for range merkle.Diff(before.Tree(), after.Tree(), merkle.Prefix(fact.ConvictionPrefix())) {
		old := fact.Read(before.Tree(), Accusations()(0)).Value
		return slices.DeleteFunc(fact.Read(after.Tree(), Accusations()(0)).Value, func(a *pb.AccusationInfo) bool {
			return slices.ContainsFunc(old, func(o *pb.AccusationInfo) bool { return slices.Equal(o.Proof, a.Proof) })
		})
	}
	return nil
}

// ends names a link, lower switch first.
type ends struct {
	a, b         ident.Switch
	aPort, bPort string
}

func endsOf(l plan.Link) ends { return ends{l.A, l.B, l.APort, l.BPort} }

func (e ends) compare(o ends) int {
	return cmp.Or(cmp.Compare(e.a, o.a), cmp.Compare(e.aPort, o.aPort), cmp.Compare(e.b, o.b), cmp.Compare(e.bPort, o.bPort))
}

// difference returns nil if the link is the same at both versions.
func (e ends) difference(before, after Whole) *pb.Difference {
	link := &pb.LinkDifference{Before: e.describe(before), After: e.describe(after)}
	if link.Before.GetWhy() == link.After.GetWhy() && proto.Equal(link.Before, link.After) {
		return nil
	}
	return &pb.Difference{Kind: &pb.Difference_Link{Link: link}}
}

// describe returns nil if the link is neither planned nor up.
func (e ends) describe(v Whole) *pb.LinkInfo {
	p := v.Plan()
	if int(e.b) >= p.NumSwitches() {
		return nil
	}
	wire := plan.Wire{Port: e.aPort, Peer: e.b, PeerPort: e.bPort}
	id, planned := p.LinkAt(e.a, e.aPort)
	if planned = planned && endsOf(p.Link(id)) == e; planned {
		wire = p.Link(id).From(e.a)
	}
	if info := sourceOf(v).wire(v.Port(e.a, e.aPort), wire); planned || info.Up {
		if info.Unvouched = info.Usable && absentAt(v, e.a) && absentAt(v, e.b); planned {
			Planned(info, p, id)
		}
		return info
	}
	return nil
}

// suspects gathers the links and switches that may differ between two versions.
type suspects struct {
	versions [2]Whole
	links    map[ends]bool
	switches map[ident.Switch]bool
}

// addChange adds the links of a port whose record has changed.
func (s suspects) addChange(c merkle.Change) {
	for i, record := range [...][]byte{c.Old, c.New} {
		p, _ := fact.DecodePort(c.Key, record) // A view that is held whole has no bad record.
		s.addPort(s.versions[i].Plan(), p)
	}
}

// addPort adds what is planned at a port, and what the port says it is cabled to.
func (s suspects) addPort(in *plan.Plan, p fact.Port) {
	if int(p.Switch) >= in.NumSwitches() {
		return
	}
	if id, planned := in.LinkAt(p.Switch, p.Name); planned {
		s.links[endsOf(in.Link(id))] = true
	}
	if p.SaysUp() {
		s.links[endsOf(plan.Wire{Port: p.Name, Peer: p.Peer.Switch, PeerPort: p.Peer.Name}.Link(p.Switch))] = true
	}
}

func (s suspects) addSwitch(sw ident.Switch) {
	s.switches[sw] = true
	for _, v := range s.versions {
		if int(sw) >= v.Plan().NumSwitches() {
			continue
		}
		for _, id := range v.Plan().LinksOf(sw) {
			s.links[endsOf(v.Plan().Link(id))] = true
		}
		for p := range v.Ports(sw) {
			s.addPort(v.Plan(), p)
		}
	}
}

// addReplanned adds the links of each switch whose drains, enrolment or wiring differ.
func (s suspects) addReplanned() {
	p, q := s.versions[0].Plan(), s.versions[1].Plan()
	samePlan := p.Hash() == q.Hash()
	for i, v := range s.versions {
		other := s.versions[1-i]
		for _, d := range v.Plan().Drains() {
			if d.Holds(v.Time()) && (!d.Holds(other.Time()) || !samePlan && !slices.Contains(other.Plan().Drains(), d)) {
				s.addSwitch(d.Switch)
			}
		}
	}
	if samePlan {
		return
	}
	sameWiring := p.SameWiring(q)
	sameLink := func(i, j uint32) bool {
		return p.Link(i) == q.Link(j) && p.Risk(i) == q.Risk(j) && p.Capacity(i) == q.Capacity(j)
	}
	for sw := range ident.Switch(max(p.NumSwitches(), q.NumSwitches())) {
		a, b := p.Switch(sw), q.Switch(sw)
		if a == nil || b == nil || a.Name != b.Name || a.Revoked != b.Revoked || !sameWiring && !slices.EqualFunc(p.LinksOf(sw), q.LinksOf(sw), sameLink) {
			s.addSwitch(sw)
		} else if a != b {
			s.switches[sw] = true
		}
	}
}
