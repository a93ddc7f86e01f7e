package cert

import (
	"math"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// LastKept returns the highest version of an epoch that every later recovery has kept.
func (l *Lineage) LastKept(epoch uint64) uint64 {
	last := uint64(math.MaxUint64)
	for i := range l.epochs {
		if e := &l.epochs[i]; e.roster.Epoch > epoch && e.change.GetRecovery() != nil {
			last = min(last, e.inherited())
		}
	}
	return last
}

// GivenUp reports whether a block came after the version that its epoch was recovered from. It is then
// no part of the cluster's history, and a later epoch has another block of its number.
func (l *Lineage) GivenUp(h Header) bool { return h.Version() > l.LastKept(h.Epoch) }

// RecoveredFrom returns the last block of an epoch that a recovery ended, if the order names it. The next epoch's
// first view is made from that block's. After a loss, the block itself may count as given up.
func (l *Lineage) RecoveredFrom(epoch uint64) (last Header, named bool) {
	i := l.index(epoch + 1)
	if i < 0 || l.epochs[i].change.GetRecovery() == nil {
		return Header{}, false
	}
	last, err := ParseHeader(l.epochs[i].roster.recoveredFrom)
	return last, err == nil && last.Epoch == epoch
}

// AnchorOf returns the anchor of a known epoch, other than the founding one.
func (l *Lineage) AnchorOf(epoch uint64) Header { return l.epochs[l.index(epoch)].anchor }

// Ordered returns the certificate of a block that a recovery's order names. It needs no votes.
func Ordered(last Header) *pb.Certificate { return &pb.Certificate{Kind: Commit, Header: last.Bytes()} }

// IsOrdered reports whether a header is the anchor of an epoch that a recovery began. The operators have signed it.
func (l *Lineage) IsOrdered(h Header) bool {
	return l.IsAnchor(h) && l.epochs[l.index(h.Epoch)].change.GetRecovery() != nil
}
