package cert

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An epoch exists only once it has a certificate. Until then its order is a file that the operators hand to controllers, and may
// abandon. So every party passes changes on with News, and takes them with Advance.

// MaxNewsSize bounds a pb.EpochNews. It has room for some hundred changes.
const MaxNewsSize = 512 << 10

// ErrGap reports changes that start too late to lead on from a lineage.
var ErrGap = errors.New("changes of membership are missing")

// shown reports whether a change carries the proof that it took effect. It proves that of those before it too.
func shown(change *pb.EpochChange) bool {
	return change.GetRecovery() == nil || change.GetRecovery().First != nil
}

// News returns the changes since an epoch, as far as they fit in a message and can be shown to be in effect.
// Newest is the caller's newest commit certificate, or nil. It may show what the lineage cannot.
func (l *Lineage) News(since uint64, newest *pb.Certificate) []*pb.EpochChange {
	var changes []*pb.EpochChange
	proven, room := 0, MaxNewsSize-maxProofSize
	for _, e := range l.epochs[len(l.Until(since).epochs):] {
		change := e.change
		if room -= change.SizeVT() + binary.MaxVarintLen32; room < 0 {
			break
		}
		if !shown(change) && e.roster.Names(newest) {
			change = proto.CloneOf(change)
			change.GetRecovery().First, change.GetRecovery().Decision = newest, nil
		}
		if changes = append(changes, change); shown(change) {
			proven = len(changes)
		}
	}
	return changes[:proven]
}

// Advance follows the changes that another party sends, as far as they are sound and in effect. It returns the lineage up to
// there, and what was wrong with the rest. Changes that it has, or that an order lets it pass over, are not checked.
//
// Seen is the newest version that the caller knows to be saved. It voids an order that claims to lose nothing, and does not keep it, unless a
// later one accepts a loss. It voids none that does: the controllers that such an order gives up may be a quorum, and come back by
// themselves, and whoever stayed with them would keep a second cluster alive.
func (l *Lineage) Advance(seen uint64, changes []*pb.EpochChange) (*Lineage, error) {
	changes, err := l.lacks(changes)
	if err != nil {
		return l, err
	}
	next, void := l, error(nil)
	for _, change := range changes {
		if next, err = next.Follow(change); err != nil {
			return l, err
		}
		if e := next.newest(); e.terms().GetLossUntil() != 0 {
			void = nil
		} else if e.skips(seen) {
			void = e.void(seen)
		}
		if void == nil && shown(change) {
			l = next
		}
	}
	if void == nil && next != l {
		return l, fmt.Errorf("the order for epoch %d comes with no certificate, so it may have been abandoned", next.Roster().Epoch)
	}
	return l, void
}

// Join returns the lineage with the later changes of a file that the caller trusts. It fails if neither leads to the other's newest roster.
func (l *Lineage) Join(file *Lineage) (*Lineage, error) {
	if own, other := l.Roster(), file.Roster(); other.Epoch <= own.Epoch {
		if !l.has(other) && !slices.ContainsFunc(l.epochs, func(e epoch) bool { return predecessor(e.terms(), other) >= 0 }) {
			return nil, fmt.Errorf("it has another roster for epoch %d", other.Epoch)
		}
		return l, nil
	}
	changes, err := l.lacks(file.Since(0))
	for i := 0; i < len(changes) && err == nil; i++ {
		l, err = l.Follow(changes[i])
	}
	return l, err
}

// lacks returns those of another lineage's changes that claim to lead on from this one. They start at
// the last order that names this one's roster, since those before it may be of a rival history.
func (l *Lineage) lacks(changes []*pb.EpochChange) ([]*pb.EpochChange, error) {
	own, first, gap := l.Roster(), len(changes), false
	if first > 0 && bytes.Equal(changes[first-1].GetRoster(), own.Raw) { // Every home tells every switch.
		return nil, nil
	}
	for i, change := range slices.Backward(changes) {
		var claimed pb.Roster
		if err := claimed.UnmarshalVTUnsafe(change.GetRoster()); err != nil {
			return nil, fmt.Errorf("malformed roster: %w", err)
		}
		if predecessor(claimed.Terms, own) >= 0 {
			return changes[i:], nil
		}
		if claimed.Epoch > own.Epoch {
			first, gap = i, claimed.Epoch > own.Epoch+1
		}
	}
	if gap {
		return nil, fmt.Errorf("%w after epoch %d", ErrGap, own.Epoch)
	}
	return changes[first:], nil
}

// Through returns the shortest start of the lineage that shows an epoch, or a later one, to be in effect. If none does, it returns all.
func (l *Lineage) Through(epoch uint64) *Lineage {
	for _, e := range l.epochs {
		if e.roster.Epoch >= epoch && shown(e.change) {
			return l.Until(e.roster.Epoch)
		}
	}
	return l
}

// KnownTo returns the lineage Through the change that removed a controller's key, or all of it. It reports
// false if no roster has the key.
func (l *Lineage) KnownTo(key [keys.PublicSize]byte) (*Lineage, bool) {
	for r := range l.Rosters() {
		if r.WithKey(key) != nil {
			return l.Through(r.Epoch + 1), true
		}
	}
	return nil, false
}
