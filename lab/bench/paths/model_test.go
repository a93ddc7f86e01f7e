package paths

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// delays stand for the cluster.
type delays struct {
	// commit runs from a report to its version, and deliver from a round's version to its switches.
	commit, deliver time.Duration
	// stride is the ticks between the rounds that are decided.
	stride int
}

// tally is what some time has cost.
type tally struct {
	decisions, steps, reports, changes int
	rounds                             []time.Duration
	// kinds counts the changes of each kind, and the reports that begin with one.
	kinds map[string][2]int
}

type device struct {
	*viewtest.Switch
	place int
	// flows is nil until the agent has booted.
	flows *entries.Table
	lives int
	// last is the newest change that it was sent.
	last   string
	lastAt time.Duration
}

type model struct {
	*viewtest.Net
	delays
	tally
	tb      testing.TB
	load    *workload.Workload
	truth   *workload.State
	deriver paths.Deriver
	routers routers.Cache
	// byID and byPlace go by the plan's numbers and by the workload's.
	byID, byPlace []*device

	founded int64
	now     time.Duration
	// due has what happens in each millisecond, and block the entries of the next version.
	due    map[time.Duration][]func()
	block  []*evidence.Entry
	record []delivery.Report
}

func newModel(tb testing.TB, load *workload.Workload, rate int, d delays) *model {
	cluster, err := bootstrap.New(load.Network, bootstrap.Options{Seed: 1, Rate: rate})
	if err != nil {
		tb.Fatal(err)
	}
	m := &model{Net: viewtest.Of(tb, cluster), delays: d, tb: tb, load: load, truth: workload.NewState(load.Network), due: map[time.Duration][]func(){}}
	m.Commit()
	m.founded, m.Unsigned, m.byID = m.View.Time(), true, make([]*device, len(m.S))
	m.block = append(m.Boots(), m.Ups()...)
	for place, sw := range load.Network.Switches {
		id, _ := m.Plan.Named(sw.Name)
		m.byID[id] = &device{Switch: m.S[id], place: place}
		m.byPlace = append(m.byPlace, m.byID[id])
		m.survey(m.byID[id])
	}
	m.commitBlock()
	m.routers.At(m.View).Prepare()
	return m
}

func (m *model) after(d time.Duration, do func()) {
	at := (m.now + d).Truncate(time.Millisecond) + time.Millisecond
	m.due[at] = append(m.due[at], do)
}

// round lets time pass up to the next round, and decides that.
func (m *model) round() {
	for range time.Duration(m.stride) * paths.Tick / time.Millisecond {
		m.now += time.Millisecond
		for _, do := range m.due[m.now] {
			do()
		}
		delete(m.due, m.now)
		const heartbeatEvery = int(time.Minute / time.Millisecond)
		for i := int(m.now/time.Millisecond) % heartbeatEvery; i < len(m.byID); i += heartbeatEvery {
			if d := m.byID[i]; d.flows != nil {
				m.submit(d.Report(viewtest.Heartbeat()))
			}
		}
	}
	m.commitBlock()
	r, _ := paths.RoundAt(m.View, m.View.Time()-paths.Tick.Microseconds())
	began := time.Now()
	set := decision.NewSet(m.deriver.Derive(r, m.routers.At(m.View)))
	m.rounds = append(m.rounds, time.Since(began))
	m.after(m.deliver, func() {
		for sw, change := range set.Changes() {
			m.install(m.byID[sw], change)
		}
	})
}

func (m *model) commitBlock() {
	ed, at := m.View.Edit(), m.founded+m.now.Microseconds()
	for _, e := range m.block {
		if err := ed.Apply(e, at); err != nil {
			m.tb.Fatal(err)
		}
	}
	m.View, m.block = ed.Finish(m.View.Version()+1, at), nil
}

func (m *model) submit(more ...*evidence.Entry) {
	m.after(m.commit, func() { m.block = append(m.block, more...) })
}

func (m *model) tell(d *device, observations []*pb.Observation) {
	m.submit(d.Reports(observations)...)
	raw, _ := (&pb.Report{Observations: observations}).MarshalVT()
	m.record = append(m.record, delivery.Report{At: m.now, Switch: d.place, Observations: func() []*pb.Observation {
		var r pb.Report
		_ = r.UnmarshalVTUnsafe(raw)
		return r.Observations
	}})
}

// install does as the dispatcher and the agent do.
func (m *model) install(d *device, raw []byte) {
	var change pb.RuleChange
	if d.last == string(raw) && m.now-d.lastAt < 200*time.Millisecond || change.UnmarshalVT(raw) != nil {
		return
	}
	d.last, d.lastAt, m.decisions, m.steps = string(raw), m.now, m.decisions+1, m.steps+len(change.Set)+len(change.Remove)
	if d.flows == nil || change.Boot != d.At.Boot {
		return
	}
	set, remove := d.flows.Choose(&change)
	d.flows.Install(set, remove)
	var told []*pb.Observation
	for _, f := range set {
		told = append(told, viewtest.Set(f))
	}
	for _, f := range remove {
		told = append(told, viewtest.Delete(f))
	}
	m.changes += len(told)
	for i, o := range told {
		n := m.kinds[kindOf(o)]
		m.kinds[kindOf(o)] = [2]int{n[0] + 1, n[1] + 1 - min(i, 1)}
	}
	if len(told) > 0 {
		m.reports++
		m.tell(d, told)
	}
}

func kindOf(o *pb.Observation) string {
	sign, f := "+", o.GetFlowSet()
	if f == nil {
		sign, f = "-", o.GetFlowDelete()
	}
	e, _ := segment.EntryOf(f)
	return sign + kindNames[segment.KindOf(e.Key)]
}

var kindNames = [...]string{
	segment.KindNested: "nested", segment.KindMembers: "members", segment.KindBackup: "backup", segment.KindIngress: "ingress", segment.KindArrival: "arrival",
}

func (m *model) survey(d *device) {
	d.flows = new(entries.Table)
	m.tell(d, []*pb.Observation{viewtest.Clear(), viewtest.Surveyed(), viewtest.Set(entries.Forwards())})
}

// state has the live ends of a link report how it is.
func (m *model) state(link int) {
	l, ends := m.load.Network.Links[link], m.truth.Ends(link)
	a, b := m.byPlace[ends[0]], m.byPlace[ends[1]]
	if !m.truth.Up(link) {
		for d, port := range map[*device]string{a: l.APort, b: l.BPort} {
			if d.flows != nil {
				m.submit(d.Report(d.Down(port)))
			}
		}
	} else if a.flows != nil && b.flows != nil {
		up, _ := viewtest.Handshake(a.Switch, l.APort, b.Switch, l.BPort, m.truth.Cost(link))
		m.submit(a.Report(up))
	}
}

func (m *model) play(e workload.Event) {
	m.truth.Apply(e)
	if link, ok := m.truth.LinkAt(e.Switch, e.Port); ok {
		m.state(link)
		return
	}
	id, _ := m.Plan.Named(e.Switch)
	d := m.byID[id]
	d.flows = nil
	d.lives++
	life, stateAll := d.lives, func() {
		for _, link := range m.truth.LinksOf(d.place) {
			m.state(link)
		}
	}
	if e.Kind == workload.SwitchDown {
		stateAll()
		return
	}
	// An agent reads its record, commits its boot, and with the receipt reports its table and its links.
	m.after(m.deliver, func() {
		m.submit(d.Boot())
		m.record = append(m.record, delivery.Report{At: m.now, Switch: d.place, Boot: d.lives == life, Observations: func() []*pb.Observation { return nil }})
	})
	m.after(m.deliver+m.commit*5/4, func() {
		if d.lives == life {
			m.survey(d)
			stateAll()
		}
	})
}

// rest decides rounds until no rule has changed for a time. It returns how long it took until no service was down.
func (m *model) rest(quiet time.Duration) (carrying time.Duration) {
	for began, changed, changes := m.now, m.now, m.changes; m.now-changed < quiet && m.now-began < 3*time.Minute; {
		if m.round(); m.changes != changes {
			changed, changes = m.now, m.changes
		}
		if m.deriver.Summary().Broken > 0 {
			carrying = m.now - began
		}
	}
	return carrying
}

// storm plays the events, and returns when they began and how many updates they were.
func (m *model) storm() (zero time.Duration, updates int) {
	zero, counter := m.now, workload.NewState(m.load.Network)
	for _, e := range m.load.Events {
		if updates += counter.Apply(e); !e.Kind.IsFlow() {
			m.after(e.At, func() { m.play(e) })
		}
	}
	for m.now < zero+m.load.Events[len(m.load.Events)-1].At {
		m.round()
	}
	return zero, updates
}

func (m *model) judge(zero time.Duration) delivery.Record {
	record := slices.Clone(m.record)
	for i := range record {
		record[i].At -= zero
	}
	return delivery.Measure(m.load, record)
}
