package delivery_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// world has the product's view and deriver decide for simulated switches, and keeps the record that a drill would.
type world struct {
	*viewtest.Net
	tb      testing.TB
	network *netfile.Network
	truth   *workload.State
	deriver paths.Deriver
	routers routers.Cache
	rng     *rand.Rand
	// lateness is the chance that a switch leaves its decisions for a later round.
	lateness float64
	devices  []device
	// told has the cost of each link as last reported, or 0.
	told []uint32

	now     time.Duration
	events  events
	reports reports
}

type device struct {
	*viewtest.Switch
	decided segment.Decided
	inbox   []*pb.RuleChange
	booted  bool
}

// newWorld returns one that has settled, at time 0.
func newWorld(tb testing.TB, n *netfile.Network, seed uint64) *world {
	w := &world{Net: viewtest.New(tb, n), tb: tb, network: n, truth: workload.NewState(n), rng: rand.New(rand.NewPCG(seed, 1)), told: make([]uint32, len(n.Links))}
	w.Unsigned = true
	w.commit(time.Millisecond, w.Rules.Entry())
	for _, sw := range n.Switches {
		id, _ := w.Plan.Named(sw.Name)
		w.devices = append(w.devices, device{Switch: w.S[id]})
	}
	w.settle()
	for i := range w.reports {
		w.reports[i].At -= w.now + 1
	}
	w.now = 0
	return w
}

// play has an event happen a moment after the last round.
func (w *world) play(e workload.Event) {
	e.At = w.now + time.Microsecond
	w.truth.Apply(e)
	if w.events = append(w.events, e); e.Kind == workload.SwitchDown {
		sw := w.network.Index()[e.Switch]
		w.devices[sw] = device{Switch: w.devices[sw].Switch}
		for _, link := range w.truth.LinksOf(sw) {
			w.told[link] = min(w.told[link], 1) * (netfile.MaxCost + 1) // It needs a new handshake.
		}
	}
}

// step is one round, and reports whether any table changed in it or has yet to.
func (w *world) step(after time.Duration) (busy bool) {
	w.now += after
	var entries []*evidence.Entry
	for sw := range w.devices {
		if w.truth.Alive(sw) {
			said := w.tend(sw)
			entries, busy = append(entries, said...), busy || len(said)+len(w.devices[sw].inbox) > 0
			if d := w.devices[sw]; w.View.Time()-w.View.LastReport(d.ID) > 10e6 {
				entries = append(entries, d.Report())
			}
		}
	}
	for link, l := range w.network.Links {
		ends := w.truth.Ends(link)
		switch a, b := w.devices[ends[0]], w.devices[ends[1]]; {
		case w.truth.Up(link) && w.told[link] != w.truth.Cost(link):
			up, _ := viewtest.Handshake(a.Switch, l.APort, b.Switch, l.BPort, w.truth.Cost(link))
			entries, w.told[link] = append(entries, a.Report(up)), w.truth.Cost(link)
		case w.truth.Up(link) || w.told[link] == 0:
		case a.booted:
			entries, w.told[link] = append(entries, a.Report(a.Down(l.APort))), 0
		case b.booted:
			entries, w.told[link] = append(entries, b.Report(b.Down(l.BPort))), 0
		}
	}
	before := w.View.Time()
	w.commit(after, entries...)
	if round, is := paths.RoundAt(w.View, before); is {
		changes := w.deriver.Derive(round, w.routers.At(w.View))
		for sw := range w.devices {
			if d := &w.devices[sw]; changes[d.ID] != nil && d.booted {
				d.inbox = append(d.inbox, changes[d.ID])
			}
		}
	}
	return busy
}

func (w *world) commit(after time.Duration, entries ...*evidence.Entry) {
	edit, at := w.View.Edit(), w.View.Time()+after.Microseconds()
	for _, e := range entries {
		if err := edit.Apply(e, at); err != nil {
			w.tb.Fatal(err)
		}
	}
	w.View = edit.Finish(w.View.Version()+1, at)
}

// tend has a switch boot or take its decisions, and returns its reports.
func (w *world) tend(sw int) (entries []*evidence.Entry) {
	d := &w.devices[sw]
	var news []*pb.Observation
	if !d.booted {
		d.booted, d.decided = true, segment.Decided{}
		entries, news = append(entries, d.Boot()), []*pb.Observation{viewtest.Clear(), viewtest.Surveyed(), viewtest.Set(forwards.Entry().Flow())}
		w.reports = append(w.reports, delivery.Report{At: w.now, Switch: sw, Boot: true, Observations: func() []*pb.Observation { return nil }})
	}
	for ; len(d.inbox) > 0 && w.rng.Float64() >= w.lateness; d.inbox = d.inbox[1:] {
		for _, s := range must.Get(d.decided.Apply(d.inbox[0])) {
			if s.Remove {
				news = append(news, viewtest.Delete(s.Flow()))
			} else {
				news = append(news, viewtest.Set(s.Flow()))
			}
		}
	}
	if len(news) == 0 {
		return nil
	}
	w.reports = append(w.reports, delivery.Report{At: w.now, Switch: sw, Observations: func() []*pb.Observation { return news }})
	return append(entries, d.Reports(news)...)
}

// settle goes on until nothing has changed for a turn of the slowest paced work.
func (w *world) settle() {
	for quiet, left := 0, 2000; quiet < 42; quiet, left = quiet+1, left-1 {
		if left == 0 {
			w.tb.Fatal("the deriver does not settle")
		}
		if w.step(8 * paths.Tick) {
			quiet = 0
		}
	}
}

func (w *world) measure() delivery.Record {
	return delivery.Measure(&workload.Workload{Network: w.network, Events: w.events}, slices.Clone(w.reports))
}

// certified returns each service's path as the product follows it through the view. That may not know yet that a first switch is dead.
func (w *world) certified() map[string]string {
	f, all, index := fabric.New(w.View), map[string]string{}, w.network.Index()
	for _, s := range w.Plan.Services() {
		var names []string
		if status := f.Status(&s); status.State != fabric.Stopped && w.truth.Alive(index[w.Plan.Switch(s.From).Name]) {
			for _, sw := range status.Path {
				names = append(names, w.Plan.Switch(sw).Name)
			}
		}
		all[s.Name] = strings.Join(names, " ")
	}
	return all
}
