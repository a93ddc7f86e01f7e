package view

import (
	"cmp"
	"iter"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A report follows some forty pointers into memory that no cache holds, and waiting for each in turn
// would be most of its cost. So each step of applying first fetches what many reports will need, one
// level of pointers at a time. Nothing here changes a result.

const (
	// hintedTasks and hintedFlows bound the hints for one switch and one report. Further keys
	// mostly lie near those.
	hintedTasks, hintedFlows = 32, 4
	// hintedBytes holds the whole of a report of one update.
	hintedBytes = 128
)

// Expect makes the Apply of these entries faster, if it comes soon. It ranges over them several times.
func (ed *Editor) Expect(entries iter.Seq[*evidence.Entry]) {
	for e := range entries {
		e.Prefetch()
	}
	for e := range entries {
		if r := e.Report; r != nil {
			prefetch.First(r.Links)
			ed.warmSwitch(r.Switch)
		}
	}
	for e := range entries {
		if r := e.Report; r != nil {
			if ed.warmEnrolment(r.Switch); len(r.Links) > 0 {
				ed.warmSwitch(ident.Switch(r.Links[0].Peer.Switch))
			}
		}
	}
	for e := range entries {
		if r := e.Report; r != nil && len(r.Links) > 0 {
			ed.warmEnrolment(ident.Switch(r.Links[0].Peer.Switch))
		}
	}
	if len(ed.plan.Grants()) > 0 {
		ed.tree.Warm(func(hints *merkle.Hints) { ed.hintWrites(hints, entries) })
	}
}

// hintWrites lists the scattered keys of the first operations.
func (s *state) hintWrites(hints *merkle.Hints, entries iter.Seq[*evidence.Entry]) {
	for e := range entries {
		for _, op := range e.Write.GetOperations() {
			g := s.plan.GrantNamed(e.Write.Application)
			if g == nil || !hints.Add(fact.ServiceKey(g.ID, op.Put.GetName()+op.Remove)) {
				return
			}
			from, _ := s.plan.Named(op.Put.GetFrom().GetSwitch())
			to, _ := s.plan.Named(op.Put.GetTo().GetSwitch())
			hints.Add(fact.TallyKey(g.ID, from))
			hints.Add(fact.TallyKey(g.ID, to))
			hints.Add(fact.ClaimKey(plan.ClaimsAt(from)))
		}
	}
}

func (s *state) warmSwitch(sw ident.Switch) {
	s.plan.PrefetchSwitch(sw)
	s.progress.Prefetch(uint32(sw))
}

// warmEnrolment follows warmSwitch.
func (s *state) warmEnrolment(sw ident.Switch) {
	prefetch.Value(s.plan.Switch(sw))
	s.progress.PrefetchChange(uint32(sw))
}

// warmKeys fetches the reports' signatures and their signers' keys.
func (v *View) warmKeys(entries []*evidence.Entry) {
	var fetching prefetch.List
	for _, e := range entries {
		prefetch.All(e.Signature)
	}
	for step := range plan.KeySteps {
		for _, e := range entries {
			if r := e.Report; r != nil {
				v.plan.PrefetchKey(r.Switch, r.Generation, step, &fetching)
				for i := range r.Links {
					peer := &r.Links[i].Peer
					v.plan.PrefetchKey(ident.Switch(peer.Switch), peer.Generation, step, &fetching)
				}
			}
		}
		fetching.Fetch()
	}
}

// WarmPositions makes Position faster for the switches of these entries, if it is asked soon.
func (v *View) WarmPositions(parsed []evidence.Parsed) {
	for _, fetch := range [...]func(uint32){v.progress.Prefetch, v.progress.PrefetchChange} {
		for _, p := range parsed {
			if p.Entry != nil && p.Entry.Report != nil {
				fetch(uint32(p.Entry.Report.Switch))
			}
		}
	}
}

// WarmStreams makes proofs of these switches' streams faster, if they come soon and on this goroutine.
// It heeds the first few hundred.
func (v *View) WarmStreams(switches iter.Seq[ident.Switch]) {
	v.tree.Warm(func(hints *merkle.Hints) {
		var key [keyRoom]byte
		for sw := range switches {
			if !hints.Add(fact.AppendStreamKey(key[:0], sw)) {
				return
			}
		}
	})
}

// eachHinted visits the first tasks of some groups.
func (b *writeSet) eachHinted(lo, hi int, visit func(group int, t *task)) {
	for i := lo; i < hi; i++ {
		order := b.groups[i].order
		for _, o := range order[:min(len(order), hintedTasks)] {
			visit(i, &b.tasks[uint32(o)])
		}
	}
}

// warmTasks fetches what some groups' tasks refer to.
func (b *writeSet) warmTasks(lo, hi int) {
	b.eachHinted(lo, hi, func(_ int, t *task) { prefetch.Value(t) })
	b.eachHinted(lo, hi, func(i int, t *task) {
		if b.plan.PrefetchSwitch(b.groups[i].sw); t.entry != nil {
			t.entry.Prefetch()
		}
		prefetch.First(b.statements[t.statement:])
	})
	b.eachHinted(lo, hi, func(_ int, t *task) {
		if t.entry != nil {
			prefetch.All(t.entry.Body[:min(len(t.entry.Body), hintedBytes)])
		} else {
			prefetch.Text(b.statements[t.statement].port.Name)
		}
	})
}

// warmPaths fetches the paths of the keys that a run's tasks will write.
func (b *writeSet) warmPaths(run *merkle.Run) {
	var key [keyRoom]byte
	streamed := -1
	b.eachHinted(run.Lo, run.Hi, func(g int, t *task) {
		sw := b.groups[g].sw
		if t.entry == nil || len(t.entry.Report.Statements) > 0 {
			run.Hint(g, fact.AppendPortKey(key[:0], sw, b.statements[t.statement].port.Name))
		}
		if t.entry == nil {
			return
		}
		if g != streamed {
			streamed = g
			run.Hint(g, fact.AppendStreamKey(key[:0], sw))
		}
		for i, o := range t.entry.Report.FlowChanges() {
			if !run.Hint(g, appendChangedKey(key[:0], sw, o)) || i+1 >= hintedFlows {
				break
			}
		}
	})
	run.Fetch()
}

// warmLinks fetches what settling some statements will read.
func (ed *Editor) warmLinks(statements []statement) {
	prefetch.All(statements)
	for i := range statements {
		s := &statements[i]
		if s.stored && s.wire.planned {
			ed.costs.Prefetch(s.wire.id)
		}
		if s.port.SaysUp() {
			prefetch.Value(ed.plan.Switch(s.port.Switch))
		}
		if s.paired && s.wire.planned {
			ed.plan.PrefetchLink(s.wire.id)
		}
	}
}

// appendChangedKey appends the key of the flow that an observation sets or deletes, or else the prefix of all.
func appendChangedKey(dst []byte, sw ident.Switch, o *pb.Observation) []byte {
	if f := cmp.Or(o.GetFlowSet(), o.GetFlowDelete()); f != nil {
		return fact.AppendFlowKey(dst, sw, f)
	}
	return fact.AppendFlowPrefix(dst, sw)
}
