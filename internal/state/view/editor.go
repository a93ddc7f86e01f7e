package view

import (
	"github.com/cairn-sdn/cairn/internal/mem/column"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Editor applies entries on top of a View, which stays as it is. Its reads show
// the entries applied so far. It is for one goroutine, and entries must not change before Finish.
type Editor struct {
	// The state's time stays that of the view until Finish, which settles the drains that expired.
	state
	batch *merkle.Batch
	// These three are nil in a replay that leaves the links to be derived afterwards.
	costs       *costs.Editor
	quarantine  *merkle.Batch
	holdDowns   *merkle.Batch
	progressing column.Editor[progress]
	writeSet    *writeSet
	// last is the entry just applied, if it is a report.
	saved      *verdict
	last       *evidence.Entry
	superseded []int
	key, value []byte // scratch
}

// Edit starts the next version.
func (v *View) Edit() *Editor { return v.edit(v.linked()) }

func (v *View) edit(l *links) *Editor {
	ed := &Editor{state: v.state, progressing: v.progress.edit(), batch: v.tree.Edit()}
	if l != nil {
		ed.costs, ed.quarantine, ed.holdDowns = l.costs.Edit(), l.quarantine.Edit(), l.holdDowns.Edit()
		ed.saved = l.saved
	}
	return ed
}

func (ed *Editor) keepsLinks() bool { return ed.costs != nil }

// Apply makes every check but those of Verify, and applies e as part of a block
// of that time. After an error nothing has changed, and the editor may go on.
func (ed *Editor) Apply(e *evidence.Entry, time int64) error {
	ed.last = nil
	switch e.Kind {
	case evidence.KindReport:
		return ed.applyReport(e, time)
	case evidence.KindWrite:
		return ed.applyWrite(e, time)
	}
	ed.flush()
	switch e.Kind {
	case evidence.KindRejoin:
		return ed.applyRejoin(e.Rejoin)
	case evidence.KindContest:
		return ed.applyContest(e.Contest)
	case evidence.KindRules:
		return ed.applyRules(e.Rules())
	case evidence.KindProof:
		return ed.applyProof(e, time)
	default:
		old := ed.plan
		err := ed.applyChange(e.Body)
		ed.followPlan(old, time)
		return err
	}
}

// followPlan brings the streams and the services up to date with the changes since an earlier plan.
func (ed *Editor) followPlan(old *plan.Plan, time int64) {
	ed.openStreams(old.NumSwitches())
	ed.fenceStreams(old.NumSwitches())
	ed.displace(old, time)
	ed.keepPlannedRights(old)
}

// Superseded lists the observations of the report just applied that were set
// aside, by index. The list is good until the next Apply.
// Asking after each report forgoes the gain of writing many at once.
func (ed *Editor) Superseded() []int {
	if ed.last == nil {
		return nil
	}
	ed.flush()
	return ed.superseded
}

// Stream is View.Stream.
func (ed *Editor) Stream(sw ident.Switch) fact.Stream {
	ed.flush()
	return ed.state.Stream(sw)
}

// Port is View.Port.
func (ed *Editor) Port(sw ident.Switch, name string) fact.Port {
	ed.flush()
	return ed.state.Port(sw, name)
}

// Finish hashes what changed, and returns the view after a block of that version
// and time. The root does not depend on how many blocks one editor took.
func (ed *Editor) Finish(version uint64, time int64) *View {
	ed.flush()
	ed.retime(time)
	ed.tree, ed.progress.Array = ed.batch.Commit(), ed.progressing.Finish()
	v := &View{state: ed.state, version: version}
	if ed.keepsLinks() {
		v.links.Store(&links{ed.costs.Table(), ed.quarantine.Commit(), ed.holdDowns.Commit(), ed.saved})
	}
	return v
}

// put stores the scratch key and value.
func (ed *Editor) put() {
	ed.batch.Put(ed.key, ed.value)
	ed.changed()
}

// changed lets reads see the latest edit.
func (ed *Editor) changed() { ed.tree = ed.batch.Uncommitted() }

func (ed *Editor) applyRejoin(r *pb.Rejoin) error {
	if err := ed.screenRejoin(r); err != nil {
		return err
	}
	c := ed.controller(ident.Member(r.Member))
	c.Incarnation, c.Rejoins = r.Incarnation, c.Rejoins+1
	ed.putController(ident.Member(r.Member), c)
	return nil
}

func (ed *Editor) applyProof(e *evidence.Entry, time int64) error {
	accused, err := ed.screenProof(e)
	if err != nil {
		return err
	}
	c, pardon := ed.controller(accused), ed.plan.Pardon(accused)
	c.Convictions, c.ConvictedUnder = c.Convictions+1, pardon
	conviction := fact.Conviction{Time: time, Pardon: pardon, Entry: e.Raw}
	ed.key, ed.value = fact.ConvictionKey(accused, c.Convictions), conviction.Append(ed.value[:0])
	ed.put()
	ed.putController(accused, c)
	return nil
}

func (ed *Editor) putController(m ident.Member, c fact.Controller) {
	ed.key, ed.value = fact.ControllerKey(m), c.Append(ed.value[:0])
	ed.put()
	ed.deriveStandings()
}
