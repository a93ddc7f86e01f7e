package rescue

import (
	"context"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// overtakenBy reports whether the old cluster has saved what a lossless order lacks. Some survivor then voted on, and can never promise.
// It says nothing of an order that accepts a loss, whose old cluster may be a quorum without them.
func (o *Order) overtakenBy(t *pb.Testimony) bool {
	l, _ := o.Lineage.Advance(0, t.GetChanges()) // What is sound of them counts.
	final, err := l.VerifyCommit(t.GetNewest())
	return err == nil && o.Lossless() && l.Roster().LastRecovery == o.Lineage.Roster().LastRecovery && final.Version() > o.Roster.Kept()
}

// SeekOvertaking asks the old controllers for proof that they have gone past the order, and adds any to it.
func (d Desk) SeekOvertaking(ctx context.Context, order *Order) {
	var found sync.Once
	ctx, stop := context.WithTimeout(ctx, lostPatience)
	defer stop()
	old := order.Lineage.Roster()
	d.each(ctx, membersOf(old, func(*cert.Member) bool { return true }), func(ctx context.Context, r Remote) error {
		shown, err := Witness(ctx, r.server, order.Lineage)
		if shown.Certificate == nil {
			return err
		}
		if t := (&pb.Testimony{Newest: shown.Certificate, Changes: shown.Lineage.Since(old.Epoch)}); order.overtakenBy(t) {
			found.Do(func() { order.Overtaking = t })
			stop()
		}
		return nil
	})
}
