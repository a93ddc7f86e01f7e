package bypass_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const tick = 40 * time.Millisecond

type port struct {
	sw   ident.Switch
	name string
}

// world is a view, a controller, and switches that install and report only when a test lets them.
type world struct {
	*viewtest.Net
	t testing.TB
	controller
	devices []device
	carried map[port]bool
	storm   bool
	rounds  int
	// large leaves out the checks whose cost grows with the network.
	large bool
}

type device struct {
	flows      map[string]*pb.Flow
	inbox      []*pb.RuleChange
	unreported []*pb.Observation
	// The view shows that a switch is deaf, but not that it is stuck.
	deaf, stuck bool
}

func keyOf(f *pb.Flow) string { return string(fact.AppendFlowKey(nil, 0, f)) }

func (d *device) install(change *pb.RuleChange) (changes int) {
	before := len(d.unreported)
	for _, f := range change.Remove {
		if d.flows[keyOf(f)] != nil {
			delete(d.flows, keyOf(f))
			d.unreported = append(d.unreported, viewtest.Delete(f))
		}
	}
	for i, f := range change.Set {
		if i >= len(change.Expect) || decision.Fingerprint(d.flows[keyOf(f)]) == change.Expect[i] {
			d.flows[keyOf(f)], d.unreported = f, append(d.unreported, viewtest.Set(f))
		}
	}
	changes = len(d.unreported) - before
	if change.Barrier != 0 {
		d.unreported = append(d.unreported, &pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: change.Barrier}})
	}
	return changes
}

func newWorld(t testing.TB, network *netfile.Network) *world {
	w := &world{Net: viewtest.New(t, network).Boot().Connect(), t: t, devices: make([]device, len(network.Switches)), carried: map[port]bool{}}
	for sw := range w.devices {
		w.devices[sw].flows = map[string]*pb.Flow{}
		w.devices[sw].install(&pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd()}})
	}
	w.reportAll()
	return w
}

// wired makes a world of links such as "a-b", or "a-b:duct". Ports are named after the switch that they face, with a ' for
// each earlier link to it.
func wired(t testing.TB, links string) *world {
	n := new(netfile.Network)
	earlier := map[string]string{}
	for text := range strings.FieldsSeq(links) {
		ends, ducts, _ := strings.Cut(text, ":")
		a, b, _ := strings.Cut(ends, "-")
		for _, name := range []string{a, b} {
			if _, known := n.Index()[name]; !known {
				n.Switches = append(n.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Core})
			}
		}
		n.Links = append(n.Links, netfile.Link{A: a, APort: b + earlier[ends], B: b, BPort: a + earlier[ends], Cost: 1, Ducts: netfile.Ducts(ducts)})
		earlier[ends] += "'"
	}
	return newWorld(t, n)
}

// at returns the port that is written as "a b".
func (w *world) at(text string) port {
	name, facing, _ := strings.Cut(text, " ")
	sw, _ := w.View.Plan().Named(name)
	return port{sw, facing}
}

func (w *world) link(p port) uint32 {
	link, _ := w.View.Plan().LinkAt(p.sw, p.name)
	return link
}

func (w *world) ports() (all []port) {
	for id := range uint32(w.View.Plan().NumLinks()) {
		l := w.View.Plan().Link(id)
		all = append(all, port{l.A, l.APort}, port{l.B, l.BPort})
	}
	return all
}

func (w *world) down(p port) *evidence.Entry { return w.S[p.sw].Report(w.S[p.sw].Down(p.name)) }

func (w *world) up(p port) *evidence.Entry {
	l := w.View.Plan().Link(w.link(p))
	up, _ := viewtest.Handshake(w.S[l.A], l.APort, w.S[l.B], l.BPort, l.Floor)
	return w.S[l.A].Report(up)
}

func (w *world) Forwards(_ ident.Switch, link uint32) bool {
	if usable := w.View.Costs().At(link) != costs.Unusable; usable || w.large {
		return usable
	}
	l := w.View.Link(link)
	return l.Status() == fact.Drained
}

func (w *world) Deaf(sw ident.Switch) bool { return w.devices[sw].deaf }

func (*world) Narrow(uint32) bool { return false }
func (w *world) Storm() bool      { return w.storm }

// decided is a round's result.
type decided map[ident.Switch]*pb.RuleChange

func (d decided) of(sw ident.Switch) *pb.RuleChange {
	if d[sw] == nil {
		d[sw] = new(pb.RuleChange)
	}
	return d[sw]
}

func (d decided) Set(_ bool, sw ident.Switch, flow, replaces *pb.Flow) {
	c := d.of(sw)
	c.Set, c.Expect = append(c.Set, flow), append(c.Expect, decision.Fingerprint(replaces))
}

func (d decided) Protect(urgent bool, sw ident.Switch, p rule.Protection, replaces *pb.Flow, _ []uint32) {
	d.Set(urgent, sw, p.Flow(), replaces)
}

func (d decided) Remove(sw ident.Switch, flow *pb.Flow) {
	d.of(sw).Remove = append(d.of(sw).Remove, flow)
}
func (d decided) Barrier(sw ident.Switch, time int64) { d.of(sw).Barrier = time }

// controller feeds a planner as package forwarding does.
type controller struct {
	planner bypass.Planner
	tree    merkle.Tree
	took    time.Duration
	// told has the states that Changed has led to.
	told map[port]bypass.State
}

func (c *controller) derive(w *world) decided {
	defer func(start time.Time) { c.took = time.Since(start) }(time.Now())
	v, out := w.View, decided{}
	rewired := c.planner.Advance(v)
	if rewired {
		c.told = map[port]bypass.State{}
	}
	if rewired || !w.large {
		for _, p := range w.ports() {
			c.planner.Carry(p.sw, w.link(p), w.carried[p])
			c.planner.TouchLink(w.link(p))
		}
	}
	for change := range merkle.Diff(c.tree, v.Tree(), merkle.Range{}) {
		sw, part, _ := fact.Owner(change.Key)
		for i, value := range [][]byte{change.Old, change.New} {
			if part == fact.PartFlow && value != nil {
				flow, date, _ := fact.DecodeDatedFlow(change.Key, value)
				c.planner.Note(sw, flow, date, 2*i-1)
			}
		}
	}
	c.tree = v.Tree()
	c.planner.Derive(uint64(v.Time()/tick.Microseconds()), w, out)
	return out
}

func (w *world) nextTick() {
	w.View = w.View.Edit().Finish(w.View.Version()+1, (w.View.Time()/tick.Microseconds()+1)*tick.Microseconds())
}

// decide moves on to the next tick, and sends each switch its change. Now and then a controller that has just started must agree,
// and each link whose state changes must be named.
func (w *world) decide() {
	w.nextTick()
	out := w.derive(w)
	for sw, change := range out {
		w.devices[sw].inbox = append(w.devices[sw].inbox, change)
	}
	for from, link := range w.planner.Changed() {
		w.told[port{from, w.View.Plan().Link(link).From(from).Port}] = w.planner.State(from, link)
	}
	if w.rounds++; w.rounds%5 != 0 {
		return
	}
	var fresh controller
	if other := fresh.derive(w); decision.NewSet(other).Root() != decision.NewSet(out).Root() {
		w.t.Fatalf("a new planner decides %v, and an old one %v", other, out)
	}
	for _, p := range w.ports() {
		if is, want := w.state(p), fresh.planner.State(p.sw, w.link(p)); is != want || w.told[p] != want {
			w.t.Fatalf("%v is in the state %d, and was said to be in %d; want %d", p, is, w.told[p], want)
		}
	}
}

func (w *world) state(p port) bypass.State { return w.planner.State(p.sw, w.link(p)) }

func (w *world) reportsOf(sw int) []*evidence.Entry {
	reports := w.S[sw].Reports(w.devices[sw].unreported)
	w.devices[sw].unreported = nil
	return reports
}

func (w *world) reportAll() {
	var reports []*evidence.Entry
	for sw := range w.devices {
		reports = append(reports, w.reportsOf(sw)...)
	}
	w.Commit(reports...)
}

// run plays rounds whose changes are all installed and reported at once, and counts those.
func (w *world) run(d time.Duration) (changes int) {
	for range d / tick {
		w.decide()
		for sw := range w.devices {
			d := &w.devices[sw]
			for _, change := range d.inbox {
				if !d.stuck {
					changes += d.install(change)
				}
			}
			d.inbox = nil
		}
		w.reportAll()
	}
	return changes
}

// settle runs until the rules are at rest.
func (w *world) settle() {
	for tries := 0; w.run(7*time.Second) > 0; tries++ {
		if tries == 3 {
			w.t.Fatal("the rules never come to rest")
		}
	}
}

// tunnel follows a port's protection through what the switches really hold. It returns the ports that its
// packets leave by if they get to the link's far end, and otherwise nil.
func (w *world) tunnel(from port) (hops []port) {
	p := w.View.Plan()
	protection, _ := rule.ParseProtection(w.devices[from.sw].flows[keyOf(rule.Protection{Port: from.name}.Flow())])
	for at := (port{from.sw, protection.Via}); ; {
		link, planned := p.LinkAt(at.sw, at.name)
		if !planned || !w.Forwards(at.sw, link) {
			return nil
		}
		hops, at.sw = append(hops, at), p.Link(link).From(at.sw).Peer
		if len(hops) == int(protection.Hops) {
			if at.sw != p.Link(w.link(from)).From(from.sw).Peer {
				return nil
			}
			return hops
		}
		transit, _ := rule.ParseTransit(w.devices[at.sw].flows[keyOf(rule.Transit{Ring: protection.Ring}.Flow())])
		at.name = transit.Port
	}
}

// want checks the ports of the bypass from a to b.
func (w *world) want(ports string) {
	w.t.Helper()
	var names []string
	for _, hop := range w.tunnel(w.at("a b")) {
		names = append(names, hop.name)
	}
	if !slices.Equal(names, strings.Fields(ports)) {
		w.t.Fatalf("the bypass leaves by %v; want %s", names, ports)
	}
}

func (w *world) count() (protections, transits int) {
	for _, d := range w.devices {
		for _, f := range d.flows {
			if f.Table == rule.ProtectionTable {
				protections++
			} else if f.Priority == rule.BypassPriority {
				transits++
			}
		}
	}
	return protections, transits
}

func (w *world) wantRules(protections, transits int) {
	w.t.Helper()
	if p, t := w.count(); p != protections || t != transits {
		w.t.Fatalf("there are %d protections and %d transit rules; want %d and %d", p, t, protections, transits)
	}
}
