package replica

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// submit takes an entry from a switch or an operator, if the controller is fresh.
func (r *Replica) submit(e *evidence.Entry) {
	err := ErrStale
	if r.now.Before(r.status.FreshUntil) {
		err = r.pool.Submit(r.awake, e)
	}
	if errors.Is(err, intake.ErrFull) {
		err = ErrBusy
	}
	// A switch that sends a report again is owed its receipt, not a refusal.
	if err != nil && (e.Report == nil || !errors.Is(err, view.ErrReplayed)) {
		r.out.Refusals = append(r.out.Refusals, Refusal{e, err})
	}
}

// onBatch takes a peer's entries, fresh or not. The batch's signature matters only as proof of a lie.
func (r *Replica) onBatch(from ident.Member, p *peer, b *pb.Batch) error {
	if ident.Member(b.GetMember()) != from || len(b.Entries) > evidence.MaxBlockEntries {
		return fmt.Errorf("a batch comes from its signer and holds at most %d entries", evidence.MaxBlockEntries)
	}
	if r.behind() {
		return nil
	}
	for i := range b.Entries {
		if p.entries--; p.entries < 0 || p.copies < 0 || r.shuns(p) {
			break
		}
		offer, held := intake.Offer{From: from, Batch: b, Index: i}, r.pool.Len()
		err := r.pool.Receive(r.awake, offer)
		if err != nil && !errors.Is(err, intake.ErrFull) {
			p.entries -= refusedEntryCost
			r.chargeBatch(offer, err, false)
		}
		if r.pool.Len() <= held {
			r.countCopy(p, offer, err != nil)
		}
	}
	return nil
}

// verify starts the signature checks that are due.
func (r *Replica) verify() {
	// A leader verifies once for each block. A home forwards twice, as it cannot tell when that is.
	gather := r.interval()
	if r.core.Leader() != r.self.ID {
		gather /= 2
	}
	jobs, wait := r.pool.Jobs(r.awake, gather)
	for _, j := range jobs {
		priority := Normal
		if j.Urgent {
			priority = Urgent
		}
		r.start(priority, func() finished {
			j.Run()
			return func(r *Replica) { r.pool.Done(r.awake, j) }
		})
	}
	if wait > 0 {
		r.wakeAt(r.now.Add(wait))
	}
}

// settleRejections tells the senders of invalid entries, or holds it against them.
func (r *Replica) settleRejections() {
	for _, rejection := range r.pool.Rejections() {
		if rejection.Home {
			r.out.Refusals = append(r.out.Refusals, Refusal{rejection.Entry, rejection.Err})
		}
		if rejection.Offer.Batch != nil && rejection.Lie && !r.overtaken(rejection) {
			r.chargeBatch(rejection.Offer, rejection.Err, true)
		}
	}
	r.retryCharges()
}

// overtaken reports whether a peer's plan change was checked under an earlier plan, to which it may apply.
func (r *Replica) overtaken(rejection intake.Rejection) bool {
	named := r.charges.named(rejection.Offer)
	return rejection.Entry.Kind == evidence.KindChange && named != nil && named.Plan().Hash() != r.head.View.Plan().Hash()
}

// forward sends the leader what this controller's switches have reported.
func (r *Replica) forward() { r.sendEntries(r.toLeader(), r.pool.Forwards(), false) }

// toLeader returns the leader as a list of receivers, which is empty if there is none but this controller.
func (r *Replica) toLeader() []ident.Member {
	if leader := r.core.Leader(); leader != 0 && leader != r.self.ID {
		return []ident.Member{leader}
	}
	return nil
}

// sendEntries signs and sends batches. The pool has screened every item against the head, which they name.
func (r *Replica) sendEntries(to []ident.Member, items []*intake.Item, overdue bool) {
	for len(items) > 0 && len(to) > 0 {
		n, size := 0, 0
		for ; n < min(len(items), evidence.MaxBlockEntries) && size < evidence.MaxBlockSize; n++ {
			size += len(items[n].Raw)
		}
		root, standing := r.head.View.Root(), r.head.View.Standing(r.self.ID)
		b := &pb.Batch{
			Version: r.head.View.Version(), Root: root[:], Overdue: overdue,
			Stamp: &pb.Stamp{Incarnation: standing.Incarnation, Pardon: standing.Pardon},
		}
		var ids []ident.Hash
		b.Entries, ids = encoded(items[:n])
		r.send(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Batch{Batch: r.self.SignBatch(b, ids)}})
		items = items[n:]
	}
}

func encoded(items []*intake.Item) (entries [][]byte, ids []ident.Hash) {
	entries, ids = make([][]byte, len(items)), make([]ident.Hash, len(items))
	for i, it := range items {
		entries[i], ids[i] = it.Raw, it.ID
	}
	return entries, ids
}
