package follow

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// longAbsence is how far behind a patient follower must be to leap, though the blocks are there. Its archive then fetches
// them in the background, and it is not stale meanwhile.
const longAbsence = 5 * time.Minute

// aim sets the catch-up's target. Blocks cannot cross from one epoch to the next, so it goes to the
// end of each epoch in turn, unless those blocks are gone. It leaps over a recovery.
func (f *Follower) aim(now time.Time) {
	lineage, target := f.Ring.Lineage(), f.target
	if f.catchup.Patience > 0 {
		have := &f.have.Header
		f.catchup.PreferBlocks = target.Header.Time-have.Time < longAbsence.Microseconds() || target.Header.Height < have.Height+catchup.MaxRunBlocks
	}
	for _, change := range lineage.Since(f.have.Header.Epoch) {
		if f.have.View.Plan() == nil || change.GetRecovery() != nil {
			break
		}
		last, _ := cert.ParseHeader(change.GetCertificate().GetHeader()) // The lineage has checked it.
		if f.have.Header.Version() != last.Version() {
			if !f.catchup.Leaping() {
				target = durable.Head{Header: last, Certificate: change.GetCertificate()}
			}
			break
		}
		f.have = durable.Head{View: f.have.View, Header: lineage.AnchorOf(last.Epoch + 1)}
	}
	if lineage.GivenUp(target.Header) {
		target = f.target
	}
	if target.Certificate != nil && durable.Compare(&target.Header, &f.have.Header) > 0 && !lineage.GivenUp(target.Header) {
		f.catchup.WantFrom(now, lineage.Roster(), lineage.At(target.Header.Epoch), target.Header, target.Certificate)
	}
}
