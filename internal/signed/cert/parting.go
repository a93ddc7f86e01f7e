package cert

import (
	"bytes"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Two parties find where their histories part by the hashes of their rosters, and then show each other the certificates on
// both sides of that place. A certificate of another epoch than a party's own counts as far as its present members have signed it.

const (
	// namedRosters is how many rosters a pb.Meeting names.
	namedRosters = 64
	// askedRosters is how far back a switch, which names only one, is asked for its changes.
	askedRosters = maxTestimony / 2
)

// Conflict reports whether two certified blocks of one epoch show by themselves that they are not of one log.
// Terms never fall along a log, the branches of a fork are soon in different terms, and only closing blocks follow an epoch's end.
func Conflict(a, b *Header) bool {
	low, high := a, b
	if low.Height > high.Height {
		low, high = high, low
	}
	switch {
	case low.outruns(high) || high.outruns(low):
		return true
	case high.Height == low.Height:
		return *low != *high
	case high.Height == low.Height+1:
		return high.Parent != low.Hash()
	}
	return low.Term > high.Term
}

// outruns reports whether another block says that the epoch had ended by this one's height, and this one does not say the same.
func (h *Header) outruns(end *Header) bool {
	return !end.NextRoster.IsZero() && h.Height >= end.Version() && (h.Version() != end.Version() || h.NextRoster != end.NextRoster)
}

// End returns the certificate that ended an epoch, or nil if none did.
func (l *Lineage) End(epoch uint64) *pb.Certificate {
	if i := l.index(epoch); i >= 0 && i+1 < len(l.epochs) {
		return l.epochs[i+1].change.GetCertificate()
	}
	return nil
}

// Stands reports whether a certificate of an earlier roster is as hard to forge as it was then. With one retired key, liars
// could complete the honest votes for a block that never became final.
func (r *Roster) Stands(earlier *Roster, c *pb.Certificate) bool {
	return r.F() <= earlier.F() && !slices.ContainsFunc(c.Votes, func(e *pb.Endorsement) bool {
		signer := earlier.Member(ident.Member(e.GetMember()))
		return signer == nil || r.WithKey(signer.Key.Public().Array()) == nil
	})
}

// Later reports whether a block may be of an epoch that follows the newest. One of a history that a recovery has given up is lower.
func (l *Lineage) Later(h *Header) bool {
	return h.Epoch > l.Roster().Epoch && h.Height > l.newest().anchor.Height
}

// Departed returns how many members must have voted for a Later block to prove that the newest epoch is over. After a certified change
// one honest member is enough. A recovery's order may be void, and then only a quorum that has gone over to it leaves none behind.
func (l *Lineage) Departed(h *Header) int {
	if h.Height-l.newest().anchor.Height >= startGap {
		return l.Roster().Quorum()
	}
	return l.Roster().F() + 1
}

// Standing returns a meeting's message that says only where the lineage stands.
func (l *Lineage) Standing() *pb.Meeting {
	m := &pb.Meeting{Epoch: l.Roster().Epoch}
	for _, e := range l.epochs[max(len(l.epochs)-namedRosters, 0):] {
		m.Rosters = append(m.Rosters, e.roster.Hash[:])
	}
	if l.newest().ordered() {
		m.Order = l.newest().change
	}
	return m
}

// Shared returns the last epoch whose roster another party names too, or else that party's own epoch.
func (l *Lineage) Shared(theirs *pb.Meeting) uint64 {
	named := theirs.Rosters[:min(len(theirs.Rosters), namedRosters)]
	for r := range l.Rosters() {
		if slices.ContainsFunc(named, func(hash []byte) bool { return bytes.Equal(hash, r.Hash[:]) }) {
			return r.Epoch
		}
	}
	return theirs.Epoch
}

// AskSince returns the epoch since which to ask for the changes of a party that names an unknown roster.
func (l *Lineage) AskSince() uint64 {
	return l.epochs[max(len(l.epochs)-1-askedRosters, 0)].roster.Epoch
}

// Regard is what one controller takes another for.
type Regard int

// The regards.
const (
	Stranger Regard = iota
	// A Former member is told of its removal, and of no more than it takes to prove that.
	Former
	// A Fellow is in the newest roster, or in that of a signed order which the lineage lacks.
	Fellow
)

// Regard returns what the holder of a key is, given where it says that it stands.
func (l *Lineage) Regard(key [keys.PublicSize]byte, theirs *pb.Meeting) Regard {
	if l.Roster().WithKey(key) != nil {
		return Fellow
	}
	if ended, next := l.Ended(theirs.Order); ended != nil && !l.has(next) && next.WithKey(key) != nil {
		return Fellow
	}
	if _, wasMember := l.KnownTo(key); wasMember {
		return Former
	}
	return Stranger
}
