package cert

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// An order's signers may not have known all that the membership which it ends had done. Whoever does know can show it: a version
// that the order neither keeps nor gives up, or a change of members that it does not name. Either takes that membership's quorum, or
// the operators. It counts only against the newest epoch's own order, so the keys of a membership that is long gone have no veto.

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

// Knows reports whether a roster, given its hash, is in the lineage or is superseded by its newest order.
func (l *Lineage) Knows(roster []byte) bool {
	return slices.ContainsFunc(l.epochs, func(e epoch) bool { return bytes.Equal(e.roster.Hash[:], roster) }) ||
		slices.ContainsFunc(l.newest().terms().GetFollows(), func(p *pb.Predecessor) bool { return bytes.Equal(p.Roster, roster) })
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
	if l.BeforeOrder() == nil || len(t.GetChanges()) > maxTestimony {
		return false
	}
	if len(t.GetChanges()) > 0 {
		return !bytes.Equal(t.Changes[0].GetRoster(), l.Roster().Raw)
	}
	h, err := ParseHeader(t.GetNewest().GetHeader())
	return err == nil && !l.BeforeOrder().GivenUp(h) && l.Spares(h) != nil
}

// Judge returns what a testimony proves against the order that began the newest epoch, or nil.
func (l *Lineage) Judge(t *pb.Testimony) *Verdict {
	if !l.Suspects(t) {
		return nil
	}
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
		v.Rival, v.Err = theirs, fmt.Errorf("%w: its signers did not know that other controllers had begun an epoch %d", ErrVoid, rival.Epoch)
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
