package cert

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrVoid reports a signed recovery order that events have overtaken: the cluster that it replaces has gone on.
var ErrVoid = errors.New("the recovery order is void")

// ErrNotBegun reports a signed recovery order that may have been abandoned, as nothing shows that it was carried out.
var ErrNotBegun = errors.New("it offers a recovery order under which no block has been certified")

// Founders returns the hash of the founding roster, from which all else in the lineage is proved.
func (l *Lineage) Founders() ident.Hash { return l.epochs[0].roster.Hash }

// terms returns what the operators agreed to if they began the epoch. Older orders have no terms.
func (e *epoch) terms() *pb.RecoveryTerms {
	if e.change.GetRecovery() == nil {
		return nil
	}
	return e.roster.Terms
}

// Spares returns ErrVoid if a recovery takes back a final version that its signers did not agree to lose.
func (l *Lineage) Spares(final Header) error {
	i := slices.IndexFunc(l.epochs, func(e epoch) bool { return e.takesBack(final) })
	if i < 0 {
		return nil
	}
	if terms := l.epochs[i].terms(); terms == nil || final.Time <= terms.LossUntil {
		return nil
	}
	return fmt.Errorf("%w: epoch %d keeps only up to version %d, and its signers did not agree to lose version %d, which is saved",
		ErrVoid, l.epochs[i].roster.Epoch, l.epochs[i].inherited(), final.Version())
}

// Overtaken reports whether a certificate proves a version final that a recovery does not spare.
func (l *Lineage) Overtaken(c *pb.Certificate) bool {
	h, err := ParseHeader(c.GetHeader())
	if err != nil || l.At(h.Epoch) == nil || l.Spares(h) == nil {
		return false
	}
	_, err = l.At(h.Epoch).VerifyCommit(c)
	return err == nil
}

func (e *epoch) takesBack(h Header) bool {
	return e.roster.Epoch > h.Epoch && e.change.GetRecovery() != nil && h.Version() > e.inherited()
}

// newestTerms returns the terms of the newest epoch, or nil.
func (l *Lineage) newestTerms() *pb.RecoveryTerms { return l.epochs[len(l.epochs)-1].terms() }

// FollowFrom is Follow for a party that has seen a final version, and hears of the change from another.
//
// No later version voids an order that accepts a loss. The controllers that such an order gives up may be a quorum, and come
// back by themselves. Whoever stayed with them would keep a second cluster alive. Begun tells it from one that was abandoned.
func (l *Lineage) FollowFrom(seen Header, change *pb.EpochChange) (*Lineage, error) {
	next, err := l.Follow(change)
	if err == nil && !l.GivenUp(seen) && next.newestTerms().GetLossUntil() == 0 {
		err = next.Spares(seen)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// Begun reports whether the recoveries after an epoch are shown to have been carried out: a quorum has certified a block since the
// newest. The certificate, which may be nil, is the newest that their bearer has. An order alone may be one that the operators
// signed and then abandoned, and that a liar has kept.
func (l *Lineage) Begun(after uint64, c *pb.Certificate) bool {
	newest := l.epochs[len(l.epochs)-1]
	if newest.roster.Epoch <= after || newest.change.GetRecovery() == nil {
		return true
	}
	_, err := newest.roster.VerifyCommit(c)
	return err == nil
}

// InEffect returns the longest start of the lineage that has Begun.
func (l *Lineage) InEffect(after uint64, c *pb.Certificate) *Lineage {
	for !l.Begun(after, c) {
		l = l.Until(l.Roster().Epoch - 1)
	}
	return l
}

// Through returns the shortest start of the lineage that can show an epoch to be in effect. A recovery is
// shown to be by the next change of members, or else by a certificate of the newest epoch.
func (l *Lineage) Through(epoch uint64) *Lineage {
	for _, e := range l.epochs {
		if e.roster.Epoch >= epoch && e.change.GetRecovery() == nil {
			return l.Until(e.roster.Epoch)
		}
	}
	return l
}

// FollowAs is FollowFrom for a controller. One that the order removes only stops. One that it keeps drops its later
// versions, and so holds it to all its terms. If its seal was lifted, it may have helped to save a version that it has not seen final.
func (l *Lineage) FollowAs(self ident.Member, memory *pb.Memory, head Header, change *pb.EpochChange) (*Lineage, error) {
	next, err := l.FollowFrom(head, change)
	if err != nil {
		return nil, err
	}
	terms := next.newestTerms()
	if terms.GetLossUntil() != 0 && next.Roster().Member(self) == nil {
		return next, nil
	}
	if err := next.Spares(head); err != nil && !l.GivenUp(head) {
		return nil, err
	}
	for _, sealed := range terms.GetSurvivors() {
		if ident.Member(sealed.Member) == self && sealed.Incarnation == memory.GetIncarnation() && sealed.Counter < memory.GetCounter() {
			return nil, fmt.Errorf("%w: epoch %d rests on this controller's seal, which has been lifted", ErrVoid, next.Roster().Epoch)
		}
	}
	return next, nil
}
