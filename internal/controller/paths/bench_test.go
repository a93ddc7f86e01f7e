package paths_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	preset       = flag.String("paths.preset", "national", "the workload of BenchmarkStorm")
	stormSeed    = flag.Uint64("paths.storm", 1, "its seed")
	stormSeconds = flag.Int("paths.seconds", 30, "how much of its storm is played")
	numServices  = flag.Int("paths.services", 200_000, "its services")
	numAvoiding  = flag.Int("paths.avoiding", 0, "how many of them avoid a core switch")
	everyTicks   = flag.Int("paths.every", 4, "the ticks between the rounds that it decides, as a controller spaces dear ones")
	sold         = flag.Bool("paths.bandwidth", false, "give them bandwidths, and the links capacities")
	numPairs     = flag.Int("paths.pairs", 0, "how many diverse pairs are among them")
)

// The delays of a simulated cluster, in ticks: from a switch to a block, and from a block to a switch.
const commitTicks, deliveryTicks = 4, 2

// sampleEvery is the services for each one whose packets are followed at every tick.
const sampleEvery = 25

// storm plays a workload on one deriver, a block for each tick. It loads none of the workload's flows, and signs nothing.
// A report is all that one switch has to say in one tick. Times are of the CPU, on all cores together, and include the collector's.
type storm struct {
	*viewtest.Net
	b       testing.TB
	plan    *plan.Plan
	deriver *paths.Deriver
	every   int
	routers routers.Cache
	tables  []segment.Decided
	numbers []adjacency.Table
	dead    []bool
	cut     []bool
	costs   []uint32

	news      map[ident.Switch][]*pb.Observation
	boots     []*evidence.Entry
	blocks    [][]*evidence.Entry
	decisions []map[ident.Switch]*pb.RuleChange
	ticks     []tick
	// down counts the ticks for which each sampled service has had a route and no path, and outages has those that have ended.
	down    map[int]int
	outages []int
	// observe, unless nil, is shown each version.
	observe func(*view.View)
}

type tick struct {
	took                       time.Duration
	ownReports, ruleReports    int
	rules, backups, otherSteps int
	// rebound counts the reports that are only of an egress's second rule for a service, which tags that bound no waypoint would spare.
	rebound int
	decided bool
}

func newStorm(b testing.TB, network *netfile.Network, rate int) *storm {
	cluster := must(bootstrap.New(network, bootstrap.Options{Seed: 1, Rate: rate}))
	s := &storm{Net: viewtest.Of(b, cluster), b: b, deriver: new(paths.Deriver), every: 1, news: map[ident.Switch][]*pb.Observation{}, down: map[int]int{}}
	s.Unsigned, s.plan = true, s.View.Plan()
	s.dead, s.cut = make([]bool, len(s.S)), make([]bool, s.plan.NumLinks())
	for id := range uint32(s.plan.NumLinks()) {
		s.costs = append(s.costs, s.plan.Link(id).Floor)
	}
	s.commit(append([]*evidence.Entry{s.Rules.Entry()}, s.Boots()...))
	var forwards []*evidence.Entry
	for _, sw := range s.S {
		s.tables, s.numbers = append(s.tables, segment.Decided{}), append(s.numbers, s.View.Adjacencies(sw.ID))
		forwards = append(forwards, sw.Report(viewtest.Set(segment.Condition{Kind: segment.Forwards}.Entry().Flow())))
	}
	s.commit(append(forwards, s.Ups()...))
	s.View = s.View.At(s.View.Version(), s.View.Time()+5e6)
	s.blocks, s.decisions = make([][]*evidence.Entry, commitTicks), make([]map[ident.Switch]*pb.RuleChange, deliveryTicks)
	s.routers.Prepare(s.View)
	return s
}

func (s *storm) commit(entries []*evidence.Entry) {
	ed, at := s.View.Edit(), s.View.Time()+paths.Tick.Microseconds()
	for _, e := range entries {
		if err := ed.Apply(e, at); err != nil {
			s.b.Fatal(err)
		}
	}
	if s.View = ed.Finish(s.View.Version()+1, at); s.observe != nil {
		s.observe(s.View)
	}
}

func (s *storm) live(id uint32) bool {
	l := s.plan.Link(id)
	return !s.cut[id] && !s.dead[l.A] && !s.dead[l.B]
}

func (s *storm) tellLink(id uint32) {
	l := s.plan.Link(id)
	if s.live(id) {
		up, _ := viewtest.Handshake(s.S[l.A], l.APort, s.S[l.B], l.BPort, s.costs[id])
		s.news[l.A] = append(s.news[l.A], up)
		return
	}
	for _, sw := range [...]ident.Switch{l.A, l.B} {
		if !s.dead[sw] {
			s.news[sw] = append(s.news[sw], s.S[sw].Down(l.From(sw).Port))
		}
	}
}

func (s *storm) play(e workload.Event) {
	sw, _ := s.plan.Named(e.Switch)
	switch id, _ := s.plan.LinkAt(sw, e.Port); e.Kind {
	case workload.LinkDown:
		s.cut[id] = true
		s.tellLink(id)
	case workload.LinkUp, workload.LinkCost:
		s.cut[id], s.costs[id] = false, e.Cost
		s.tellLink(id)
	case workload.FlowAdd, workload.FlowDel:
		s.news[sw] = append(s.news[sw], viewtest.Set(viewtest.Flow(e.Priority+uint32(e.At), "1")))
	case workload.SwitchDown, workload.SwitchUp:
		delete(s.news, sw)
		if s.dead[sw] = e.Kind == workload.SwitchDown; !s.dead[sw] {
			s.boots, s.tables[sw] = append(s.boots, s.S[sw].Boot()), segment.Decided{}
			s.news[sw] = []*pb.Observation{viewtest.Clear(), viewtest.Set(segment.Condition{Kind: segment.Forwards}.Entry().Flow())}
		}
		for _, id := range s.plan.LinksOf(sw) {
			if !s.cut[id] && !s.dead[s.plan.Across(id, sw)] {
				s.tellLink(id)
			} else if !s.dead[sw] { // A switch that boots states all its ports.
				s.news[sw] = append(s.news[sw], s.S[sw].Down(s.plan.Link(id).From(sw).Port))
			}
		}
	}
}

// tick has the switches take the decisions that arrive, commits the block that is due, and decides its round.
func (s *storm) tick() {
	t := tick{ownReports: len(s.news)}
	for sw, change := range s.decisions[0] {
		if s.dead[sw] || change.Boot != s.S[sw].At.Boot {
			continue
		}
		taken := must(s.tables[sw].Apply(change))
		for _, step := range taken {
			switch kind := segment.KindOf(step.Key); {
			case kind >= segment.KindIngress:
				t.rules++
			case kind == segment.KindBackup:
				t.backups++
			default:
				t.otherSteps++
			}
			if step.Remove {
				s.news[sw] = append(s.news[sw], viewtest.Delete(step.Flow()))
			} else {
				s.news[sw] = append(s.news[sw], viewtest.Set(step.Flow()))
			}
		}
		if len(taken) > 0 && !slices.ContainsFunc(taken, func(step segment.Step) bool { return !s.hasTwin(sw, step.Key) }) {
			t.rebound++
		}
		t.ruleReports += min(1, len(taken))
	}
	for sw := ident.Switch(len(s.ticks) % 1000); int(sw) < len(s.S); sw += 1000 {
		if _, speaks := s.news[sw]; !speaks && !s.dead[sw] {
			s.boots = append(s.boots, s.S[sw].Report())
		}
	}
	for _, sw := range slices.Sorted(maps.Keys(s.news)) {
		s.boots = append(s.boots, s.S[sw].Reports(s.news[sw])...)
	}
	before := s.View.Time()
	s.commit(s.blocks[0])
	s.blocks, s.boots, s.news = append(s.blocks[1:], s.boots), nil, map[ident.Switch][]*pb.Observation{}
	r, _ := paths.RoundAt(s.View, before)
	began := cputime.Used()
	var changes map[ident.Switch]*pb.RuleChange
	if t.decided = r.Tick%uint64(s.every) == 0; t.decided {
		changes = s.deriver.Derive(r, s.routers.At(s.View))
	}
	s.decisions = append(s.decisions[1:], changes)
	t.took = cputime.Used() - began
	s.ticks = append(s.ticks, t)
}

// round goes on until one has been decided.
func (s *storm) round() {
	for s.tick(); !s.ticks[len(s.ticks)-1].decided; {
		s.tick()
	}
}

// hasTwin reports whether a switch has another rule that ends a leg of the same service.
func (s *storm) hasTwin(sw ident.Switch, key string) bool {
	if segment.KindOf(key) != segment.KindArrival {
		return false
	}
	_, size := binary.Uvarint([]byte(key[1:]))
	for other := range s.tables[sw] {
		if other != key && strings.HasPrefix(other, key[:1+size]) {
			return true
		}
	}
	return false
}

func (s *storm) item(sw ident.Switch, key string) segment.Item {
	value, has := s.tables[sw][key]
	if !has {
		return nil
	}
	return must(segment.Entry{Key: key, Value: value}.Item())
}

func (s *storm) hop(sw ident.Switch, a segment.Adjacency) (ident.Switch, bool) {
	members, narrowed := s.item(sw, segment.Members{Adjacency: a}.Entry().Key).(segment.Members)
	for i, w := range s.numbers[sw].Wires {
		if (w.Own == a || w.Bundle == a) && s.live(s.plan.LinksOf(sw)[i]) && (!narrowed || slices.Contains(members.Ports, w.Port)) {
			return w.Peer, true
		}
	}
	return sw, false
}

// delivers follows a service's packets through the switches as they truly are.
func (s *storm) delivers(service *plan.Service) bool {
	at := service.From
	r, ok := s.item(at, fabric.IngressOf(service).Key).(segment.Rule)
	for ; ok && r.Send != nil; r, ok = s.item(at, segment.ArrivalKey(r.Send.Leg)).(segment.Rule) {
		for hops := append(slices.Clip(r.Send.Hops), 0); hops[0] != 0; hops = hops[1:] {
			if at, ok = s.hop(at, hops[0]); ok {
				continue
			}
			b, has := s.item(at, segment.Backup{Failed: hops[0], Next: hops[1], Class: r.Send.Class}.Entry().Key).(segment.Backup)
			if !has {
				b, has = s.item(at, segment.Backup{Failed: hops[0], Class: r.Send.Class}.Entry().Key).(segment.Backup)
			}
			for i := 0; has && i < len(b.Hops); i++ {
				at, has = s.hop(at, b.Hops[i])
			}
			if !has {
				return false
			} else if b.Next != 0 {
				hops = hops[1:]
			}
		}
	}
	return ok
}

// watch times the sampled services' outages, while their ends are on the mainland.
func (s *storm) watch() {
	island := make([]ident.Switch, len(s.S))
	for sw := range island {
		island[sw] = ident.Switch(sw)
	}
	root := func(sw ident.Switch) ident.Switch {
		for island[sw] != sw {
			island[sw], sw = island[island[sw]], island[island[sw]]
		}
		return sw
	}
	for id := range uint32(len(s.cut)) {
		if l := s.plan.Link(id); s.live(id) {
			a, b := root(l.A), root(l.B)
			island[max(a, b)] = min(a, b)
		}
	}
	sizes := make([]int, len(island))
	for sw := range island {
		sizes[root(ident.Switch(sw))]++
	}
	for i, services := 0, s.plan.Services(); i < len(services); i += sampleEvery {
		switch from := root(services[i].From); {
		case from != root(services[i].To) || sizes[from] < len(island)/4:
		case !s.delivers(&services[i]):
			s.down[i]++
		case s.down[i] > 0:
			s.outages = append(s.outages, s.down[i])
			delete(s.down, i)
		}
	}
}

func quantiles[T int | time.Duration](values []T) (q [3]T) {
	if slices.Sort(values); len(values) > 0 {
		q = [3]T{values[len(values)/2], values[len(values)*99/100], values[len(values)-1]}
	}
	return q
}

// account logs the ticks from one on.
func (s *storm) account(name string, from int) (sum tick, rounds [3]time.Duration) {
	var took []time.Duration
	for _, t := range s.ticks[from:] {
		if t.decided {
			took = append(took, t.took)
		}
		sum = tick{sum.took + t.took, sum.ownReports + t.ownReports, sum.ruleReports + t.ruleReports, sum.rules + t.rules, sum.backups + t.backups, sum.otherSteps + t.otherSteps, sum.rebound + t.rebound, false}
	}
	rounds = quantiles(took)
	s.b.Logf("%s, %v: %d reports of its own, and %d (%d for new tags alone) of %d rules, %d backups and %d other entries; rounds take %v at the median, p99 and worst, and %v in all; %+v",
		name, time.Duration(len(s.ticks)-from)*paths.Tick, sum.ownReports, sum.ruleReports, sum.rebound, sum.rules, sum.backups, sum.otherSteps, rounds, sum.took, s.deriver.Summary())
	return sum, rounds
}

// rest goes on until no rule and few backups have changed for a turn of the reviews, or for at most so long.
func (s *storm) rest(name string, most time.Duration) {
	from, last, whole, laid, fewest := len(s.ticks), 0, 0, 0, math.MaxInt
	for n := 1; n-max(last, laid) < 330 && time.Duration(n)*paths.Tick < most; n++ {
		if s.tick(); s.ticks[len(s.ticks)-1].rules > 0 {
			last = n
		}
		if broken := s.deriver.Summary().Broken; broken < fewest {
			whole, fewest = n, broken
		}
		if t := s.ticks[len(s.ticks)-1]; t.backups > 50 {
			laid = n
		}
	}
	s.account(name, from)
	var rules, backups []int
	for second := range slices.Chunk(s.ticks[from:], int(time.Second/paths.Tick)) {
		rules, backups = append(rules, 0), append(backups, 0)
		for _, t := range second {
			rules[len(rules)-1] += t.rules
			backups[len(backups)-1] += t.backups
		}
	}
	s.b.Logf("  by the second, it changes %v rules, and %v backups", rules, backups)
	s.b.Logf("  all but %d deliver after %v; the last rule changes after %v, and the last tick with over 50 backups is after %v",
		fewest, time.Duration(whole)*paths.Tick, time.Duration(last)*paths.Tick, time.Duration(laid)*paths.Tick)
}

func (s *storm) census() {
	var legs, backups, bytes, perSwitch []int
	for _, decided := range s.tables {
		table := decided.Table()
		for _, r := range table.Rules {
			if e := r.Entry(); r.Send != nil {
				legs, bytes = append(legs, r.Send.Hops.Size()), append(bytes, len(e.Key)+len(e.Value))
			} else {
				bytes = append(bytes, len(e.Key)+len(e.Value))
			}
		}
		for _, b := range table.Backups {
			backups = append(backups, b.Hops.Size())
		}
		perSwitch = append(perSwitch, len(decided))
	}
	states, f, began := map[fabric.State]int{}, fabric.New(s.View), cputime.Used()
	for i := range s.plan.Services() {
		states[f.Status(&s.plan.Services()[i]).State]++
	}
	s.b.Logf("%d rules, %d legs and %d backups; at the median, p99 and most a rule has %v bytes, a leg the size %v, a backup %v, and a switch %v entries",
		len(bytes), len(legs), len(backups), quantiles(bytes), quantiles(legs), quantiles(backups), quantiles(perSwitch))
	s.b.Logf("  %d services are down, %d carry and %d are protected, as one core finds in %v", states[fabric.Stopped], states[fabric.Carrying], states[fabric.Protected], cputime.Used()-began)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// restart replaces the deriver, and times the new one's first round.
func (s *storm) restart() time.Duration {
	s.deriver = new(paths.Deriver)
	before := liveHeap()
	s.round()
	took := s.ticks[len(s.ticks)-1].took
	s.ticks[len(s.ticks)-1].took = 0
	s.b.Logf("a new deriver's first round takes %v, and it holds %d MiB", took, (liveHeap()-before)>>20)
	return took
}

// replan times the rounds that follow a new link, and a new policy.
func (s *storm) replan() {
	from, to := s.plan.Switch(0).Region, s.plan.Switch(ident.Switch(len(s.S)-1)).Region
	for _, edit := range []*pb.PlanEdit{
		{Wire: []*pb.PlanLink{{APort: "~new", B: 1, BPort: "~new", Floor: 10}}},
		{Policies: []*pb.PlanPolicy{{FromRegion: from, ToRegion: to, ViaRole: "firewall;core"}}},
	} {
		s.commit([]*evidence.Entry{s.Change(edit)})
		s.routers.Prepare(s.View)
		s.round()
		s.b.Logf("the round after %v takes %v", edit, s.ticks[len(s.ticks)-1].took)
	}
}

func constrain(n *netfile.Network) {
	cores := slices.DeleteFunc(slices.Clone(n.Switches), func(sw netfile.Switch) bool { return sw.Role != netfile.Core })
	for i := range *numAvoiding {
		n.Services[i].AvoidSwitches = netfile.List(cores[i*7%len(cores)].Name)
	}
	for i := range *numPairs {
		a, b := &n.Services[*numAvoiding+2*i], &n.Services[*numAvoiding+2*i+1]
		b.From, b.To, a.DiverseFrom, b.DiverseFrom = a.From, a.To, b.Name, a.Name
	}
}

// BenchmarkRenewal lays a preset's services, and removes a reader's key. Run it with -benchtime 1x -v.
func BenchmarkRenewal(b *testing.B) {
	network := must(gen.Generate(*preset, *stormSeed, gen.Overrides{Services: numServices, Seconds: new(1), Bandwidth: *sold})).Network
	constrain(network)
	for b.Loop() {
		s := newStorm(b, network, plan.DefaultRate)
		s.every = *everyTicks
		s.rest("laying", 2*time.Minute)
		key := keys.FromSeed[keys.Reader]([32]byte{1}).Public().Bytes()
		for _, access := range []*pb.PlanAccess{{Key: key, Role: plan.Reader, Name: "visitor"}, {Key: key}} {
			s.commit([]*evidence.Entry{s.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{access}})})
		}
		s.rest("renewing", 10*time.Minute)
		stale := 0
		for _, decided := range s.tables {
			stale += len(slices.DeleteFunc(decided.Table().Rules, func(r segment.Rule) bool { return r.Arrival == nil || r.Chain.Renewals() > 0 }))
		}
		b.ReportMetric(float64(stale), "old-tags")
	}
}

// BenchmarkStorm lays a preset's services, plays its storm, and lets it settle. Run it with -benchtime 1x -v. A profile has the tag "phase".
func BenchmarkStorm(b *testing.B) {
	made := must(gen.Generate(*preset, *stormSeed, gen.Overrides{Services: numServices, Seconds: stormSeconds, Bandwidth: *sold}))
	network, events := made.Network, made.Events
	constrain(network)
	for b.Loop() {
		s := newStorm(b, network, gen.Presets[slices.IndexFunc(gen.Presets, func(p gen.Preset) bool { return p.Name == *preset })].Rate)
		phase := func(name string) {
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", name)))
		}
		phase("laying")
		s.every = *everyTicks
		s.rest("laying", 2*time.Minute)
		phase("restart")
		b.ReportMetric(s.restart().Seconds(), "s/cold-start")
		phase("storm")
		from, window := len(s.ticks), len(s.ticks)
		for left, now := events, paths.Tick; len(left) > 0; now += paths.Tick {
			for ; len(left) > 0 && left[0].At < now; left = left[1:] {
				s.play(left[0])
			}
			s.tick()
			if s.watch(); now%(5*time.Second) == 0 {
				s.account("  up to "+now.String(), window)
				window = len(s.ticks)
			}
		}
		sum, rounds := s.account("the storm", from)
		b.Logf("one service in %d had %d outages, of %v ticks at the median, p99 and worst; %d are still out", sampleEvery, len(s.outages), quantiles(s.outages), len(s.down))
		b.ReportMetric(float64(sum.ruleReports)/float64(sum.ownReports), "reports/report")
		b.ReportMetric(rounds[2].Seconds()*1000, "ms/worst-round")
		phase("afterwards")
		s.rest("afterwards", time.Duration(min(45, 2**stormSeconds))*time.Second)
		for i := 0; *sold && i < 8; i++ { // Overbooking has its time.
			from := len(s.ticks)
			for range 10 * time.Second / paths.Tick {
				s.tick()
			}
			s.account(fmt.Sprintf("  with %d links overbooked by services that carry, another", must(census.New().Count(b.Context(), s.View)).Overbooked), from)
		}
		s.census()
		s.replan()
	}
}
