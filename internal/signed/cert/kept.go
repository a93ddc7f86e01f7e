package cert

import (
	"math"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// LastKept returns the highest version of an epoch that every later recovery has kept.
func (l *Lineage) LastKept(epoch uint64) uint64 {
	last := uint64(math.MaxUint64)
	for i := range l.epochs {
		if e := &l.epochs[i]; e.roster.Epoch > epoch && e.ordered() {
			last = min(last, e.kept)
		}
	}
	return last
}

// GivenUp reports whether a block came after the version that its epoch was recovered from. It is then
// no part of the cluster's history, and its number is a gap, unless an earlier release's order used that again.
func (l *Lineage) GivenUp(h Header) bool { return h.Version() > l.LastKept(h.Epoch) }

// Skips reports whether a version's number lies in the gap that a recovery left.
func (l *Lineage) Skips(version uint64) bool {
	for i := range l.epochs {
		if l.epochs[i].skips(version) {
			return true
		}
	}
	return false
}

func (e *epoch) skips(version uint64) bool {
	return e.terms() != nil && e.kept < version && version < e.anchor.Height
}

// RecoveredFrom returns the last block of an epoch that a recovery ended, if the order names it. The next epoch's
// first view is made from that block's. After a loss, the block itself may count as given up.
func (l *Lineage) RecoveredFrom(epoch uint64) (last Header, named bool) {
	if next := l.After(epoch); next != nil {
		last = l.epochs[l.index(next.Epoch)].last
	}
	return last, last.Epoch == epoch && epoch != 0
}

// AnchorOf returns the anchor of a known epoch. It is zero for the founding one.
func (l *Lineage) AnchorOf(epoch uint64) Header { return l.epochs[l.index(epoch)].anchor }

// Ordered returns the certificate of a block that a recovery's order names. It needs no votes.
func Ordered(last Header) *pb.Certificate { return &pb.Certificate{Kind: Commit, Header: last.Bytes()} }

// IsOrdered reports whether a header is the anchor of an epoch that a recovery began. The operators have signed it.
func (l *Lineage) IsOrdered(h Header) bool {
	return l.IsAnchor(h) && l.epochs[l.index(h.Epoch)].ordered()
}

// VerifyWork checks that what a block did is part of the cluster's history. It returns the block's header, and the first
// version that holds its work. That is its own, unless a recovery has folded it into the recovery's version: the order names the last
// such block, and only that block's ancestors count, whatever else was certified under their numbers.
func (l *Lineage) VerifyWork(p *pb.VersionProof) (_ Header, version uint64, _ error) {
	top, _ := ParseHeader(p.GetCertificate().GetHeader()) // VerifyVersion refuses a malformed one.
	if last, named := l.RecoveredFrom(top.Epoch); named && last == top {
		next := l.epochs[l.index(top.Epoch)+1]
		if h, err := Descend(top, p.Ancestors); err == nil && h.Version() > next.kept && !l.GivenUp(next.anchor) {
			return h, next.anchor.Height, nil
		}
	}
	h, err := l.VerifyVersion(p)
	return h, h.Version(), err
}
