package desk

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Lost returns the desk's last receipts, oldest first, as far as they are of versions that the cluster lacks and that no recovery's
// signers have accepted to lose. Controllers that a recovery has removed give such receipts while they are cut off from the rest.
func (f Folder) Lost(known *cert.Lineage) (lost []Receipt) {
	if known.Roster().LastRecovery == 0 {
		return nil
	}
	for _, path := range slices.Backward(f.Paths()) {
		r, err := Read(path) // A recovery reports a damaged one.
		if err != nil || !known.Misses(r.Certificate) {
			break
		}
		lost = append(lost, r)
	}
	slices.Reverse(lost)
	return lost
}
