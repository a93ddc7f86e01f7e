package view

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// A report is applied in three steps. It is judged in its turn, from the progress table alone, and
// joins a write set. The write set is written to the tree switch by switch, on several cores if it is
// long: what becomes of a switch's records depends on no other switch's. Then the links that changed
// are settled, in the reports' order.

const (
	// maxWriteSet bounds the tasks and statements that wait to be written.
	maxWriteSet = 8192
	// workPerWorker is the least work that repays waking another core.
	workPerWorker = 48 * evidence.ReportWork
)

func (ed *Editor) applyReport(e *evidence.Entry, time int64) error {
	r := e.Report
	at := ed.progress.at(r.Switch)
	if err := ed.screenReport(r, at); err != nil {
		return err
	}
	if !r.Follows(at.Position) {
		return ed.reportError(r, fmt.Errorf("%w, which is at report %d of boot %d", ErrGap, at.Seq, at.Boot))
	}
	// Screening has made sure that only a boot changes the generation.
	ed.setProgress(r.Switch, progress{r.Position, r.Generation, at.absent, at.contested, at.surveyed || r.Surveyed, at.inherited && !r.Surveyed, time})
	ed.hear(r, time)
	ed.acknowledge(r, time)
	if b := ed.writeSet; b != nil && len(b.tasks)+len(b.statements) >= maxWriteSet {
		ed.flush()
	}
	if ed.writeSet == nil {
		ed.writeSet = takeWriteSet()
	}
	b, links := ed.writeSet, r.Links
	b.addTask(r.Switch, task{entry: e, time: time, statement: len(b.statements)})
	b.work += e.Work()
	for _, s := range r.Statements {
		if s.Port == "" {
			ed.queueLinkUp(r, &links[0], time)
			links = links[1:]
			continue
		}
		counter := fact.Counter{Generation: r.Generation, Boot: r.Boot, N: s.N}
		down := fact.Port{End: fact.End{Switch: r.Switch, Name: s.Port, Counter: counter}, Time: time}
		b.statements = append(b.statements, statement{port: down})
	}
	ed.last = e
	return nil
}

// queueLinkUp offers the statement to each end. Each end is judged alone, so the
// result does not depend on how the two switches' reports interleave.
func (ed *Editor) queueLinkUp(r *evidence.Report, l *evidence.Link, time int64) {
	b, own, peer := ed.writeSet, endOf(&l.Own), endOf(&l.Peer)
	if own.Generation != r.Generation || own.Boot != r.Boot || !ed.isCurrent(peer) {
		b.statements = append(b.statements, statement{void: true})
		return
	}
	cost, planCost := l.Cost, l.Cost == evidence.PlanCost
	if planCost {
		cost = ed.planCost(own, peer)
	}
	b.addTask(peer.Switch, task{statement: len(b.statements) + 1})
	b.statements = append(b.statements,
		statement{port: fact.Port{End: own, Cost: cost, PlanCost: planCost, Peer: peer, Time: time}, paired: true},
		statement{port: fact.Port{End: peer, Cost: cost, PlanCost: planCost, Peer: own, Time: time}})
}

func endOf(e *evidence.End) fact.End {
	return fact.End{Switch: ident.Switch(e.Switch), Name: e.Port, Counter: fact.Counter{Generation: e.Generation, Boot: e.Boot, N: e.N}}
}

// isCurrent reports whether a countersigner named its current key and boot.
func (ed *Editor) isCurrent(end fact.End) bool {
	enrolled, at := ed.plan.Switch(end.Switch), ed.progress.at(end.Switch)
	return !enrolled.Revoked && end.Generation == enrolled.Generation && end.Generation == at.Generation && end.Boot == at.Boot
}

// flush brings the tree, the costs and the quarantine up to date with the reports applied so far.
func (ed *Editor) flush() {
	b := ed.writeSet
	if b == nil {
		return
	}
	ed.writeSet, b.plan, b.rules, b.last, b.wantsWires = nil, ed.plan, ed.rules, ed.last, ed.keepsLinks()
	b.sort()
	ed.batch.EditGroups(b, b.workers())
	ed.changed()
	for i := range b.groups {
		ed.noteIngresses(b.groups[i].sw, b.groups[i].ingresses)
	}
	if ed.keepsLinks() {
		ed.settleAll(b.statements)
	}
	if ed.last != nil {
		ed.superseded = b.superseded(ed.superseded[:0])
	}
	b.release()
}

func (ed *Editor) settleAll(statements []statement) {
	const together = 64
	for i, warmed := 0, 0; i < len(statements); i += statements[i].span() {
		if i >= warmed {
			warmed = min(i+together, len(statements))
			ed.warmLinks(statements[i:warmed])
		}
		ed.settle(statements[i:][:statements[i].span()])
	}
}

// settle ends the links that an observation's statements replaced, and records the one that they make.
func (ed *Editor) settle(statements []statement) {
	for i := range statements {
		if s := &statements[i]; s.stored {
			ed.part(&s.old, s.wire)
			ed.moveHoldDown(&s.old, &s.port)
		}
	}
	if len(statements) == 2 && anyStored(statements) {
		ed.join(statements[0].standing(), statements[1].standing(), statements[0].wire)
	}
}

func anyStored(statements []statement) bool {
	return statements[0].stored || statements[len(statements)-1].stored
}
