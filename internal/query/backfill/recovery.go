package backfill

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Recovery is a break in a cluster's history. No block leads across it, and the numbers between Kept and Anchor are no gap.
type Recovery struct {
	// Kept is the last version before it, and Anchor the one that the operators' order made.
	Kept   uint64
	Anchor cert.Header
	// Folded is the blocks after Kept whose work is in Anchor. They were only locked. It is empty if there are none.
	Folded Span
}

// Recoveries returns those that no later one has given up, oldest first.
func Recoveries(l *cert.Lineage) (all []Recovery) {
	epochs := epochsOf(l)
	for i, epoch := range epochs[1:] {
		anchor, ended := l.AnchorOf(epoch), epochs[i]
		if !l.IsOrdered(anchor) || l.GivenUp(anchor) {
			continue
		}
		r := Recovery{Kept: l.LastKept(ended), Anchor: anchor}
		if last, named := l.RecoveredFrom(ended); named && last.Version() > r.Kept {
			r.Folded = Span{ended, r.Kept, last.Height}
		}
		all = append(all, r)
	}
	return all
}

// epochsOf lists a lineage's epochs, oldest first.
func epochsOf(l *cert.Lineage) (epochs []uint64) {
	for r := range l.Rosters() {
		epochs = append(epochs, r.Epoch)
	}
	slices.Reverse(epochs)
	return epochs
}
