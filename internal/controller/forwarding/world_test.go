package forwarding_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// world is a view, a deriver, and switches that install and report only when a test lets them.
type world struct {
	*viewtest.Net
	t       testing.TB
	deriver forwarding.Deriver
	routers routers.Cache
	devices []*device
	// round is the newest.
	round forwarding.Round
}

type device struct {
	flows      map[string]*pb.Flow
	table      *trace.Table
	inbox      []*pb.RuleChange
	unreported []*pb.Observation
	// In a step, a deaf device takes no change, and a full one none that adds a flow.
	deaf, full bool
	// heard says that the view had all of its flows when the newest round was decided.
	heard bool
	// restored lasts from a recovery to the survey.
	restored bool
}

func (d *device) takes(change *pb.RuleChange) bool {
	adds := func(f *pb.Flow) bool { return d.flows[string(fact.AppendFlowKey(nil, 0, f))] == nil }
	return !d.deaf && (!d.full || !slices.ContainsFunc(change.Set, adds))
}

func newWorld(t testing.TB, network *netfile.Network) *world {
	return worldOf(t, viewtest.New(t, network))
}

func worldOf(t testing.TB, net *viewtest.Net) *world {
	w := &world{Net: net.Boot().Connect(), t: t}
	for range w.S {
		w.devices = append(w.devices, &device{flows: map[string]*pb.Flow{}})
	}
	return w
}

// randomNetwork is a ring with chords, in two regions, with firewalls that routes often have to go
// out of their way for.
func randomNetwork(rng *rand.Rand) *netfile.Network {
	n := 5 + rng.IntN(8)
	net := &netfile.Network{Policies: []netfile.Policy{
		{FromRegion: "r0", ToRegion: "r1", Via: netfile.Firewall}, {FromRegion: "r1", ToRegion: "r1", Via: netfile.Firewall},
	}}
	name := func(i int) string { return fmt.Sprint("s", i%n) }
	for i := range n {
		net.Switches = append(net.Switches, netfile.Switch{Name: name(i), Region: fmt.Sprint("r", i%2), Role: netfile.Edge})
	}
	net.Switches[rng.IntN(n)].Role, net.Switches[rng.IntN(n)].Role = netfile.Firewall, netfile.Firewall
	for i := range n + rng.IntN(n) {
		a, b := i, i+1
		if i >= n {
			a = rng.IntN(n)
			b = a + 1 + rng.IntN(n-1)
		}
		net.Links = append(net.Links, netfile.Link{A: name(a), APort: fmt.Sprint("a", i), B: name(b), BPort: fmt.Sprint("b", i), Cost: 1 + rng.Uint32N(4)})
	}
	for i := range 5 {
		prefix := netip.MustParsePrefix(fmt.Sprintf([]string{"10.%d.0.0/16", "2001:db8:%d::/48"}[i%2], i))
		net.Services = append(net.Services, netfile.Service{Name: fmt.Sprint("v", i), Prefix: prefix, From: name(rng.IntN(n)), To: name(rng.IntN(n))})
	}
	return net
}

// decide moves block time on by a tick, and sends each switch its change.
func (w *world) decide() map[ident.Switch]*pb.RuleChange {
	before := w.round.View
	if before == nil {
		before = w.View
	}
	w.View = w.View.Edit().Finish(w.View.Version()+1, max(w.View.Time(), before.Time()+forwarding.Tick.Microseconds()))
	var is bool
	if w.round, is = forwarding.RoundAt(w.View, before.Time()); !is {
		return nil
	}
	changes := w.deriver.Derive(w.round, w.routers.At(w.View))
	for sw, change := range changes {
		w.devices[sw].inbox = append(w.devices[sw].inbox, change)
	}
	return changes
}

// checkPure compares a round's changes with those of a controller that has just started.
func (w *world) checkPure(changes map[ident.Switch]*pb.RuleChange) {
	fresh := new(forwarding.Deriver).Derive(w.round, w.routers.At(w.round.View))
	if decision.NewSet(fresh).Root() != decision.NewSet(changes).Root() {
		w.t.Fatalf("a new deriver decides %v, and an old one %v", fresh, changes)
	}
}

func (d *device) install(change *pb.RuleChange) {
	for _, f := range change.Remove {
		delete(d.flows, string(fact.AppendFlowKey(nil, 0, f)))
		d.unreported = append(d.unreported, viewtest.Delete(f))
	}
	for _, f := range change.Set {
		d.flows[string(fact.AppendFlowKey(nil, 0, f))] = f
		d.unreported = append(d.unreported, viewtest.Set(f))
	}
	d.table = nil
}

func (w *world) report(sw int) {
	for some := range slices.Chunk(w.devices[sw].unreported, evidence.MaxObservations) {
		w.Commit(w.S[sw].Report(some...))
	}
	w.devices[sw].unreported = nil
}

// step is a round whose changes are all installed and reported. It returns how many there were.
func (w *world) step() (flows int) {
	w.decide()
	for sw, d := range w.devices {
		for _, change := range d.inbox {
			if d.takes(change) {
				d.install(change)
				flows += len(change.Set) + len(change.Remove)
			}
		}
		d.inbox = nil
		w.report(sw)
	}
	return flows
}

func (w *world) run(rounds int) (flows int) {
	for range rounds {
		flows += w.step()
	}
	return flows
}

// settle runs until two whole cycles, one of each colour, change nothing. They must come after six at most.
func (w *world) settle() {
	for pairs := 0; w.run(2*64) > 0; pairs++ {
		if pairs == 3 {
			w.t.Fatal("the rules never come to rest")
		}
	}
}

func (w *world) wipe(sw int) {
	d := w.devices[sw]
	d.flows, d.table, d.unreported = map[string]*pb.Flow{}, nil, append(d.unreported, viewtest.Clear())
}

func (w *world) cut(link uint32) {
	l := w.View.Plan().Link(link)
	w.Commit(w.S[l.A].Report(w.S[l.A].Down(l.APort)))
}

func (w *world) raise(link, aboveFloor uint32) {
	l := w.View.Plan().Link(link)
	up, _ := viewtest.Handshake(w.S[l.A], l.APort, w.S[l.B], l.BPort, l.Floor+aboveFloor)
	w.Commit(w.S[l.A].Report(up))
}

func (w *world) id(name string) ident.Switch {
	id, _ := w.View.Plan().Named(name)
	return id
}

func (w *world) linkAt(sw, port string) uint32 {
	link, _ := w.View.Plan().LinkAt(w.id(sw), port)
	return link
}

func (w *world) Table(sw string) *trace.Table {
	d := w.devices[w.id(sw)]
	if d.table == nil {
		d.table = new(trace.Table)
		for f := range maps.Values(d.flows) {
			d.table.Add(f)
		}
	}
	return d.table
}

// Link carries packets whether or not it is usable, as a drained link does, so no fault hides behind a cut.
func (w *world) Link(sw, port string) (far trace.End, up, ok bool) {
	p := w.View.Plan()
	link, ok := p.LinkAt(w.id(sw), port)
	if !ok {
		return far, false, true
	}
	l := p.Link(link)
	if far = (trace.End{Switch: p.Switch(l.A).Name, Port: l.APort}); far.Switch == sw {
		far = trace.End{Switch: p.Switch(l.B).Name, Port: l.BPort}
	}
	return far, true, true
}

// send follows a packet of a service through what the switches really hold.
func (w *world) send(s plan.Service) (trace.Way, trace.Fault) {
	packet := trace.Packet{End: trace.End{Switch: w.View.Plan().Switch(s.From).Name}, Dst: s.Prefix.Addr()}
	way := trace.Follow(w, packet)[0]
	return way, trace.NewJudge(w.View.Plan()).Fault(packet, way)
}

// forbid fails the test if any service's packet meets one of the faults.
func (w *world) forbid(faults ...trace.Fault) {
	w.t.Helper()
	for _, s := range w.View.Plan().Services() {
		if way, fault := w.send(s); slices.Contains(faults, fault) {
			w.t.Fatalf("%s: %s: %s after %v", s.Name, fault, way.Fate, way.Switches())
		}
	}
}

func (w *world) underPolicy(s plan.Service) bool {
	_, covered := w.routers.Graph(w.View.Plan()).Policy(uint32(s.From), uint32(s.To))
	return covered
}

// checkSettled checks that each service is on its route, or dropped if it has none, and that the
// switches hold nothing else.
func (w *world) checkSettled() {
	w.t.Helper()
	p, spare := w.View.Plan(), 0
	for _, d := range w.devices {
		spare += len(d.flows)
	}
	for _, s := range p.Services() {
		want, fate := []string{p.Switch(s.From).Name}, trace.Dropped
		if r, ok := w.routers.At(w.View).Route(uint32(s.From), uint32(s.To)); ok {
			want, fate = nil, trace.Delivered
			for _, sw := range r.Switches {
				want = append(want, p.Switch(ident.Switch(sw)).Name)
			}
		}
		if way, _ := w.send(s); way.Fate != fate || !slices.Equal(way.Switches(), want) {
			w.t.Fatalf("%s is %s after %v; want %s after %v", s.Name, way.Fate, way.Switches(), fate, want)
		}
		if spare -= len(want); fate == trace.Delivered && w.underPolicy(s) {
			spare-- // The waypoint has a rule on each side of its filter.
		}
	}
	if spare != 0 {
		w.t.Fatalf("%d rules are left over", spare)
	}
}
