package forwarding_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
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
	started := new(forwarding.Deriver)
	fresh := started.Derive(w.round, w.routers.At(w.round.View))
	if started.Summary() != w.deriver.Summary() {
		w.t.Fatalf("a new deriver counts %+v, and an old one %+v", started.Summary(), w.deriver.Summary())
	}
	if decision.NewSet(fresh).Root() != decision.NewSet(changes).Root() {
		w.t.Fatalf("a new deriver decides %v, and an old one %v", fresh, changes)
	}
}

// install does as an agent does.
func (d *device) install(change *pb.RuleChange) {
	if change.Barrier != 0 {
		d.unreported = append(d.unreported, &pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: change.Barrier}})
	}
	admitted := &pb.RuleChange{Remove: change.Remove}
	for i, f := range change.Set {
		if i >= len(change.Expect) || change.Expect[i] == decision.Fingerprint(d.flows[string(fact.AppendFlowKey(nil, 0, f))]) {
			admitted.Set = append(admitted.Set, f)
		}
	}
	d.force(admitted)
}

// force takes every step, whatever it expects.
func (d *device) force(change *pb.RuleChange) {
	for _, f := range change.Remove {
		delete(d.flows, string(fact.AppendFlowKey(nil, 0, f)))
		d.unreported = append(d.unreported, viewtest.Delete(f))
	}
	for _, f := range change.Set {
		if e, exact := rule.ParseExemption(f); e != 0 && !exact {
			d.force(&pb.RuleChange{Remove: []*pb.Flow{f}})
			continue
		}
		d.flows[string(fact.AppendFlowKey(nil, 0, f))] = f
		d.unreported = append(d.unreported, viewtest.Set(f))
	}
	d.table = nil
}

func (w *world) report(sw int) {
	for some := range slices.Chunk(w.devices[sw].unreported, evidence.MaxObservations/2) {
		w.Commit(w.S[sw].Report(some...))
	}
	w.devices[sw].unreported = nil
}

// step is a round whose changes are all installed and reported. It returns how many there were.
func (w *world) step() (flows int) {
	w.decide()
	return w.deliver()
}

func (w *world) deliver() (flows int) {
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

// settle runs until nothing changes for as long as a sweep can take. That must come in the fourth such time at the latest.
func (w *world) settle() {
	for pairs := 0; w.run(2*64) > 0; pairs++ {
		if pairs == 3 {
			w.t.Fatal("the rules never come to rest")
		}
	}
}

// outlastFlaps lets time pass until no link is unsteady.
func (w *world) outlastFlaps() {
	w.Pass(time.Hour)
	for _, s := range w.S {
		w.Commit(s.Report())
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
		return far, false, !strings.HasPrefix(port, "host")
	}
	l := p.Link(link)
	if far = (trace.End{Switch: p.Switch(l.A).Name, Port: l.APort}); far.Switch == sw {
		far = trace.End{Switch: p.Switch(l.B).Name, Port: l.BPort}
	}
	return far, true, true
}

// send follows a packet of a service through what the switches really hold.
func (w *world) send(s plan.Service) (trace.Way, trace.Fault) {
	packet := trace.Packet{End: trace.End{Switch: w.View.Plan().Switch(s.From).Name, Port: s.In.Port}, Dst: s.Prefix.Addr()}
	packet.Tag = trace.Tag{VLAN: s.In.VLAN, Known: true}
	way := trace.Follow(w, packet)[0]
	return way, trace.NewJudge(w.View.Plan()).Fault(packet, way)
}

// forbid fails the test if any service's packet meets one of the faults, or leaks.
func (w *world) forbid(faults ...trace.Fault) {
	w.t.Helper()
	for _, s := range w.View.Plan().Services() {
		if way, fault := w.send(s); slices.Contains(faults, fault) || fault == trace.Leak {
			w.t.Fatalf("%s: %s: %s after %v", s.Name, fault, way.Fate, way.Switches())
		}
	}
}

// checkSettled checks that each service is on its route, and that the switches hold no other service's rule.
// One that has no route may keep its rules, but they deliver nothing over the usable links.
func (w *world) checkSettled() {
	w.t.Helper()
	p, spare := w.View.Plan(), map[uint64]int{}
	for _, d := range w.devices {
		for _, f := range d.flows {
			if kind := f.Cookie & rule.CookieMask; kind != rule.BypassCookie && kind != rule.FailoverCookie {
				spare[f.Cookie]++
			}
		}
	}
	for _, s := range p.Services() {
		cookie := rule.Cookie | uint64(s.ID)
		r, ok := w.routers.At(w.View).Route(uint32(s.From), uint32(s.To))
		if !ok {
			if delete(spare, cookie); w.arrives(s) {
				w.t.Fatalf("%s arrives with no route", s.Name)
			}
			continue
		}
		var want []string
		for _, sw := range r.Switches {
			want = append(want, p.Switch(ident.Switch(sw)).Name)
		}
		if way, _ := w.send(s); way.Fate != trace.Delivered || !slices.Equal(way.Switches(), want) || exitOf(way) != s.Out {
			w.t.Fatalf("%s is %s after %v; want %v", s.Name, way.Fate, way.Switches(), want)
		}
		spare[cookie] -= len(want) + len(r.Waypoints()) // A waypoint has a rule on each side of its filter.
	}
	for cookie, n := range spare {
		if n != 0 {
			w.t.Fatalf("%d rules with the cookie %x are left over", n, cookie)
		}
	}
}
