package desk

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Loss is a receipt of a version that the cluster lacks, and that no recovery's signers have accepted to lose. Controllers
// that a recovery has removed give such receipts while they are cut off from the rest.
type Loss struct {
	Receipt
	Path string
}

// Lost returns the desk's losses, oldest first. It leaves out a change that has a receipt from the cluster's own history too.
func (f Folder) Lost(known *cert.Lineage) (lost []Loss) {
	if known.Roster().LastRecovery == 0 {
		return nil
	}
	var sound [][]byte
	for _, path := range f.Paths() {
		raw, err := config.ReadFile(path, maxSize)
		var wire pb.ChangeReceipt
		if err != nil || wire.UnmarshalVT(raw) != nil { // A recovery reports a damaged one.
			continue
		}
		// To verify a thousand would take seconds.
		if h, err := cert.ParseHeader(wire.Certificate.GetHeader()); err == nil && signedBy(known, h.Epoch, wire.Certificate) && !known.Misses(wire.Certificate) {
			if !known.GivenUp(h) {
				sound = append(sound, wire.Change)
			}
		} else if r, err := Parse(raw); err == nil && (known.Misses(r.Certificate) || r.parting(known) != nil) {
			lost = append(lost, Loss{r, path})
		}
	}
	if len(lost) == 0 {
		return nil
	}
	kept := map[ident.Hash]bool{}
	for _, raw := range sound {
		if change, err := plan.ParseChange(raw); err == nil {
			kept[change.Digest()] = true
		}
	}
	return slices.DeleteFunc(lost, func(l Loss) bool { return kept[l.Change.Digest()] })
}

func signedBy(known *cert.Lineage, epoch uint64, c *pb.Certificate) bool {
	roster := known.At(epoch)
	return roster != nil && roster.Names(c)
}

// parting returns the change of members with which the receipt's history has left the cluster's, unknown to its last recovery, or nil.
func (r Receipt) parting(known *cert.Lineage) *pb.EpochChange {
	unknown := known.Unknown(r.Lineage.Since(0))
	if len(unknown) == 0 || known.Knows(r.Lineage.Roster().Hash[:]) {
		return nil
	}
	if _, proof := known.Outlived(&pb.Testimony{Changes: unknown[:1]}); proof == nil {
		return nil
	}
	return unknown[0]
}
