package cert

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// No version's number is used twice. A recovered epoch starts at the time of its order, in microseconds since 1970, and a cluster makes
// far fewer versions a second than that rises by. So it keeps clear of a rival order that its signers knew nothing of. Whole gaps, each of
// 30 years at a thousand blocks a second, are added to that time until it is a gap above all that they did know of.
const (
	startGap  = 1e12
	startUnit = 1e3
	// maxStart keeps every version exact in the doubles of JSON.
	maxStart = 1<<53 - startGap
	// maxEpoch keeps an order from using up the epochs, and the boots that are counted from them.
	maxEpoch = 1e6
)

// Order makes next the roster of a recovery that ends the newest epoch, and keeps the versions up to kept. The
// order also supersedes the rival lineages, from where each parts from this one.
func (l *Lineage) Order(next *pb.Roster, kept uint64, now time.Time, rivals ...*Lineage) error {
	if next.Terms == nil {
		next.Terms = new(pb.RecoveryTerms)
	}
	terms, founders, own := next.Terms, l.Founders(), l.newest()
	terms.Founders, terms.Follows = founders[:], []*pb.Predecessor{{Roster: own.roster.Hash[:], Kept: kept}}
	last, reached := own.roster.Epoch, max(kept, own.anchor.Height)
	for _, rival := range rivals {
		if rival.Founders() != founders {
			return errors.New("a trust file of another cluster cannot be superseded")
		}
		fork := slices.IndexFunc(rival.epochs, func(e epoch) bool { return !l.has(e.roster) })
		if fork < 0 {
			continue
		}
		shared := kept
		for _, e := range slices.Concat(l.epochs[l.index(rival.epochs[fork-1].roster.Epoch)+1:], rival.epochs[fork:]) {
			shared = min(shared, e.kept)
		}
		for _, e := range rival.epochs[fork:] {
			if predecessor(terms, e.roster) < 0 && !l.has(e.roster) {
				terms.Follows = append(terms.Follows, &pb.Predecessor{Roster: e.roster.Hash[:], Kept: shared})
			}
			last, reached = max(last, e.roster.Epoch), max(reached, e.anchor.Height)
		}
	}
	next.Epoch, next.LastRecovery = last+1, last+1
	terms.Drafted = max(now.UnixMicro(), 0)
	if terms.Start = uint64(terms.Drafted) / startUnit * startUnit; terms.Start < reached+startGap {
		terms.Start += ((reached+startGap-terms.Start-1)/startGap + 1) * startGap
	}
	if terms.Start > maxStart {
		return fmt.Errorf("the epoch would start at version %d, which is too high; this machine's clock says %s", terms.Start, now.UTC().Format(time.RFC3339))
	}
	return nil
}

func (l *Lineage) has(r *Roster) bool { return l.At(r.Epoch) != nil && l.At(r.Epoch).Hash == r.Hash }

// predecessor returns a roster's place among those that an order may follow, or -1.
func predecessor(terms *pb.RecoveryTerms, old *Roster) int {
	return slices.IndexFunc(terms.GetFollows(), func(p *pb.Predecessor) bool { return bytes.Equal(p.Roster, old.Hash[:]) })
}

// Kept returns the last version that an order of this release keeps, given its roster.
func (r *Roster) Kept() uint64 {
	if follows := r.Terms.GetFollows(); len(follows) > 0 {
		return follows[0].Kept
	}
	return 0
}

// RecoveryDigest returns what operators sign to start the epoch of the roster with that hash.
func RecoveryDigest(roster ident.Hash, rec *pb.Recovery) ident.Hash {
	return digest(append(roster[:], rec.Root...), rec.Version, uint64(rec.Time))
}

// checkOrder checks the order that begins an epoch after the lineage's newest, and fills in what it says.
func (l *Lineage) checkOrder(e *epoch) error {
	old, next, rec := l.newest(), e.roster, e.change.GetRecovery()
	root, err := ident.HashOf(rec.Root)
	if err != nil {
		return err
	}
	if founders := l.Founders(); next.Terms != nil && !bytes.Equal(next.Terms.Founders, founders[:]) {
		return errors.New("the order was drafted with a false trust file")
	}
	// An earlier release's order numbers on from the last version that it keeps.
	e.anchor, e.kept = Anchor(next.Epoch, rec.Version, rec.Time, root), max(rec.Version, 1)-1
	place, signatures := predecessor(next.Terms, old.roster), rec.Signatures
	if next.Format > 0 {
		if place < 0 || next.LastRecovery != next.Epoch || next.Epoch > maxEpoch {
			return errors.New("the roster is not that of an order")
		}
		e.kept = next.Terms.Follows[place].Kept
		if start := rec.Version; start != next.Terms.Start || start > maxStart || start < startGap || start-startGap < max(e.kept, old.anchor.Height) {
			return fmt.Errorf("the order may not start at version %d", start)
		}
	}
	if place <= 0 { // The block that it names is no part of a history that it supersedes.
		e.last, _ = ParseHeader(next.recoveredFrom)
	}
	if len(next.Terms.GetFollows()) > 1 { // Rival histories may have other operators.
		signatures = slices.DeleteFunc(slices.Clone(signatures), func(s *pb.OperatorSignature) bool { return old.roster.operator(s.GetKey()) < 0 })
	}
	return old.roster.VerifyOperators(keys.Recovery, RecoveryDigest(next.Hash, rec), signatures)
}

// Founders returns the hash of the founding roster, from which all else in the lineage is proved.
func (l *Lineage) Founders() ident.Hash { return l.epochs[0].roster.Hash }

// ErrVoid reports a signed recovery order that events have overtaken: the cluster that it replaces has gone on.
var ErrVoid = errors.New("the recovery order is void")

// terms returns what the operators agreed to if they began the epoch. The oldest orders have no terms.
func (e *epoch) terms() *pb.RecoveryTerms {
	if !e.ordered() {
		return nil
	}
	return e.roster.Terms
}

func (e *epoch) void(lost uint64) error {
	return fmt.Errorf("%w: epoch %d keeps only up to version %d, and its signers did not agree to lose version %d, which is saved", ErrVoid, e.roster.Epoch, e.kept, lost)
}

// Spares returns ErrVoid if a recovery takes back a final version that its signers did not agree to lose.
func (l *Lineage) Spares(final Header) error {
	i := slices.IndexFunc(l.epochs, func(e epoch) bool { return e.ordered() && e.roster.Epoch > final.Epoch && final.Version() > e.kept })
	if i < 0 || l.epochs[i].terms() == nil || final.Time <= l.epochs[i].terms().LossUntil {
		return nil
	}
	return l.epochs[i].void(final.Version())
}

// Binds returns ErrVoid if a controller must not go on from its own lineage to this longer one. One that an order removes only
// stops. One that it keeps drops its later versions, and so holds it to all its terms. If its seal was lifted by hand, it may have
// helped to save a version that it has not seen final.
func (l *Lineage) Binds(own *Lineage, self ident.Member, memory *pb.Memory, head Header) error {
	for i := len(own.epochs); i < len(l.epochs); i++ {
		e := &l.epochs[i]
		was, is := own.Roster().Member(self), e.roster.Member(self)
		if removed := is == nil || was != nil && was.Key.Public() != is.Key.Public(); removed && e.terms().GetLossUntil() != 0 {
			return nil
		}
		if err := l.Until(e.roster.Epoch).Spares(head); err != nil && !l.Until(e.roster.Epoch-1).GivenUp(head) {
			return err
		}
		for _, sealed := range e.terms().GetSurvivors() {
			if ident.Member(sealed.Member) == self && !sealed.Running && sealed.Incarnation == memory.GetIncarnation() && sealed.Counter < memory.GetCounter() {
				return fmt.Errorf("%w: epoch %d rests on this controller's seal, which has been lifted", ErrVoid, e.roster.Epoch)
			}
		}
	}
	return nil
}
