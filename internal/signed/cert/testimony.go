package cert

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An order's signers may not have known all that the membership which it ends had done. Whoever does know can show it: a version
// that the order neither keeps nor gives up, or a change of members that it does not name. Either takes that membership's quorum, or
// the operators. It counts only against the newest epoch's own order, so the keys of a membership that is long gone have no veto.
// Against an earlier order it is a loss to be reported, and no more, unless it is a rival order that the present operators have signed.

// maxTestimony bounds the changes in a pb.Testimony.
const maxTestimony = 8

// Verdict is what a testimony proves against an order.
type Verdict struct {
	// Err wraps ErrVoid.
	Err error
	// Rival, unless it is nil, is a history that the order does not supersede.
	Rival *Lineage
	// Late, unless it is 0, says that all is well but for a version of this time, which is after the accepted loss.
	Late int64
	// Proof is the part of the testimony that was verified.
	Proof *pb.Testimony
}

// BeforeOrder returns the lineage as it was before the order that began the newest epoch, or nil if no order did.
func (l *Lineage) BeforeOrder() *Lineage {
	last := len(l.epochs) - 1
	if l.newest().terms() == nil {
		return nil
	}
	return &Lineage{l.epochs[:last:last]}
}

// Knows reports whether a roster, given its hash, is in the lineage or is superseded by one of its orders.
func (l *Lineage) Knows(roster []byte) bool {
	return slices.ContainsFunc(l.epochs, func(e epoch) bool {
		return bytes.Equal(e.roster.Hash[:], roster) ||
			slices.ContainsFunc(e.terms().GetFollows(), func(p *pb.Predecessor) bool { return bytes.Equal(p.Roster, roster) })
	})
}

// Unknown returns another party's changes from the first that the lineage lacks.
func (l *Lineage) Unknown(changes []*pb.EpochChange) []*pb.EpochChange {
	for len(changes) > 0 && slices.ContainsFunc(l.epochs, func(e epoch) bool { return bytes.Equal(e.roster.Raw, changes[0].GetRoster()) }) {
		changes = changes[1:]
	}
	return changes
}

// Ended returns the first roster of the lineage that a signed order ends, and the order's own. They are nil if there is none.
func (l *Lineage) Ended(order *pb.EpochChange) (ended, next *Roster) {
	if order.GetRecovery() == nil {
		return nil, nil
	}
	next, err := ParseRoster(l.Cluster(), order.Roster)
	if err != nil {
		return nil, nil
	}
	i := slices.IndexFunc(l.epochs, func(e epoch) bool { return next.Follows(e.roster) == nil })
	if i < 0 {
		return nil, nil
	}
	if _, err := (&Lineage{l.epochs[: i+1 : i+1]}).Follow(order); err != nil {
		return nil, nil
	}
	return l.epochs[i].roster, next
}

// Testify returns a party's newest certificate, and as many of its changes since an epoch as fit in so many bytes.
func (l *Lineage) Testify(since uint64, newest *pb.Certificate, size int) *pb.Testimony {
	changes := l.News(since, newest)
	t := &pb.Testimony{Newest: newest, Changes: changes[:min(len(changes), maxTestimony)]}
	for len(t.Changes) > 0 && t.SizeVT() > size {
		t.Changes = t.Changes[:len(t.Changes)-1]
	}
	return t
}

// Suspects reports whether a testimony is worth the cost of Judge. It checks no signature.
func (l *Lineage) Suspects(t *pb.Testimony) bool {
	if n := len(t.GetChanges()); n > 0 {
		return n <= maxTestimony && len(l.Unknown(t.Changes)) > 0
	}
	h, err := ParseHeader(t.GetNewest().GetHeader())
	return err == nil && l.BeforeOrder() != nil && !l.BeforeOrder().GivenUp(h) && l.Spares(h) != nil
}

// Misses reports whether a certificate claims a version that some order neither keeps nor gives up, and that no
// later order's signers can have reckoned with. It checks no signature.
func (l *Lineage) Misses(c *pb.Certificate) bool {
	h, err := ParseHeader(c.GetHeader())
	if err != nil || l.Spares(h) == nil {
		return false
	}
	last := l.Until(l.Roster().LastRecovery)
	return last.Suspects(&pb.Testimony{Newest: c}) || h.Time > last.Roster().Terms.GetDrafted()
}

// Outlived returns the time of a version that a testimony proves to be lost to one of the lineage's orders, and the part of it that
// was verified. That is nil if it proves no such thing. Retired keys can forge this, so nobody may halt for it.
func (l *Lineage) Outlived(t *pb.Testimony) (int64, *pb.Testimony) {
	if rival, changes := l.rival(t); rival != nil {
		return rival.newest().anchor.Time, &pb.Testimony{Changes: changes}
	}
	if l.Misses(t.GetNewest()) {
		if final, err := l.signerOf(t.Newest).VerifyCommit(t.Newest); err == nil {
			return final.Time, &pb.Testimony{Newest: Bare(t.Newest)}
		}
	}
	return 0, nil
}

// rival returns the history that a testimony proves to have parted from this one before its last recovery, and the changes since
// they parted. It is nil if there is none, or an order has superseded it.
func (l *Lineage) rival(t *pb.Testimony) (*Lineage, []*pb.EpochChange) {
	changes := l.Unknown(t.GetChanges())
	if len(changes) == 0 || len(changes) > maxTestimony {
		return nil, nil
	}
	next, err := ParseRoster(l.Cluster(), changes[0].GetRoster())
	if err != nil {
		return nil, nil
	}
	i := slices.IndexFunc(l.epochs, func(e epoch) bool { return next.Follows(e.roster) == nil })
	if i < 0 || l.epochs[i].roster.Epoch >= l.Roster().LastRecovery {
		return nil, nil
	}
	shared := l.epochs[i].roster.Epoch
	theirs, _ := l.Until(shared).Advance(0, changes) // What is sound of them counts.
	if l.Knows(theirs.Roster().Hash[:]) {
		return nil, nil
	}
	return theirs, theirs.Since(shared)
}

// Judge returns what a testimony proves against the lineage's orders, or nil.
func (l *Lineage) Judge(t *pb.Testimony) *Verdict {
	if !l.Suspects(t) {
		return nil
	}
	if l.BeforeOrder() != nil {
		if v := l.judgeOwnOrder(t); v != nil {
			return v
		}
	}
	rival, changes := l.rival(t)
	if rival == nil || !slices.ContainsFunc(rival.epochs, l.ownOperatorsBegan) {
		return nil
	}
	return &Verdict{Err: unheardOf(rival), Rival: rival, Proof: &pb.Testimony{Changes: changes}}
}

// ownOperatorsBegan reports whether an epoch is unknown, and the newest roster's operators have signed its order.
func (l *Lineage) ownOperatorsBegan(e epoch) bool {
	own, rec := l.Roster(), e.change.GetRecovery()
	if rec == nil || l.Knows(e.roster.Hash[:]) {
		return false
	}
	signatures := slices.DeleteFunc(slices.Clone(rec.Signatures), func(s *pb.OperatorSignature) bool { return own.operator(s.GetKey()) < 0 })
	return own.VerifyOperators(keys.Recovery, RecoveryDigest(e.roster.Hash, rec), signatures) == nil
}

func unheardOf(rival *Lineage) error {
	return fmt.Errorf("%w: its signers did not know that other controllers had begun an epoch %d", ErrVoid, rival.Roster().Epoch)
}

// judgeOwnOrder returns what a testimony proves against the order that began the newest epoch, or nil.
func (l *Lineage) judgeOwnOrder(t *pb.Testimony) *Verdict {
	order, before := l.Roster(), l.BeforeOrder()
	theirs, _ := before.Advance(0, t.Changes) // What is sound of them counts.
	if theirs.has(order) {
		theirs = before
	}
	proof := &pb.Testimony{Newest: t.Newest, Changes: theirs.Since(before.Roster().Epoch)}
	final, unproved := theirs.signerOf(t.Newest).VerifyCommit(proof.Newest)
	if unproved != nil {
		proof.Newest = nil
	}
	v := &Verdict{Proof: Bare(proof)}
	switch rival := theirs.Roster(); {
	case !l.Knows(rival.Hash[:]):
		v.Rival, v.Err = theirs, unheardOf(theirs)
		return v
	case unproved != nil:
		return nil
	case final.Epoch > before.Roster().Epoch && final.Time > order.Terms.LossUntil:
	case final.Epoch > before.Roster().Epoch || before.GivenUp(final) || l.Spares(final) == nil:
		return nil
	}
	if order.Terms.LossUntil != 0 {
		v.Late = final.Time
	}
	v.Err = fmt.Errorf("%w: version %d of epoch %d was saved at %s, and its signers did not agree to lose that",
		ErrVoid, final.Version(), final.Epoch, time.UnixMicro(final.Time).UTC().Format(time.RFC3339))
	return v
}

// signerOf returns the roster that a certificate claims to be of, or else the newest.
func (l *Lineage) signerOf(c *pb.Certificate) *Roster {
	if h, err := ParseHeader(c.GetHeader()); err == nil && l.At(h.Epoch) != nil {
		return l.At(h.Epoch)
	}
	return l.Roster()
}
