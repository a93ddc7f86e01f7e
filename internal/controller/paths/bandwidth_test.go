package paths_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const mega = 1_000_000

// shop is a world whose links all take 100M, with an application that writes services from a to z.
type shop struct {
	*world
	app *viewtest.Application
}

func newShop(t *testing.T, links string) shop { return shopUnder(t, links, bootstrap.Options{Seed: 1}) }

func shopUnder(t *testing.T, links string, o bootstrap.Options) shop {
	n := network(links)
	for i := range n.Links {
		n.Links[i].Capacity = 100 * mega
	}
	w := worldOn(t, viewtest.Of(t, must(bootstrap.New(n, o))), 1)
	return shop{w, w.Grant(&pb.PlanGrant{Name: "shop"})}
}

func (s shop) put(name, carries, from string) {
	s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: s.spec(name, carries, from)}))
}

func (s shop) spec(name, carries, from string) *pb.ServiceSpec {
	spec := &pb.ServiceSpec{Name: name, Prefix: carries, From: &pb.ServiceEnd{Switch: from, Port: name}, To: &pb.ServiceEnd{Switch: "z", Port: name}}
	if !strings.HasPrefix(carries, netfile.Line) {
		spec.ToMac = "02:00:00:00:00:01"
	}
	return spec
}

// setCapacity is in millions.
func (w *world) setCapacity(a, b string, capacity uint64) {
	id, _ := w.View.Plan().LinkAt(w.id(a), b)
	wire := must(plan.Numbering(w.View.Plan().Named).Link(w.View.Plan().LinkRow(w.View.Plan().Link(id))))
	wire.Capacity = capacity * mega
	w.edit(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: wire.A, Port: wire.APort}}, Wire: []*pb.PlanLink{wire}})
}

func (s shop) ask(q *pb.ServicesQuestion) *pb.ServicesInfo {
	s.report(time.Millisecond, 1)
	return must(census.New().Take(s.tb.Context(), s.View, q))
}

// stands checks each service's path and rate, or else the link that keeps it down.
func (s shop) stands(want string) {
	s.tb.Helper()
	var got []string
	for _, info := range s.ask(&pb.ServicesQuestion{Application: "shop"}).Listed {
		service, _ := s.View.Service(s.app.ID, info.Name)
		text := s.way(service)
		if text != "" {
			text += " " + plan.Rate(s.plane().admit(probeOf(service)).Rate).String()
		}
		if info.Reason == "no_capacity" || info.Reason == "not_raised" {
			text += fmt.Sprintf(" %s at %s:%s", info.Reason, info.Switch, info.Port)
		}
		got = append(got, info.Name+": "+strings.TrimSpace(text))
	}
	if strings.Join(got, ", ") != want {
		s.tb.Fatalf("they stand as\n%s, and not as\n%s", strings.Join(got, ", "), want)
	}
}

func (s shop) overbooked() int {
	s.report(time.Millisecond, 1)
	return must(census.New().Count(s.tb.Context(), s.View)).Overbooked
}

func TestServicesAreAdmittedInTheOrderOfTheirWritesThoughNoRuleHasArrived(t *testing.T) {
	s := newShop(t, "a-z a-b b-z")
	for _, name := range []string{"r", "q", "p"} {
		s.put(name, "10.0.0.0/8 60M", "a")
		s.report(paths.Tick, 1)
		s.decide(nil)
	}
	s.deliver()
	s.stands("p: no_capacity at a:z, q: a b z 60M, r: a z 60M")
	s.put("o", "10.0.0.0/8 70M", "a")
	s.put("n", "10.0.0.0/8 40M", "a")
	s.settle()
	s.stands("n: a z 40M, o: no_capacity at a:z, p: no_capacity at a:z, q: a b z 60M, r: a z 60M")
	s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("q")))
	s.settle()
	s.stands("n: a z 40M, o: no_capacity at a:z, p: a b z 60M, r: a z 60M")
	if fullest := s.ask(&pb.ServicesQuestion{Links: 2}).Fullest; len(fullest) != 2 || fullest[0].FromPort != "z" || fullest[0].Reserved != 100*mega || fullest[0].Overbooked || fullest[1].Reserved != 60*mega {
		t.Fatalf("the fullest links are %v", fullest)
	}
}

func TestAServiceKeepsItsRoomWhileItsFirstSwitchBoots(t *testing.T) {
	s := newShop(t, "a-m b-m m-z")
	s.put("small", "10.0.0.0/8 10M", "b")
	s.put("works", "10.0.0.0/8 60M", "a")
	s.settle()
	s.put("small", "10.0.0.0/8 50M", "b")
	s.put("waits", "10.0.0.0/8 60M", "b")
	const settled = "small: b m z 10M not_raised at m:z, waits: no_capacity at m:z, works: a m z 60M"
	s.settle()
	s.stands(settled)
	s.device("a").dead = true
	s.settle()
	s.cut[s.link("a", "m")] = true
	s.device("a").restart(true)
	s.settle()
	clear(s.cut)
	s.settle()
	s.stands(settled)
}

func TestABandwidthIsRaisedWhereThereIsRoomAndLoweredAtOnce(t *testing.T) {
	s := newShop(t, "a-z a-b b-z")
	s.put("p", "10.0.0.0/8 50M", "a")
	s.put("q", "10.0.0.0/8 30M", "a")
	for _, step := range [][2]string{
		{" 50M", "a z 50M"}, {" 70M", "a b z 70M"}, {" 170M", "a b z 70M not_raised at a:z"}, {" 20M", "a z 20M"}, {"", "a z"}, {" 90M", "a b z 90M"},
	} {
		s.settle()
		s.put("q", "10.0.0.0/8"+step[0], "a")
		s.settle()
		s.stands("p: a z 50M, q: " + step[1])
	}
}

func TestARepairOverbooksSoonerThanDropAndThatIsUndone(t *testing.T) {
	for _, mended := range []bool{true, false} {
		s := newShop(t, "a-z a-b b-z")
		s.put("p", "10.0.0.0/8 60M", "a")
		s.put("q", "10.0.0.0/8 60M", "a")
		s.settle()
		s.cut[s.link("a", "z")] = true
		if s.overbooked() != 2 {
			t.Fatal("the backup is not counted")
		}
		s.settle()
		if s.stands("p: a b z 60M, q: a b z 60M"); s.overbooked() != 2 {
			t.Fatal("the repair is not counted")
		}
		if mended {
			clear(s.cut)
			s.report(time.Second, 1)
		} else {
			s.report(30*time.Second, 1)
		}
		if s.settle(); s.overbooked() != 0 || mended && s.down() != 0 {
			t.Fatalf("%d links stay overbooked, and %d services are down", s.overbooked(), s.down())
		} else if !mended {
			s.stands("p: a b z 60M, q: no_capacity at a:b")
		}
	}
}

// overbook has a cut put the services of a-z on the link m-z, and lets the time for that run out.
func (s shop) overbook() {
	s.settle()
	s.report(time.Minute, 1)
	s.cut[s.link("a", "z")] = true
	s.settle()
	if s.overbooked() != 1 || s.down() != 0 {
		s.tb.Fatalf("%d links are overbooked, and %d services down", s.overbooked(), s.down())
	}
	s.report(30*time.Second, 1)
}

func TestARepairThatIsUndoneStopsNoServiceThatWasThereBefore(t *testing.T) {
	s := newShop(t, "a-z a-m m-z")
	s.put("hit", "10.0.0.0/8 60M", "a")
	s.put("stays", "10.0.0.0/8 60M", "m")
	s.overbook()
	s.settle()
	s.stands("hit: no_capacity at m:z, stays: m z 60M")
	clear(s.cut)
	s.settle()
	s.stands("hit: a z 60M, stays: m z 60M")
}

func TestARepairGoesBackThoughManyLaterServicesCannotMove(t *testing.T) {
	s := newShop(t, "a-z a-m m-z")
	s.put("hit", "10.0.0.0/8 60M", "a")
	for i := range 10 {
		later := s.spec(fmt.Sprint("later", i), "10.0.0.0/8 10M", "m")
		later.Constraints = &pb.ServiceConstraints{AvoidSwitches: []string{"a"}}
		s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: later}))
	}
	s.overbook()
	clear(s.cut)
	s.loseNone()
}

// loseNone goes on until no link is overbooked, and checks that no service is ever down but those named.
func (s shop) loseNone(but ...string) {
	for range 100 {
		s.step(longest)
		for service := range s.View.Services() {
			if s.way(service) == "" && !slices.Contains(but, service.Name) {
				s.tb.Fatalf("%s is stopped", service.Name)
			}
		}
	}
	if s.overbooked() != 0 {
		s.tb.Fatal("a link stays overbooked")
	}
}

func TestNoServiceIsStoppedThatFitsOnceALargerOneHasGone(t *testing.T) {
	s := newShop(t, "a-z a-m m-z")
	s.put("large", "10.0.0.0/8 70M", "a")
	s.put("small", "10.0.0.0/8 30M", "a")
	s.put("stays", "10.0.0.0/8 60M", "m")
	s.overbook()
	s.loseNone("large")
}

func TestALineNeedsRoomBothWays(t *testing.T) {
	s := newShop(t, "a-z")
	back := s.spec("back", "10.0.0.0/8 60M", "z")
	back.To.Switch = "a"
	s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: back}))
	s.put("line", "e-line 50M", "a")
	s.settle()
	s.stands("back: z a 60M, line: no_capacity at z:a")
	line, _ := s.View.Service(s.app.ID, "line")
	if s.way(line.Reversed()) != "" {
		t.Fatal("half of the line carries")
	}
	s.put("line", "e-line 40M", "a")
	s.settle()
	if s.stands("back: z a 60M, line: a z 40M"); s.plane().admit(probeOf(line.Reversed())).Rate != 40*mega {
		t.Fatal("the way back is not policed")
	}
}

// rate gives some of an application's services other bandwidths, and writes one more.
func (t *trial) rate() {
	app, operations := pick(t.rng, t.apps...), []*pb.Operation(nil)
	for s := range t.View.Services() {
		if s.Owner == app.ID && (s.Bandwidth == 0 && t.rng.IntN(4) > 0 || t.rng.IntN(8) == 0) {
			s.Bandwidth = pick[plan.Rate](t.rng, 0, 10, 20, 30, 40, 60, 90) * mega
			operations = append(operations, &pb.Operation{Put: t.View.Plan().Spec(s)})
		}
	}
	end := func(port string) *pb.ServiceEnd {
		return &pb.ServiceEnd{Switch: t.name(), Port: fmt.Sprint(port, app.ID), Vlan: 1 + t.rng.Uint32N(4000)}
	}
	carries := plan.WithBandwidth(pick(t.rng, "172.16.0.0/12", "172.16.0.0/12", netfile.Line), pick[plan.Rate](t.rng, 10, 30, 50, 70)*mega)
	operations = append(operations, &pb.Operation{Put: &pb.ServiceSpec{Name: fmt.Sprint("b", t.rng.IntN(12)), Prefix: carries, From: end("p"), To: end("q"), Constraints: t.constraints()}})
	t.commit(time.Millisecond, t.apps[app.ID-1].Sign(operations...))
	t.trace("application %d writes %v", app.ID, operations)
}

// limit gives a link another capacity.
func (t *trial) limit() {
	l := pick(t.rng, t.links()...)
	wire := must(plan.Numbering(t.View.Plan().Named).Link(t.View.Plan().LinkRow(l)))
	wire.Capacity = pick[uint64](t.rng, 0, 40, 100, 100) * mega
	t.trace("the plan gets %v: %v", wire, t.change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: wire.A, Port: wire.APort}}, Wire: []*pb.PlanLink{wire}}))
}

type lane struct {
	link wire
	from ident.Switch
}

// checkRoom judges by the packets' trips alone that no link is overbooked, and that no waiting service would fit.
func (t *trial) checkRoom() {
	e, p, loads, waiting := t.now(), t.plane(), map[lane]plan.Rate{}, []plan.Service(nil)
	held := map[lane]plan.Rate{} // It also has what is kept for paths that are down, or on a backup.
	f := fabric.New(t.View)
	for _, s := range e.services {
		if s.ID == 0 {
			continue
		}
		course, crossings := f.Course(&s)
		for _, c := range crossings {
			for _, share := range f.AppendShares(nil, c, f.Passage(c)) {
				start, _ := f.Start(share.Lane) // A dead ingress has not lowered its policer.
				held[lane{wireOf(e.plan.Link(share.Lane.Link())), start}] += plan.Rate(fabric.Excess(&s, course.Rate)) / plan.Rate(share.Parts)
				for _, way := range []fabric.Lane{share.Lane, share.Lane.Reverse()}[:len(s.Directions())] {
					from, _ := f.Start(way)
					held[lane{wireOf(e.plan.Link(way.Link())), from}] += plan.Rate(fabric.Reserved(&s, course.Rate)) / plan.Rate(share.Parts)
				}
			}
		}
		if t.devices[s.From].dead {
			continue
		}
		trip := p.send(probeOf(s))
		t.trace("%d/%s at %v, under %v, goes by %v, to %v: %+v", s.Owner, s.Name, s.Bandwidth, s.Constraints.Wire(), trip.links, trip.out, f.Status(&s).Why.Name())
		if trip.out == nil {
			waiting = append(waiting, s)
			continue
		}
		rate := plan.Rate(p.admit(probeOf(s)).Rate)
		if rate > s.Bandwidth {
			t.violate("policed", "%+v is let in at %v", s, rate)
		}
		if trip.backups == 0 && rate < s.Bandwidth && f.Status(&s).Why != fabric.NotRaised && f.Status(&s).State != fabric.Stopped && f.Status(&s).Why != fabric.NoAgent {
			t.violate("raised", "%+v is let in at %v, and its status is %+v", s, rate, f.Status(&s))
		}
		for i := 0; i < len(trip.links) && trip.backups == 0; i++ { // A path stays on a backup only if no other can be laid.
			loads[lane{wireOf(trip.links[i]), trip.switches[i]}] += rate
		}
	}
	room := func(l plan.Link, from ident.Switch, wanted plan.Rate) bool {
		at := lane{wireOf(l), from}
		return e.plan.CapacityOf(l) == 0 || max(loads[at], held[at])+wanted <= e.plan.CapacityOf(l)
	}
	for _, l := range t.links() {
		for _, from := range [...]ident.Switch{l.A, l.B} {
			t.trace("%v from %d has %v, holds %v and takes %v", l, from, loads[lane{wireOf(l), from}], held[lane{wireOf(l), from}], e.plan.CapacityOf(l))
			if load, capacity := loads[lane{wireOf(l), from}], e.plan.CapacityOf(l); capacity != 0 && load > capacity {
				t.violate("overbooked", "%v carries %v from %d, and takes %v", l, load, from, capacity)
			} else if load == capacity && load != 0 {
				t.tally["full links"]++
			}
		}
	}
	for _, s := range waiting {
		if s.Back || e.partner(s) != nil || t.devices[s.To].dead {
			continue
		}
		// A route with waypoints may cross a link once for each leg.
		wanted := s.Bandwidth * plan.Rate(1+len(e.roles(s)))
		usable := slices.DeleteFunc(t.links(), func(l plan.Link) bool {
			return !t.live(l) || t.drained(l) || e.forbids(s, l) || (s.Line || len(e.roles(s)) > 0) && (!room(l, l.A, wanted) || !room(l, l.B, wanted)) && s.Bandwidth != 0
		})
		least := e.cheapest(usable, func(l plan.Link) uint64 { return uint64(l.Floor + t.dear[wireOf(l)]) }, s.From, s.To, e.roles(s))
		if !s.Line && len(e.roles(s)) == 0 && s.Bandwidth != 0 {
			least = t.cheapestOneWay(s, usable, func(l plan.Link, from ident.Switch) bool { return room(l, from, wanted) })
		}
		status := f.Status(&s)
		if most := s.Constraints.Wire().GetMaxCost(); least < unreachable && (most == 0 || least <= most) && status.Breach == 0 {
			t.violate("waiting", "%+v fits at a cost of %d, and its status is %+v", s, least, status)
		}
		if status.Why == fabric.NoCapacity {
			t.tally["waiting services"]++
		}
	}
}

func (t *trial) cheapestOneWay(s plan.Service, links []plan.Link, open func(plan.Link, ident.Switch) bool) uint64 {
	at := slices.Repeat([]uint64{unreachable}, len(t.devices))
	at[s.From] = 0
	for range at {
		for _, l := range links {
			for _, way := range [...][2]ident.Switch{{l.A, l.B}, {l.B, l.A}} {
				if open(l, way[0]) {
					at[way[1]] = min(at[way[1]], at[way[0]]+uint64(l.Floor+t.dear[wireOf(l)]))
				}
			}
		}
	}
	return at[s.To]
}

func newRatedTrial(tb testing.TB, seed uint64) *trial {
	rng := rand.New(rand.NewPCG(seed, 0))
	n := randomNetwork(rng)
	for i := range n.Links {
		n.Links[i].Capacity = pick[plan.Rate](rng, 0, 50, 100, 100, 100, 200) * mega
	}
	t := trialOn(tb, n, seed)
	t.rated, t.lines = true, seed%3 == 0
	for range 20 {
		t.rate()
	}
	t.note()
	return t
}

func TestPlacementIsTheSameOnEveryControllerAndSettlesWithinTheCapacities(t *testing.T) {
	total, seeds := map[string]int{}, []uint64{101097, 700218, 910225} // In those a pair laid and retired a chain without end.
	for i := range *numSeeds {
		seeds = append(seeds, *firstSeed+i)
	}
	for _, seed := range seeds {
		trial := newRatedTrial(t, seed)
		if found := trial.judged(func() {
			for _, kind := range [...]spell{anything, nudges, anything} {
				trial.turmoil(kind)
				trial.calm()
			}
		}); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
		for what, n := range trial.tally {
			total[what] += n
		}
	}
	t.Log(total)
	for _, what := range []string{"full links", "waiting services", "fresh derivers", "working paths across a change"} {
		if total[what] == 0 && *numSeeds > 10 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestThePlacementTestCatchesPlantedFaults(t *testing.T) {
	for kind, rewrite := range map[string]func(*segment.Rule){
		"policed": func(r *segment.Rule) { r.Rate *= 2 },
		"waiting": func(r *segment.Rule) { r.Send.Hops = segment.Hops{segment.Nowhere} },
	} {
		trial := newRatedTrial(t, 1)
		trial.settle()
		for _, d := range trial.devices {
			for _, r := range d.table.Rules {
				if r.Ingress != nil && r.Send != nil {
					rewrite(&r)
					d.decided[r.Entry().Key] = r.Entry().Value
				}
			}
			d.install()
		}
		trial.report(time.Millisecond, 1)
		if trial.judged(trial.checkRoom); trial.tally["caught "+kind] == 0 {
			t.Errorf("it does not catch a service that is wrongly %s", kind)
		}
	}
}
