package bridge

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/reconcile"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// worker takes what the agent and the bridge have said, and makes the bridge follow. One session at a time calls it.
type worker struct {
	Config
	book     *book
	ports    *ports
	probes   probes
	report   *report
	operator *operator
	due      chan struct{}
	file     *stateFile
	program  *program
	// neighbours has those that are in the file.
	neighbours map[string]string
	// unlaid has the keys of the entries that were last reported gone though they are decided, and conditions those that were reported.
	unlaid, conditions map[string]bool
	// waypointFails says that it has failed a rule, and has not been mended since.
	waypointFails bool
	// zones is for the database to keep, or nil.
	zones atomic.Pointer[layout.Zones]
	// hostOpen says that the switch's own Linux is not known to be kept off the adopted ports. shieldDue wakes what keeps it off.
	hostOpen  atomic.Bool
	shieldDue chan struct{}
	holder    holder
	// contested is when another program's flows were last undone.
	contested  time.Time
	complaints struct{ foreign, refused, uncompiled, narrow, held rate.Sometimes }
}

func newWorker(c Config, d driver, file *stateFile, tickets *pipeline.Tickets, due chan struct{}) *worker {
	w := &worker{Config: c, book: d.book, ports: d.ports, probes: d.probes, report: d.report, operator: d.operator, due: due, file: file, program: newProgram(*tickets)}
	w.complaints.foreign.Interval, w.complaints.refused.Interval, w.complaints.uncompiled.Interval = time.Second, time.Minute, time.Minute
	w.complaints.narrow.Interval, w.shieldDue = time.Minute, make(chan struct{}, 1)
	w.complaints.held.Interval, w.holder.due = time.Minute, d.operator.altered
	return w
}

// pass does all that is due, and reports whether it met another program's flows. A session's first reports every entry.
func (w *worker) pass(ctx context.Context, s *session, first bool) (contested bool, _ error) {
	filter := func(bridge string) filterState {
		return s.filters.state(ctx, &w.Config, bridge, func() {
			s.cache.Age()
			wake.Signal(w.due)
		})
	}
	here := site{ingress: filter(layout.IngressBridge), waypoint: filter(layout.WaypointBridge)}
	// The agent gives the adjacencies before the gates that go with them, so they are read after.
	here.sight = w.ports.look()
	news := w.book.take()
	if err := w.prepare(s, news, &here, first); err != nil {
		return false, err
	}
	w.program.counters.NoteScreen(here.ingress.resumes || w.program.sw.Kernel)
	here.linesShut = s.filters.serve(&w.Config, layout.IngressBridge, w.program.ingressNeeds)
	s.filters.serve(&w.Config, layout.WaypointBridge, w.program.waypointNeeds)
	result, err := s.reconciler.Pass()
	if err != nil {
		return false, err
	}
	if w.complain(result, first); len(result.Foreign) > 0 {
		w.contested = time.Now()
	}

	w.complainOfRoom(here.links)

	lacking := s.reconciler.Lacking()
	for part := range lacking {
		for _, name := range w.program.parts[part] {
			// A link is then reported shut, and a tenant's port dark for want of room.
			delete(here.links, name)
			here.present[name] = false
		}
	}
	if lacking[basePart] {
		here.links = nil
	}
	change := w.account(news, &here, lacking, first)
	stall := vswitchd.Stall(s.reconciler.Len()+w.operator.count(), s.cache.Took())
	// What is said of a filter holds for packets too only once the cache has followed its flows.
	refiltered := s.filtered != [2]filterState{here.ingress, here.waypoint}
	s.filtered = [2]filterState{here.ingress, here.waypoint}
	// The flows that lapse stand in for BFD, and only choose between ways that work. A flush for one would cause the next false alarm.
	stale := result.Written > result.Lapsing || len(result.Foreign) > 0 || here.cutInAlarm
	s.cache.After(first || refiltered || stale, func() {
		if first {
			w.report.dropAllBut(&change)
		}
		w.report.publish(change)
		w.ports.laid(here.links, stall)
		w.report.known.open()
	})
	if result.Written == 0 {
		return false, nil
	}
	return len(result.Foreign) > 0, s.monitor.Sync()
}

// prepare compiles, and does what must come before the flows.
func (w *worker) prepare(s *session, news update, here *site, first bool) error {
	p := w.program
	if t := &p.sw.Tickets; t.LastWaypoint == 0 {
		t.LastWaypoint, t.Resting = here.Zones.Last, here.Zones.Used
	}
	reissued, err := p.update(news, here.pipeline())
	if w.holder.set(&p.handed); here.Appliance {
		w.reserveZones(here.Zones.Last)
	}
	for err == nil && len(p.fresh) > 0 {
		if err = s.control.FlushZone(p.fresh[0]); err == nil {
			p.fresh = p.fresh[1:]
		}
	}
	if err != nil {
		// A zone that is not flushed must not pass for a known one in the next run. The next session writes all.
		return err
	}
	change := state{Update: news}
	if reissued {
		change.Tickets = &p.sw.Tickets
	}
	if whole := first || news.Adjacencies != nil || !maps.Equal(w.neighbours, here.neighbours); whole || reissued || !news.empty() {
		w.neighbours = here.neighbours
		w.file.write(change, whole, w.state)
	}
	return nil
}

// state returns all that a next run needs.
func (w *worker) state() state {
	s := w.program.state()
	s.Neighbours = w.neighbours
	return s
}

// reserveZones keeps the database's count of zones ahead of the tickets'. A run with no state goes on from there, past those that were in use, and so does not give
// one tenant the VLAN that another has just had. The count moves in strides, since each write has ovs-vswitchd read its settings anew.
func (w *worker) reserveZones(kept uint16) {
	const stride = 16
	// Zones from before the appliance came are its VLANs too.
	given := w.program.sw.Tickets.LastWaypoint
	last, was := (given/stride+2)*stride, w.zones.Load()
	if (len(w.program.fresh) > 0 || given != kept) && (was == nil || was.Last != last) {
		w.zones.Store(&layout.Zones{Last: last, Used: w.program.sw.Tickets.Used()})
		wake.Signal(w.ports.databaseDue)
	}
}

// account returns what a pass changes in the report. A rule with no flows is still reported if a condition says why it drops.
func (w *worker) account(news update, here *site, lacking map[string]bool, whole bool) update {
	p, change := w.program, newUpdate()
	faulty := func(n need) bool {
		kind := here.fault(n, &p.sw).Kind
		return kind != 0 && kind != segment.PortDark
	}
	unlaid := maps.Clone(lacking)
	maps.DeleteFunc(unlaid, func(part string, _ bool) bool { _, is := p.parts[part]; return is })
	for key, cause := range p.refused {
		if r, _ := p.entries[key].item.(segment.Rule); !slices.ContainsFunc(needsOf(&r), faulty) {
			unlaid[key] = true
			w.complaints.uncompiled.Do(func() { w.Log.Error("a rule cannot be carried out", "service", r.Service, "error", cause) })
		}
	}
	w.book.setUnlaid(time.Now(), unlaid)

	tell := func(keys iter.Seq[string]) {
		for key := range keys {
			if e, has := p.entries[key]; has && !unlaid[key] {
				change.Set[key] = e.value
			} else {
				change.Removed[key] = true
			}
		}
	}
	tell(maps.Keys(news.Set))
	tell(maps.Keys(news.Removed))
	tell(differing(unlaid, w.unlaid))
	if whole {
		tell(maps.Keys(p.entries))
		w.conditions = nil
	}
	conditions := w.conditionsOf(here, lacking)
	for key := range differing(conditions, w.conditions) {
		if conditions[key] {
			change.Set[key] = ""
		} else {
			change.Removed[key] = true
		}
	}
	w.unlaid, w.conditions = unlaid, conditions
	return change
}

// conditionsOf returns their keys.
func (w *worker) conditionsOf(here *site, lacking map[string]bool) map[string]bool {
	all := w.holder.conditions()
	for part := range lacking {
		if _, isRule := w.program.entries[part].item.(segment.Rule); isRule || part == basePart {
			all = append(all, segment.Condition{Kind: segment.TableFull})
			break
		}
	}
	for part := range lacking {
		for _, name := range w.program.parts[part] {
			if w.program.needs[need{needsPort, name}] > 0 {
				all = append(all, segment.Condition{Kind: segment.TableFull, Port: name})
			}
		}
	}
	if time.Since(w.contested) < time.Minute {
		all = append(all, segment.Condition{Kind: segment.ForeignFlows})
	}
	if w.hostOpen.Load() {
		for name := range here.Ports {
			all = append(all, segment.Condition{Kind: segment.HostOpen, Port: name})
		}
	}
	if !lacking[basePart] && !w.ReportOnly {
		all = append(all, segment.Condition{Kind: segment.Forwards})
	}
	for n := range w.program.needs {
		all = append(all, here.fault(n, &w.program.sw))
	}
	// The controllers take a waypoint's rules away for its fault, and would bring them back if that went with them.
	waypoint := need{kind: needsWaypoint}
	fault := here.fault(waypoint, &w.program.sw)
	if w.waypointFails = fault.Kind != 0 && (w.waypointFails || w.program.needs[waypoint] > 0); w.waypointFails {
		all = append(all, fault)
	}
	keys := here.facts()
	for _, c := range all {
		if c.Kind != 0 {
			keys[c.Entry().Key] = true
		}
	}
	return keys
}

// differing yields the keys that only one of two sets has.
func differing(a, b map[string]bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, sets := range [][2]map[string]bool{{a, b}, {b, a}} {
			for key := range sets[0] {
				if !sets[1][key] && !yield(key) {
					return
				}
			}
		}
	}
}

// complainOfRoom passes over a port that is only about to get its MTU.
func (w *worker) complainOfRoom(links map[string]wire.Stance) {
	var narrow []string
	for name, l := range links {
		if l.NoRoom && l.Neighbour != "" {
			narrow = append(narrow, name)
		}
	}
	if slices.Sort(narrow); narrow != nil {
		w.complaints.narrow.Do(func() {
			w.Log.Error("links carry no service until their ports and circuits pass full-size frames", "ports", narrow, "least_mtu", pipeline.LinkMTU)
		})
	}
}

// complain names no flow's match or actions, which may hold a token.
func (w *worker) complain(r reconcile.Result, first bool) {
	if first {
		w.Log.Info("connected to the bridge", "bridge", layout.Bridge, "flows_written", r.Written)
	}
	if len(r.Foreign) > 0 {
		w.complaints.foreign.Do(func() {
			f := r.Foreign[0]
			w.Log.Warn("undid another program's flows in Cairn's bridge", "flows", len(r.Foreign), "table", f.Table, "priority", f.Priority, "cookie", f.Cookie)
		})
	}
	if r.Refusal != nil {
		w.complaints.refused.Do(func() { w.Log.Error("the bridge refuses flows, so some packets are dropped", "error", r.Refusal) })
	}
}
