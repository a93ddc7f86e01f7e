package paths_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// world is a view, a deriver, and switches that are played by their tables.
type world struct {
	*viewtest.Net
	tb      testing.TB
	rng     *rand.Rand
	deriver paths.Deriver
	routers routers.Cache
	devices []*device
	// cut has the links whose fibre is, and dear what some cost above their floors.
	cut  map[wire]bool
	dear map[wire]uint32
	// unspoken, unless zero, is a link whose reports are held back.
	unspoken wire
	// numbers are the adjacencies under the plan numbered.
	numbers  []adjacency.Table
	numbered *plan.Plan
	// before is the time of the version before the newest.
	before int64
	// tamper, unless nil, changes each decision on its way.
	tamper func(*device, *pb.RuleChange) *pb.RuleChange
	// mix, unless nil, puts another release's decisions in the place of some. See testdata/mixed.sh.
	mix func(map[ident.Switch]*pb.RuleChange)
	// observe, unless nil, is shown each version.
	observe func(*view.View)
}

// wire is a planned link, whatever it costs.
type wire struct {
	a, b         ident.Switch
	aPort, bPort string
}

func wireOf(l plan.Link) wire { return wire{l.A, l.B, l.APort, l.BPort} }

type device struct {
	id ident.Switch
	// decided is what it has installed, and reported what the view shows.
	decided, reported segment.Decided
	table, shown      segment.Table
	faults            map[segment.Condition]bool
	// A deaf one takes no decision, and a mute one reports nothing. Both forward. A booting one has yet to report its boot.
	dead, deaf, mute, booting bool
	// room, unless 0, is how many rules its table holds.
	room    int
	waiting []segment.Rule
	// lacks is a last port that it does not have.
	lacks string
	guard decision.ReplayGuard
	inbox []*letter
	// applied is the version of the newest decision that it has taken, and heard that of the newest which was made from its very table.
	applied, heard uint64
}

// letter is a decision on its way.
type letter struct {
	version uint64
	change  *pb.RuleChange
	shown   segment.Decided
	// note is the test's own.
	note  any
	proof *pb.Decision
}

func newWorld(tb testing.TB, network *netfile.Network, seed uint64) *world {
	return worldOn(tb, viewtest.New(tb, network), seed)
}

func worldOn(tb testing.TB, net *viewtest.Net, seed uint64) *world {
	w := &world{Net: net, tb: tb, rng: rand.New(rand.NewPCG(seed, 1)), cut: map[wire]bool{}, dear: map[wire]uint32{}}
	w.Unsigned = true
	w.commit(time.Millisecond, w.Rules.Entry())
	for i := range w.S {
		w.devices = append(w.devices, &device{id: ident.Switch(i), decided: segment.Decided{}, faults: map[segment.Condition]bool{}, booting: true})
	}
	w.report(time.Millisecond, 1)
	w.report(time.Millisecond, 1)
	return w
}

func (w *world) commit(after time.Duration, entries ...*evidence.Entry) {
	ed, at := w.View.Edit(), w.View.Time()+after.Microseconds()
	for _, e := range entries {
		if err := ed.Apply(e, at); err != nil {
			w.tb.Fatal(err)
		}
	}
	w.before, w.View = w.View.Time(), ed.Finish(w.View.Version()+1, at)
	if w.observe != nil {
		w.observe(w.View)
	}
}

// change commits an edit of the plan, and reports whether that took it.
func (w *world) change(edit *pb.PlanEdit) bool {
	change, err := w.Sign(w.View.Plan(), edit)
	if err == nil {
		w.commit(time.Millisecond, w.Entry(change.Entry()))
	}
	return err == nil
}

func (w *world) id(name string) ident.Switch {
	sw, known := w.View.Plan().Named(name)
	if !known {
		w.tb.Fatalf("there is no switch %s", name)
	}
	return sw
}

func (w *world) links() (links []plan.Link) {
	for id := range uint32(w.View.Plan().NumLinks()) {
		links = append(links, w.View.Plan().Link(id))
	}
	return links
}

func (w *world) live(l plan.Link) bool {
	return !w.cut[wireOf(l)] && !w.devices[l.A].dead && !w.devices[l.B].dead
}

// restart has an agent start again. With a power cut, its switch loses its table.
func (d *device) restart(powerCut bool) {
	if d.dead, d.booting, d.inbox, d.guard = false, true, nil, (decision.ReplayGuard{}); powerCut {
		d.decided, d.table = segment.Decided{}, segment.Table{}
		d.install()
	}
}

// install gives the table what is decided. In a full one, the rules that it has keep their places.
func (d *device) install() {
	had := d.table.Rules
	d.table, d.waiting = d.decided.Table(), nil
	if d.room > 0 && len(d.table.Rules) > d.room {
		isNew := func(r segment.Rule) int {
			return 1 + min(0, -1-slices.IndexFunc(had, func(o segment.Rule) bool { return o.Entry().Key == r.Entry().Key }))
		}
		slices.SortStableFunc(d.table.Rules, func(a, b segment.Rule) int { return isNew(a) - isNew(b) })
		d.table.Rules, d.waiting = d.table.Rules[:d.room], d.table.Rules[d.room:]
	}
	d.faults[segment.Condition{Kind: segment.TableFull}] = len(d.waiting) > 0
}

// entries returns all that a switch is to report.
func (d *device) entries() segment.Decided {
	all := maps.Clone(d.decided)
	for _, r := range d.waiting {
		delete(all, r.Entry().Key)
	}
	for _, r := range d.table.Rules {
		if r.Deliver != nil && d.lacks != "" && r.Deliver.Circuit.Port == d.lacks {
			all[segment.Condition{Kind: segment.PortMissing, Port: d.lacks}.Entry().Key] = ""
		}
	}
	for c, has := range d.faults {
		if has {
			all[c.Entry().Key] = ""
		}
	}
	all[segment.Condition{Kind: segment.Forwards}.Entry().Key] = ""
	return all
}

// report commits a block with some share of what the switches have to say, and reports whether the view then knows every failure and boot.
func (w *world) report(after time.Duration, share float64) (informed bool) {
	var entries []*evidence.Entry
	informed = true
	for id, l := range w.links() {
		is, a, b := w.View.Link(uint32(id)), w.devices[l.A], w.devices[l.B]
		cost := l.Floor + w.dear[wireOf(l)]
		if w.live(l) == fact.Joined(&is.A, &is.B) && (!w.live(l) || is.Cost() == cost) {
			continue
		}
		speaks := func(d *device) bool { return !d.dead && !d.mute && !d.booting }
		switch {
		case w.rng.Float64() >= share || wireOf(l) == w.unspoken:
			informed = informed && w.live(l) == fact.Joined(&is.A, &is.B)
		case w.live(l) && speaks(a) && speaks(b):
			up, _ := viewtest.Handshake(w.S[l.A], l.APort, w.S[l.B], l.BPort, cost)
			entries = append(entries, w.S[l.A].Report(up))
		case !w.live(l) && speaks(a):
			entries = append(entries, w.S[l.A].Report(w.S[l.A].Down(l.APort)))
		case !w.live(l) && speaks(b):
			entries = append(entries, w.S[l.B].Report(w.S[l.B].Down(l.BPort)))
		default:
			informed = false
		}
	}
	for _, d := range w.devices {
		if !d.dead && !d.mute && w.rng.Float64() < share {
			entries = append(entries, w.tell(d)...)
		}
		informed = informed && (d.dead || !d.booting)
	}
	w.commit(after, entries...)
	return informed
}

func (w *world) tell(d *device) (entries []*evidence.Entry) {
	s, all := w.S[d.id], d.entries()
	var news []*pb.Observation
	if d.booting {
		entries, news, d.reported = append(entries, s.Boot()), append(news, viewtest.Clear(), viewtest.Surveyed()), nil
	}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if value, has := d.reported[key]; !has || value != all[key] {
			news = append(news, viewtest.Set(segment.Entry{Key: key, Value: all[key]}.Flow()))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(d.reported)) {
		if _, has := all[key]; !has {
			news = append(news, viewtest.Delete(segment.Entry{Key: key}.Flow()))
		}
	}
	if len(news) == 0 && w.View.Time()-w.View.LastReport(d.id) > 10e6 {
		return []*evidence.Entry{s.Report()}
	}
	d.booting, d.reported, d.shown = false, all, d.table
	return append(entries, s.Reports(news)...)
}

// decide derives the newest version's round, if it is one, and posts the decisions.
func (w *world) decide(note any) (changes map[ident.Switch]*pb.RuleChange) {
	if r, is := paths.RoundAt(w.View, w.before); is {
		if changes = w.deriver.Derive(r, w.routers.At(w.View)); w.mix != nil {
			w.mix(changes)
		}
	}
	for sw, d := range w.devices {
		if change := changes[ident.Switch(sw)]; change != nil {
			if d.inbox = append(d.inbox, &letter{version: w.View.Version(), change: change, shown: d.reported, note: note}); *verbose {
				fmt.Printf("%d: decided for %d: %s\n", w.View.Version(), sw, show(change))
			}
		}
	}
	return changes
}

// differs says how a deriver that has just started differs from what was decided at the newest version, if it does.
func (w *world) differs(changes map[ident.Switch]*pb.RuleChange) string {
	r, is := paths.RoundAt(w.View, w.before)
	if !is {
		return ""
	}
	var fresh paths.Deriver
	again := fresh.Derive(r, w.routers.At(w.View))
	for sw := range ident.Switch(len(w.devices)) {
		if !proto.Equal(again[sw], changes[sw]) {
			return fmt.Sprintf("at switch %d a fresh deriver decides %s, and the running one %s", sw, show(again[sw]), show(changes[sw]))
		}
	}
	if fresh.Summary() != w.deriver.Summary() {
		return fmt.Sprintf("a fresh deriver counts %+v, and the running one %+v", fresh.Summary(), w.deriver.Summary())
	}
	return ""
}

func show(change *pb.RuleChange) (text string) {
	steps, _ := segment.Steps(change)
	for _, s := range steps {
		item, _ := s.Item()
		switch r, isRule := item.(segment.Rule); {
		case s.Remove:
			text += fmt.Sprintf("\n\tremove %x", s.Key)
		case isRule:
			text += fmt.Sprintf("\n\tset service %d, ingress %v, arrival %v, send %v, %+v, retired %d", r.Service, r.Ingress, r.Arrival, r.Send, r.Chain, r.Retired)
		default:
			text += fmt.Sprintf("\n\tset %T%+v", item, item)
		}
	}
	return text
}

// take has a switch take one decision, as an agent does, and reports whether that changed its table.
func (w *world) take(d *device, l *letter) bool {
	if d.dead || d.deaf || d.booting || l.version <= d.applied || l.change.Boot != w.S[d.id].At.Boot {
		return false
	}
	return w.apply(d, l)
}

func (w *world) apply(d *device, l *letter) bool {
	if d.applied = l.version; maps.Equal(l.shown, d.entries()) {
		d.heard = l.version
	}
	change := l.change
	if w.tamper != nil {
		change = w.tamper(d, change)
	}
	waited := d.waiting
	for _, r := range waited { // The controllers repeat what they still want.
		delete(d.decided, r.Entry().Key)
	}
	taken, err := d.decided.Apply(change)
	if err != nil {
		w.tb.Fatal(err)
	}
	if len(taken)+len(waited) > 0 {
		d.install()
	}
	return len(taken) > 0
}

// deliver has every switch take all its decisions, and reports whether any table changed.
func (w *world) deliver() (changed bool) {
	for _, d := range w.devices {
		for _, l := range d.inbox {
			changed = w.take(d, l) || changed
		}
		d.inbox = nil
	}
	return changed
}

// step is one round in which nothing is late.
func (w *world) step(after time.Duration) (changed bool) {
	w.report(after, 1)
	w.decide(nil)
	return w.deliver()
}

// longest is the most that a round can stand for.
const longest = 8 * paths.Tick

// settle goes on until nothing has changed for two turns of all paced work, and reports whether that comes.
func (w *world) settle() bool {
	for quiet, left := 0, 600; quiet < 17; quiet, left = quiet+1, left-1 {
		if left == 0 {
			return false
		}
		if w.step(longest) {
			quiet = 0
		}
	}
	return true
}

// shutsMore reports whether a table shuts a link that another does not. To any decision that does not know of it, that link has failed.
func shutsMore(table, other *segment.Table) bool {
	return slices.ContainsFunc(table.Members, func(m segment.Members) bool {
		return len(m.Ports) == 0 && !slices.ContainsFunc(other.Members, func(o segment.Members) bool { return o.Adjacency == m.Adjacency && len(o.Ports) == 0 })
	})
}
