package ovs

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// While the operator's table has a packet, its label is on the packet's stack, where no flow can match or set it. While an
// appliance has it, the label is in its two Ethernet addresses, and only a label in the stage Filtering is taken back. Either
// way the destination address keeps a label's mark, so every fence drops a packet that strays. See rule.FilterTable.

// Filter says how a bridge filters the packets that it is the waypoint of. The operator's flows in table 1 always see them.
type Filter struct {
	// ToAppliance and FromAppliance name the ports of a transparent appliance that gets the packets first, or are both empty.
	ToAppliance, FromAppliance string
	// DropMisses has no effect: a packet that no flow of table 1 takes is always dropped.
	DropMisses bool
}

func (f Filter) check() error {
	if (f.ToAppliance == "") != (f.FromAppliance == "") || f.ToAppliance != "" && f.ToAppliance == f.FromAppliance {
		return errors.New("an appliance needs two ports")
	}
	return nil
}

var (
	filtering     = openflow.RegisterBit(openflow.Register13, 0)
	beingFiltered = openflow.Exactly(openflow.Register13, uint32(1))
	notFiltered   = openflow.BitClear(openflow.Register13, 0)
	isAdmitted    = openflow.RegisterBit(openflow.LastRegister, admitted)
	// lowLabel is where an appliance sees the part of a label that was in the MPLS header.
	lowLabel  = openflow.EthSrcBits.Low(mplsBits)
	anySource = openflow.SetField(openflow.Exactly(openflow.EthSrc, [6]byte{0x02, 0xca, 0x12}))
	toFilter  = append(signSource(), isAdmitted.Load(0), filtering.Load(1), zone.Load(0), openflow.Resubmit(rule.GuardTable), openflow.Resubmit(rule.LocalTable))
)

// filterPart is one of the flows that a waypoint needs, and its form in the view.
type filterPart struct {
	openflow.Flow
	shown *pb.Flow
}

func newPart(table uint8, priority uint16, match openflow.Match, shown *pb.Match) filterPart {
	return filterPart{
		openflow.Flow{Table: table, Priority: priority, Cookie: rule.FilterCookie, Match: match},
		&pb.Flow{Table: uint32(table), Priority: uint32(priority), Cookie: rule.FilterCookie, Match: shown},
	}
}

func (p filterPart) does(shown string, actions ...openflow.Action) filterPart {
	p.Actions, p.shown.Actions = actions, []*pb.Action{describe.Other(shown)}
	return p
}

func (p filterPart) goesTo(table uint8) filterPart {
	p.Goto, p.shown.Actions = table, []*pb.Action{{Kind: &pb.Action_GotoTable{GotoTable: uint32(table)}}}
	return p
}

func everywhere(ipv6 bool) []byte { return evidence.PrefixBytes(rule.Everywhere(ipv6)) }

// filteringAddress is the condition that a destination address hold a part of a label in the stage Filtering, for one family.
func filteringAddress(ipv6 bool) openflow.Field {
	return addressWith(rule.NewLabel(0, ipv6, rule.Filtering, 0, 0), rule.StageMask|rule.FamilyBit)
}

// entrance is the flow that a waypoint's rules send the packets of one family to.
func entrance(ipv6 bool) filterPart {
	family := rule.OverIPv4
	if ipv6 {
		family = rule.OverIPv6
	}
	return newPart(rule.FilterTable, trap.Priority, openflow.Match{filteringAddress(ipv6), isMPLS, notFiltered}, &pb.Match{Other: family})
}

func toTable(ipv6 bool) filterPart {
	unwrap := []openflow.Action{openflow.EthDstBits.Push(), openflow.MPLSLabelBits.Push(), openflow.PopMPLS(ipType(ipv6))}
	return entrance(ipv6).does(rule.ToFilter, slices.Concat(unwrap, untagAll, toFilter)...)
}

func toAppliance(ipv6 bool, port openflow.Port) filterPart {
	unwrap := []openflow.Action{anySource, openflow.MPLSLabelBits.Push(), lowLabel.Pop(), openflow.PopMPLS(ipType(ipv6))}
	p := entrance(ipv6).does(rule.ToAppliance, append(slices.Concat(unwrap, untagAll), openflow.Output(port.Number))...)
	p.shown.Actions = append(p.shown.Actions, &pb.Action{Kind: &pb.Action_Output{Output: port.Name}})
	return p
}

func fromAppliance(ipv6 bool, port openflow.Port) filterPart {
	match := openflow.Match{
		openflow.Exactly(openflow.InPort, port.Number), filteringAddress(ipv6), openflow.Exactly(openflow.EthType, ipType(ipv6)), notFiltered,
	}
	shown := &pb.Match{InPort: port.Name, Prefix: everywhere(ipv6), Other: rule.GivenBack}
	return newPart(0, fence.Priority, match, shown).does(rule.ToFilter, append([]openflow.Action{openflow.EthDstBits.Push(), lowLabel.Push()}, toFilter...)...)
}

// nothingElse drops an appliance's other frames, which a service's first rule might take.
func nothingElse(port openflow.Port) filterPart {
	return newPart(0, addressed.Priority-1, openflow.Match{openflow.Exactly(openflow.InPort, port.Number), notAdmitted}, &pb.Match{InPort: port.Name, Other: rule.NotPassed})
}

// strayed drops what the operator's tables send on by their setting for misses, which would lead to rule.PassTable.
func strayed() filterPart {
	return newPart(rule.FilterTable, trap.Priority, openflow.Match{beingFiltered}, &pb.Match{Other: rule.BeingFiltered})
}

func passed(ipv6 bool) filterPart {
	wrap := []openflow.Action{pushLabel, openflow.MPLSLabelBits.Pop(), openflow.EthDstBits.Pop()}
	return newPart(rule.PassTable, trap.Priority-1, openflow.Match{beingFiltered, isIP(ipv6)}, &pb.Match{Prefix: everywhere(ipv6), Other: rule.BeingFiltered}).
		does(rule.FromFilter, append(slices.Concat(wrap, compare(comparingLabel)), isAdmitted.Load(1), openflow.Resubmit(0))...)
}

// wayBack returns the flows that take packets from the operator's table.
func wayBack() []filterPart {
	return append(slices.Concat(mislabelled, returns(false, passed(false)), returns(true, passed(true))), strayed())
}

// describeFilter returns the view's form of a flow that is exactly one of a waypoint's, or else nil.
func (ports portTable) describeFilter(f openflow.Flow) *pb.Flow {
	if f.Cookie != rule.FilterCookie {
		return nil
	}
	n, _ := f.Match.Number(openflow.InPort)
	number := openflow.PortNumber(n)
	if last := len(f.Actions) - 1; n == 0 && last >= 0 {
		number, _ = f.Actions[last].Output()
	}
	parts := append(slices.Concat(screening(), placeholders(), wayBack()), screenMisses(), toTable(false), toTable(true))
	if port, ok := ports.numbered[number]; ok {
		parts = append(parts, toAppliance(false, port), toAppliance(true, port), fromAppliance(false, port), fromAppliance(true, port), nothingElse(port), shutPort(port))
		parts = append(parts, atWaypoint.shut(port)...)
	}
	for _, p := range parts {
		if p.Key() == f.Key() && sameEffect(p.Flow, f) {
			return p.shown
		}
	}
	return nil
}

// waypoint is what a session knows of the bridge's filters. The session's lock guards it.
type waypoint struct {
	Filter
	// parts has the flows under the filter's cookie, by key.
	parts   map[string]openflow.Flow
	ingress ingressFilter
	tables  filterTables
	ports   filteredPorts
	// followed has the old numbers whose flows have all been written again for a new one, and lastNames the port that last had each number.
	followed  map[filteredPort]bool
	lastNames map[openflow.PortNumber]string
	// translating has, by key, the tables of the flows that translate addresses.
	translating map[string]uint8
	// used says that the bridge has been a waypoint, and userspace that it has that datapath.
	used, userspace bool
}

func newWaypoint(f Filter) waypoint {
	return waypoint{
		Filter: f, parts: map[string]openflow.Flow{}, used: f.ToAppliance != "",
		ingress: ingressFilter{
			flows: map[string][sha256.Size]byte{}, defaults: map[string]bool{},
			copies: map[[sha256.Size]byte]int{}, early: map[openflow.PortNumber]map[string]openflow.Flow{},
		},
		tables: newFilterTables(), ports: filteredPorts{}, followed: map[filteredPort]bool{}, lastNames: map[openflow.PortNumber]string{}, translating: map[string]uint8{},
	}
}

func (w *waypoint) stands(key string) bool {
	_, stands := w.parts[key]
	return stands
}

var passedKey = passed(false).Key()

// noteForFilter takes in any change of a flow.
func (s *session) noteForFilter(key string, e openflow.Change) {
	w := &s.waypoint
	if e.Table != 0 && e.Table <= rule.FilterTable && e.Cookie != rule.FilterCookie && !w.tables.onlyDelivers(e.Flow) {
		if w.tables.note(e.Flow) {
			s.owe(filterChore)
		}
		s.noteFilteredPort(e)
		s.noteTranslation(key, e)
	}
	if e.Table == rule.FilterTable {
		s.noteIngress(key, e)
	}
	_, was := w.parts[key]
	is := e.Cookie == rule.FilterCookie
	needed := is && key == passedKey || isRule(e.Flow) && e.Goto == rule.FilterTable
	if !was && !is && (w.used || !needed) {
		return
	}
	if delete(w.parts, key); is && !e.Remove {
		w.parts[key] = e.Flow
	}
	w.used = w.used || needed
	s.owe(filterChore)
}

// wantedFilter returns the flows that the filters need. While a waypoint's appliance lacks a port, it passes nothing.
func (s *session) wantedFilter() (parts []filterPart) {
	w := &s.waypoint
	parts = slices.Concat(w.wantedScreen(), s.movedPorts(), w.stopFragments())
	if !w.used {
		return parts
	}
	if parts = append(parts, wayBack()...); w.ToAppliance == "" {
		return append(parts, toTable(false), toTable(true))
	}
	to, hasTo := s.ports.named[w.ToAppliance]
	from, hasFrom := s.ports.named[w.FromAppliance]
	if hasTo {
		parts = append(parts, nothingElse(to))
	}
	if hasFrom {
		parts = append(parts, nothingElse(from))
	}
	if !hasTo || !hasFrom {
		s.log.Error("the bridge lacks a port of its appliance, so it drops what it is to filter", "to", w.ToAppliance, "from", w.FromAppliance)
		return parts
	}
	return append(parts, toAppliance(false, to), toAppliance(true, to), fromAppliance(false, from), fromAppliance(true, from))
}

// mendFilter returns the way to the wanted flows. If a table is full, each change is tried by itself: any part passes no more than the whole.
func (s *session) mendFilter(installs bool) (j job) {
	wanted := map[string]openflow.Flow{}
	if installs {
		for _, p := range s.wantedFilter() {
			wanted[p.Key()] = p.Flow
		}
		s.tellAllTraits()
	}
	for key, f := range s.waypoint.parts {
		if want, right := wanted[key]; !right {
			j.changes = append(j.changes, openflow.Change{Flow: f, Remove: true})
		} else if sameEffect(f, want) && f.HardTimeout == 0 {
			delete(wanted, key)
		}
	}
	for _, f := range wanted {
		j.changes = append(j.changes, openflow.Change{Flow: f})
	}
	for _, c := range j.changes {
		j.fallbacks = append(j.fallbacks, []openflow.Change{c})
	}
	return j
}
