package paths_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	firstSeed = flag.Uint64("paths.seed", 1, "the first seed of the property test")
	numSeeds  = flag.Uint64("paths.seeds", 16, "how many seeds it plays")
	verbose   = flag.Bool("paths.trace", false, "print its events and decisions")
)

// trial is a random history of one world, with its judge. It has spells of turmoil, each followed by one in which all must settle.
type trial struct {
	*world
	defect defect
	apps   []*viewtest.Application
	epochs []epoch
	probes []probe
	// settled is the first epoch since all was last settled, and shocks counts the failures.
	settled, shocks int
	// repriced and reducted say that a link's cost, or its ducts, have changed since then.
	repriced, reducted bool
	// faulty has the switches that have had a fault which the packet model does not know.
	faulty []ident.Switch
	// keepsKeys gives no switch a new key, which a recovery could lose.
	keepsKeys bool
	// twoWay also writes the reverses of services.
	twoWay bool
	// lines also writes Ethernet lines.
	lines bool
	// shuts counts the decisions that have shut a link.
	shuts int
	// rated also changes bandwidths and capacities, and judges by those once all has settled.
	rated bool
	tally map[string]int
	// seen has the decisions that the liars could keep.
	seen    []*letter
	checker decision.Cache
}

// violation is what a trial panics with.
type violation string

func (t *trial) violate(kind, format string, args ...any) {
	t.tally["caught "+kind]++
	panic(violation(fmt.Sprintf("%s: at version %d, ", kind, t.View.Version()) + fmt.Sprintf(format, args...)))
}

func (t *trial) trace(format string, args ...any) {
	if *verbose {
		fmt.Printf("%d: %s\n", t.View.Version(), fmt.Sprintf(format, args...))
	}
}

func pick[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

func randomNetwork(rng *rand.Rand) *netfile.Network {
	n, size := new(netfile.Network), 7+rng.IntN(6)
	for i := range size {
		role := netfile.Core
		if i < 5 {
			role = []netfile.Role{netfile.Firewall, netfile.NAT}[i%2]
		}
		n.Switches = append(n.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: []string{"a", "b"}[i/2%2], Role: role})
	}
	ring := rng.Perm(size)
	join := func(a, b int) {
		cost := 10 + rng.Uint32N(30)
		for range pick(rng, 1, 1, 1, 2, 3) {
			port := fmt.Sprint("l", len(n.Links))
			n.Links = append(n.Links, netfile.Link{
				A: n.Switches[a].Name, APort: port, B: n.Switches[b].Name, BPort: port,
				Cost: cost + pick[uint32](rng, 0, 0, 0, 3), Ducts: pick[netfile.Ducts](rng, "", "", "", "", "", "", "d1", "d2", "d1;d3"),
			})
		}
	}
	for i := range size - 1 {
		join(ring[i], ring[(i+1)%(size-1)])
	}
	join(ring[size-1], ring[0])
	for range 2 + rng.IntN(size) {
		if a, b := rng.IntN(size), rng.IntN(size); a != b {
			join(a, b)
		}
	}
	n.Policies = []netfile.Policy{{FromRegion: "a", ToRegion: "b", Via: pick[netfile.Role](rng, "firewall", "firewall;nat")}}
	return n
}

func newTrial(tb testing.TB, seed uint64) *trial {
	return trialOn(tb, randomNetwork(rand.New(rand.NewPCG(seed, 0))), seed)
}

func trialOn(tb testing.TB, network *netfile.Network, seed uint64) *trial {
	t := &trial{world: newWorld(tb, network, seed), tally: map[string]int{}}
	t.apps = []*viewtest.Application{t.Grant(&pb.PlanGrant{Name: "one"}), t.Grant(&pb.PlanGrant{Name: "two"})}
	for range 10 {
		t.write()
	}
	t.note()
	return t
}

func (t *trial) now() *epoch { return &t.epochs[len(t.epochs)-1] }

// note begins an epoch.
func (t *trial) note() {
	t.epochs = append(t.epochs, epoch{from: t.View.Version(), plan: t.View.Plan()})
	for s := range t.View.Services() {
		t.now().services = append(t.now().services, s.Directions()...)
	}
	for _, s := range t.now().services {
		if !slices.Contains(t.probes, probeOf(s)) {
			t.probes = append(t.probes, probeOf(s))
		}
	}
}

func (t *trial) name() string { return fmt.Sprint("s", t.rng.IntN(len(t.devices))) }

func (t *trial) constraints() *pb.ServiceConstraints {
	c, l := new(pb.ServiceConstraints), pick(t.rng, t.links()...)
	switch t.rng.IntN(9) {
	case 0:
		c.AvoidSwitches = []string{t.name()}
	case 1:
		c.AvoidLinks = []string{t.View.Plan().Switch(l.A).Name + ":" + l.APort}
	case 2:
		c.AvoidDucts = []string{"d1"}
	case 3:
		c.MaxCost = 60 + t.rng.Uint64N(100)
	}
	return c
}

// write puts, changes or removes a service or a pair. Few first ends and prefixes make claims nest, and come back.
func (t *trial) write() {
	if t.twoWay && t.rng.IntN(2) == 0 {
		t.reverse()
		return
	}
	if t.lines && t.rng.IntN(4) > 0 {
		t.writeLine()
		return
	}
	k := t.rng.IntN(len(t.apps))
	spec := func(name string) *pb.ServiceSpec {
		if s, has := t.View.Service(t.apps[k].ID, name); has && t.rng.IntN(2) == 0 {
			spec := t.View.Plan().Spec(s)
			if t.rng.IntN(2) == 0 {
				spec.ToMac = fmt.Sprint("02:00:00:00:00:0", t.rng.IntN(9))
			} else {
				spec.Constraints = t.constraints()
			}
			return spec
		}
		return &pb.ServiceSpec{
			Name: name, Prefix: pick(t.rng, "10.0.0.0/8", "10.1.0.0/16", "10.1.2.0/24", "10.2.0.0/16", "2001:db8::/32"), ToMac: "02:00:00:00:00:01",
			From: &pb.ServiceEnd{Switch: pick(t.rng, "s5", "s6", t.name()), Port: fmt.Sprint("in", k)}, Constraints: t.constraints(),
			To: &pb.ServiceEnd{Switch: t.name(), Port: fmt.Sprint("out", k), Vlan: t.rng.Uint32N(3)},
		}
	}
	var operations []*pb.Operation
	switch name := fmt.Sprint("n", t.rng.IntN(5)); t.rng.IntN(10) {
	case 0:
		operations = []*pb.Operation{viewtest.Remove(name)}
	case 1:
		s := &pb.PlanService{Name: name}
		if t.rng.IntN(4) > 0 {
			s.Prefix = must(netip.MustParsePrefix(pick(t.rng, "192.168.0.0/16", "192.168.1.0/24")).MarshalBinary())
			s.From, s.To = 5+t.rng.Uint32N(2), uint32(t.id(t.name()))
		}
		t.trace("the operators put %v: %v", s, t.change(&pb.PlanEdit{Services: []*pb.PlanService{s}}))
		return
	case 2, 3:
		a, b := spec("main"), spec("spare")
		if t.rng.IntN(3) > 0 {
			b.From.Switch, b.To.Switch = a.From.Switch, a.To.Switch
		}
		a.Constraints.DiverseFrom, b.Constraints.DiverseFrom = b.Name, a.Name
		operations = []*pb.Operation{{Put: a}, {Put: b}}
	default:
		operations = []*pb.Operation{{Put: spec(name)}}
	}
	t.commit(time.Millisecond, t.apps[k].Sign(operations...))
	t.trace("application %d writes %v", k+1, operations)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// replan changes what the operators ask for.
func (t *trial) replan() {
	l, edit := pick(t.rng, t.links()...), new(pb.PlanEdit)
	switch t.rng.IntN(7) {
	case 6: // The link is found to lie in other ducts.
		edit.Unwire = []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}}
		edit.Wire = []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: pick(t.rng, "", "d1", "d2")}}
		t.reducted = true
	case 0, 1:
		edit.Policies = []*pb.PlanPolicy{{FromRegion: pick(t.rng, "a", "b"), ToRegion: pick(t.rng, "a", "b"), ViaRole: pick(t.rng, "", "firewall", "nat", "firewall;nat", "nat;firewall")}}
	case 2:
		row := t.View.Plan().Switch(ident.Switch(t.rng.IntN(7))).Row()
		row.Role = pick(t.rng, netfile.Core, netfile.Firewall, netfile.NAT)
		row.Region = pick(t.rng, row.Region, row.Region, "a", "b")
		edit.Switches = []*pb.PlanSwitchEdit{plan.WireSwitch(row)}
	case 3:
		until := t.View.Time() + pick[int64](t.rng, 2e6, 1e9)
		edit.Drains = []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(l.A), Port: pick(t.rng, l.APort, l.APort, "")}, Until: until, Reason: "work"}}
	case 4: // The cable moves to another neighbour.
		edit.Unwire = []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}}
		edit.Wire = []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(t.id(t.name())), BPort: fmt.Sprint("m", t.View.Version()), Floor: l.Floor, Ducts: string(t.View.Plan().Ducts(l))}}
	case 5:
		port := fmt.Sprint("m", t.View.Version())
		edit.Wire = []*pb.PlanLink{{A: uint32(l.A), APort: port, B: uint32(l.B), BPort: port, Floor: l.Floor}}
	}
	t.trace("the plan gets %v: %v", edit, t.change(edit))
}

// fail breaks or mends something.
func (t *trial) fail() {
	l, d := pick(t.rng, t.links()...), pick(t.rng, t.devices...)
	kind := t.rng.IntN(14)
	t.trace("failure %d, of link %v or switch %d", kind, l, d.id)
	switch kind {
	case 0, 1, 2:
		t.cut[wireOf(l)] = true
	case 3, 4:
		maps.DeleteFunc(t.cut, func(w wire, _ bool) bool { return int(w.a+w.b)%2 == kind%2 })
	case 5, 6:
		t.dear[wireOf(l)], t.repriced = pick[uint32](t.rng, 0, 5, 60), true
	case 7:
		d.dead = true
	case 8:
		for _, d := range t.devices {
			if d.dead {
				d.restart(true)
			}
		}
	case 9:
		d.restart(d.dead || t.rng.IntN(3) > 0)
	case 10:
		d.deaf = !d.deaf
	case 11: // Its rules are unknown until it has booted and been surveyed.
		if !d.dead && !t.keepsKeys {
			t.Rekey(t.S[d.id])
			d.restart(false)
		}
	case 12:
		fault := pick(t.rng, segment.Condition{Kind: segment.ApplianceCutOff, Port: "box"}, segment.Condition{Kind: segment.PortDark, Port: fmt.Sprint("out", t.rng.IntN(2))})
		d.faults[fault], t.faulty = !d.faults[fault], append(t.faulty, d.id)
	case 13:
		d.room, t.faulty = max(1, len(d.table.Rules)), append(t.faulty, d.id)
	}
}

// provocation is noted on a decision: the events so far, and the probes that got through by the reported tables.
type provocation struct {
	// shuts is the trial's, or -1 if the view did not show them all.
	shuts   int
	shocks  int
	working []probe
}

// spell says which events a turmoil has.
type spell int

const (
	anything spell = iota
	failures
	// nudges move paths, and give no reason to lose a packet.
	nudges
)

func (t *trial) nudge() {
	k := t.rng.IntN(len(t.apps))
	if s, has := t.View.Service(t.apps[k].ID, pick(t.rng, "n0", "n1", "main")); has && t.rng.IntN(4) == 0 {
		spec := t.View.Plan().Spec(s)
		spec.ToMac = fmt.Sprint("02:00:00:00:01:0", t.rng.IntN(9))
		t.commit(time.Millisecond, t.apps[k].Sign(&pb.Operation{Put: spec}))
		t.note()
		return
	}
	sw, extra := ident.Switch(t.rng.IntN(5)), pick[uint32](t.rng, 0, 0, 100)
	for _, id := range t.View.Plan().LinksOf(sw) {
		t.dear[wireOf(t.View.Plan().Link(id))], t.repriced = extra, true
	}
}

// turmoil plays events while decisions and reports are late, lost and out of order.
func (t *trial) turmoil(kind spell) {
	haste := pick(t.rng, 0.15, 0.4, 0.8)
	for range 150 {
		switch {
		case kind == nudges && t.rng.IntN(3) == 0:
			t.nudge()
		case kind == nudges || t.rng.IntN(9) > 0:
		case kind == failures || t.rng.IntN(2) == 0:
			t.shocks++
			t.fail()
		case t.rated && t.rng.IntN(3) > 0:
			pick(t.rng, t.rate, t.rate, t.limit)()
			t.note()
		default:
			pick(t.rng, t.replan, t.write)()
			t.note()
		}
		informed := t.report(pick(t.rng, paths.Tick, longest), haste)
		if t.rng.IntN(4) > 0 {
			t.round(informed && kind != anything)
		}
		for _, i := range t.rng.Perm(len(t.devices)) {
			if d := t.devices[i]; len(d.inbox) > 0 && t.rng.Float64() < haste {
				k := t.rng.IntN(len(d.inbox))
				l := d.inbox[k]
				if d.inbox = slices.Delete(d.inbox, k, k+1); t.rng.IntN(5) > 0 {
					t.install(d, l)
				}
			}
		}
		if t.rng.IntN(4) == 0 {
			t.lie(pick(t.rng, t.devices...))
		}
		t.checkSafety()
	}
}

func (t *trial) round(informed bool) {
	var note *provocation
	if informed {
		note = &provocation{shocks: t.shocks, shuts: t.shuts}
		if slices.ContainsFunc(t.devices, func(d *device) bool { return !d.dead && shutsMore(&d.table, &d.shown) }) {
			note.shuts = -1
		}
		shown := t.plane()
		shown.table = func(sw ident.Switch) *segment.Table { return &t.devices[sw].shown }
		for _, s := range t.now().services {
			if trip := shown.send(probeOf(s)); trip.out != nil && !t.mayBeStopped(s, shown, &trip) {
				note.working = append(note.working, probeOf(s))
			}
		}
	}
	changes := t.decide(note)
	if t.certify(changes); t.rng.IntN(3) == 0 && t.mix == nil {
		if difference := t.differs(changes); difference != "" {
			t.violate("impure", "%s", difference)
		}
		t.tally["fresh derivers"]++
	}
}

// mayBeStopped reports whether a path that works is drained, has a stop with a fault, may be too dear, or has former constraints and so only 3 s.
func (t *trial) mayBeStopped(s plan.Service, shown *plane, trip *trip) bool {
	var cost uint64
	for _, l := range trip.links {
		cost += uint64(l.Floor + t.dear[wireOf(l)])
	}
	most := s.Constraints.Wire().GetMaxCost()
	faulty := slices.ContainsFunc(trip.stops, func(i int) bool { return slices.Contains(t.faulty, trip.switches[i]) })
	alone := s.Line && s.DiverseFrom() != "" && shown.send(probeOf(s.Reversed())).out == nil // Half a line of a pair may give up its way.
	return faulty || alone || slices.ContainsFunc(trip.links, t.drained) || most > 0 && (t.repriced || cost > most) ||
		s.Constraints != "" && shown.admit(probeOf(s)).Chain.Terms != fabric.New(t.View).Terms(&s).Digest
}

const undoneByAShut = "repairs undone by a late shut"

// install checks that a decision which knew of every failure breaks no path that worked then, and works now.
// In each history one may do so, if it did not know that a link was shut, and its packets meet that link.
func (t *trial) install(d *device, l *letter) {
	var working []probe
	p, excused := t.plane(), false
	if note, _ := l.note.(*provocation); note != nil && note.shocks == t.shocks {
		excused = note.shuts != t.shuts && t.tally[undoneByAShut] == 0
		working = slices.DeleteFunc(slices.Clone(note.working), func(in probe) bool { return p.send(in).out == nil })
	}
	had := d.table
	if !t.admits(d, l) || !t.apply(d, l) {
		return
	}
	if shutsMore(&d.table, &had) {
		t.shuts++
	}
	t.trace("switch %d takes the decision of %d", d.id, l.version)
	for _, in := range working {
		trip := p.send(in)
		if t.tally["working paths across a change"]++; trip.out != nil {
			continue
		}
		if excused && trip.metShut {
			t.tally[undoneByAShut] = 1
		} else {
			t.violate("broken", "the decision of %d for switch %d stops %v: %s", l.version, d.id, in, show(l.change))
		}
	}
}

func (t *trial) drained(l plan.Link) bool {
	return slices.ContainsFunc(t.View.Plan().Drains(), func(d plan.Drain) bool { return d.Holds(t.View.Time()) && d.Covers(l) })
}

// since returns the epochs that have been in force from a version on.
func (t *trial) since(version uint64) []epoch {
	i := len(t.epochs) - 1
	for i > t.settled && t.epochs[i].from > version {
		i--
	}
	return t.epochs[i:]
}

// checkSafety sends every probe as things are, and again after a further failure that nobody has heard of.
func (t *trial) checkSafety() {
	p := t.plane()
	p.defect, p.entropy = t.defect, t.rng.IntN(6)
	t.checkProbes(p)
	l, sw := pick(t.rng, t.links()...), ident.Switch(t.rng.IntN(2*len(t.devices)))
	p.live = func(o plan.Link) bool { return t.live(o) && (o.A != l.A || o.B != l.B) && o.A != sw && o.B != sw }
	t.checkProbes(p)
}

func (t *trial) checkProbes(p *plane) {
	trips := map[probe]*trip{}
	for _, in := range t.probes {
		if !t.devices[in.sw].dead {
			trips[in] = new(p.send(in))
			t.checkTrip(in, trips[in])
		}
	}
	// A pair is judged once it has been as it is, with nothing within its claims, since all was settled.
	for _, a := range t.now().services {
		b := t.now().partner(a)
		if b != nil && b.Line && t.rng.IntN(2) == 0 {
			b = new(b.Reversed())
		}
		if b == nil || t.reducted || slices.ContainsFunc(t.since(0), func(e epoch) bool {
			x, y := e.owner(probeOf(a)), e.owner(probeOf(*b))
			return x == nil || y == nil || *x != a || *y != *b
		}) {
			continue
		}
		if ofA, ofB := trips[probeOf(a)], trips[probeOf(*b)]; ofA != nil && ofB != nil && ofA.out != nil && ofB.out != nil {
			if t.tally["pairs"]++; t.now().shared(a, *b, ofA, ofB) != "" {
				t.violate("shared", "%v and %v share %s", ofA.switches, ofB.switches, t.now().shared(a, *b, ofA, ofB))
			}
			t.tally["pairs on a backup"] += min(1, ofA.backups)
		}
	}
}

func (t *trial) checkTrip(in probe, trip *trip) {
	some := func(since uint64, holds func(e *epoch, s plan.Service) bool) bool {
		return slices.ContainsFunc(t.since(since), func(e epoch) bool {
			return slices.ContainsFunc(e.services, func(s plan.Service) bool { return takes(s, in) && holds(&e, s) })
		})
	}
	if t.tally["packets"]++; trip.looped {
		t.violate("loop", "%v goes %v", in, trip.switches)
	}
	if len(trip.links) > 0 && !some(0, func(e *epoch, s plan.Service) bool { return e.keeps(s, trip) }) {
		t.violate("constraints", "%v goes by %v", in, trip.links)
	}
	if trip.out == nil {
		return
	}
	t.tally["packets on a backup"] += min(1, trip.backups)
	first, last := t.devices[in.sw].heard, t.devices[trip.at()].heard
	// One with no last port may go on to its owner's former last switch, until all has settled.
	arrives := func(s plan.Service) bool {
		return endsAt(s, trip) || s.Out.Port == "" && some(0, func(_ *epoch, was plan.Service) bool {
			return was.Owner == s.Owner && was.Prefix == s.Prefix && was.Out == s.Out && endsAt(was, trip)
		})
	}
	if !some(first, func(e *epoch, s plan.Service) bool { return *e.owner(in) == s && arrives(s) }) {
		t.violate("tenant", "%v comes out at switch %d, %v", in, trip.at(), trip.out)
	}
	screened := func(e *epoch, s plan.Service) bool { // The policy for where it does arrive holds too.
		actual := s
		actual.To = trip.at()
		return arrives(s) && e.screened(s, trip) && e.screened(actual, trip)
	}
	if !some(max(first, last), screened) {
		t.violate("waypoint", "%v goes %v, and is filtered at %v; its ends have heard of %d and %d", in, trip.switches, trip.filtered, first, last)
	}
}

func (t *trial) play() violation {
	return t.judged(func() {
		for _, kind := range [...]spell{anything, nudges, failures, anything, nudges, anything, failures} {
			t.turmoil(kind)
			t.calm()
		}
	})
}

// judged returns the first violation of a history, if there is one.
func (t *trial) judged(history func()) (found violation) {
	defer func() {
		r := recover()
		var is bool
		if found, is = r.(violation); r != nil && !is {
			panic(r)
		}
	}()
	history()
	return ""
}

func TestNoMixtureOfDecisionsMisleadsAPacketAndAllSettles(t *testing.T) {
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		if found := trial.play(); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
		for what, n := range trial.tally {
			total[what] += n
		}
	}
	t.Log(total)
	for _, what := range []string{"packets on a backup", "pairs on a backup", "working paths across a change", "failures survived", "fresh derivers", "forged decisions"} {
		if total[what] == 0 && *numSeeds > 10 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestThePropertyTestCatchesPlantedFaults(t *testing.T) {
	rewriting := func(rewrite func(d *device, s *segment.Step) (keep bool)) func(*trial) {
		return func(t *trial) {
			t.tamper = func(d *device, change *pb.RuleChange) *pb.RuleChange {
				var kept []segment.Step
				for _, s := range must(segment.Steps(change)) {
					if rewrite(d, &s) {
						kept = append(kept, s)
					}
				}
				return segment.Change(change.Boot, kept)
			}
		}
	}
	with := func(d defect) func(*trial) { return func(t *trial) { t.defect = d } }
	for _, c := range []struct {
		name, kind string
		plant      func(*trial)
	}{
		{"no filter is applied", "waypoint", with(skipsFilters)},
		{"nested claims are ignored", "tenant", with(ignoresNested)},
		{"any class takes any backup", "constraints", with(ignoresClasses)},
		{"any class takes a pair's backup", "shared", with(ignoresClasses)},
		{"a leg's end takes any tag", "tenant", with(ignoresTags)},
		{"a bundle keeps all its members", "drained", with(ignoresMembers)},
		{"a waypoint starts a leg again", "loop", with(repeatsLegs)},
		{"three controllers lie", "waypoint", with(heedsThreeLiars)},
		{"nothing is removed", "waypoint", rewriting(func(_ *device, s *segment.Step) bool { return !s.Remove })},
		{"no backup is installed", "unprotected", rewriting(func(_ *device, s *segment.Step) bool { return segment.KindOf(s.Key) != segment.KindBackup })},
		{"a step replaces whatever is there", "broken", rewriting(func(d *device, s *segment.Step) bool {
			if value, has := d.decided[s.Key]; has {
				s.Expect = segment.Entry{Value: value}.Fingerprint()
			}
			return true
		})},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(400) {
				trial := newTrial(t, seed)
				if c.plant(trial); len(trial.play()) > 0 && trial.tally["caught "+c.kind] > 0 {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Error("no seed catches it")
		})
	}
}

// A switch can report anything of itself, and whatever it reports, all controllers must decide alike and none may crash.
func TestGarbledReportsLeaveTheDeriverPure(t *testing.T) {
	for seed := range uint64(6) {
		trial := newTrial(t, seed)
		trial.settle()
		for range 300 {
			d := pick(trial.rng, trial.devices...)
			keys := slices.Sorted(maps.Keys(d.decided))
			for range min(len(keys), 3) {
				key := pick(trial.rng, keys...)
				both := []byte(key + d.decided[key])
				both[trial.rng.IntN(len(both))] ^= 1 << trial.rng.IntN(8)
				d.decided[string(both[:len(key)])] = string(both[len(key):])
			}
			if trial.rng.IntN(10) == 0 {
				trial.fail()
			}
			trial.report(paths.Tick, 1)
			if difference := trial.differs(trial.decide(nil)); difference != "" {
				t.Fatalf("seed %d: %s", seed, difference)
			}
			f := fabric.New(trial.View)
			for s := range trial.View.Services() {
				f.Status(&s)
			}
			trial.deliver()
		}
	}
}
