package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/home"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// submit takes an entry from a switch or an operator, or refuses it as stale if the controller is not open to it.
func (r *Replica) submit(e *evidence.Entry, open bool) {
	err := ErrStale
	if open {
		err = r.home.Submit(r.awake, e)
	}
	if e.Kind == evidence.KindChange {
		r.home.Defer(e, r.changeWait(e))
	}
	// A switch that sends a report again is owed its receipt, not a refusal.
	if err != nil && (e.Report == nil || !errors.Is(err, view.ErrReplayed)) {
		r.refuse(e, err)
	}
}

// changeWait returns how long a plan change stays out of the lane once it has been verified. Operators send it to all homes,
// and a copy in every lane would hold up all reports. So the leader's successor goes first, and then each of the next f, one
// of which is honest. A turn is the promise for the largest change, and nothing for a small one. The first waits a turn too,
// as all reports would wait for a change that the slower voters are still verifying.
func (r *Replica) changeWait(e *evidence.Entry) time.Duration {
	roster, turns := r.roster(), uint64(1)
	for turns <= uint64(roster.F()) && roster.Leader(r.core.Term()+turns) != r.self.ID { //nolint:gosec // F is not negative.
		turns++
	}
	turn := r.limits.Promise * time.Duration(len(e.Raw)) / evidence.MaxEntrySize
	return time.Duration(turns) * turn.Truncate(r.limits.Heartbeat) //nolint:gosec // It is at most f+1.
}

func (r *Replica) refuse(e *evidence.Entry, err error) {
	if errors.Is(err, home.ErrFull) {
		err = ErrBusy
	}
	r.out.Refusals = append(r.out.Refusals, Refusal{e, err})
}

// fillLane sends what the home has verified, as far as the lane has room, and has more verified.
func (r *Replica) fillLane() {
	r.followTerm()
	r.order.passed = slices.DeleteFunc(r.order.passed, func(p lanes.Passed[*derive.Parcel]) bool {
		applied := p.Height <= r.core.Base().Header.Height
		if applied {
			r.home.Passed(p.Batch.Entries())
		}
		return applied
	})
	for !r.behind() && r.home.Len() > 0 {
		entries, length := r.home.Fill(r.lanes.Room(lanes.BlockLength))
		if entries == nil {
			break
		}
		p := derive.Own(r.signBatch(entries), entries)
		r.countLoad(p)
		ProbeOffered.Add(int64(len(entries)))
		r.lanes.Offer(r.awake, p.Batch, length, p)
	}
	for {
		job, again := r.home.Next(r.awake, r.lanes.Spacing())
		if job == nil {
			r.wakeWhen(again)
			break
		}
		r.start(Normal, func() finished {
			job.Run()
			return func(r *Replica) { r.home.Done(job) }
		})
	}
	for _, refusal := range r.home.Refusals() {
		r.refuse(refusal.Entry, refusal.Err)
	}
}

// signBatch names the head, under which the home has screened every entry.
func (r *Replica) signBatch(entries []*evidence.Entry) *pb.Batch {
	root := r.head.View.Root()
	b := &pb.Batch{Version: r.head.View.Version(), Root: root[:], Stamp: r.stamp(), Entries: make([][]byte, len(entries))}
	ids := make([]ident.Hash, len(entries))
	for i, e := range entries {
		b.Entries[i], ids[i] = e.Raw, e.ID
	}
	return r.self.SignBatch(b, ids)
}
