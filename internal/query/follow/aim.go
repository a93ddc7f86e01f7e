package follow

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// aim sets the catch-up's target. Blocks cannot cross from one epoch to the next, so it goes to the
// end of each epoch in turn, unless those blocks are gone.
func (f *Follower) aim(now time.Time) error {
	lineage, target := f.Ring.Lineage(), f.target
	for _, change := range lineage.Since(f.have.Header.Epoch) {
		if f.have.View.Plan() == nil {
			break
		}
		if change.GetRecovery() != nil {
			if crossed, err := f.crossRecovery(lineage, change.Roster); err != nil {
				return err
			} else if crossed {
				continue
			}
			if last, named := f.recoveredFrom(lineage); named && f.have.Header.Height < last.Height && !f.catchup.Leaping() {
				f.catchup.WantRecovered(now, lineage.Roster(), lineage.At(last.Epoch), last)
				return nil
			}
			break
		}
		last, _ := cert.ParseHeader(change.GetCertificate().GetHeader()) // The lineage has checked it.
		if f.have.Header.Version() != last.Version() {
			if !f.catchup.Leaping() {
				target = durable.Head{Header: last, Certificate: change.GetCertificate()}
			}
			break
		}
		f.have = durable.Head{View: f.have.View, Header: cert.Anchor(last.Epoch+1, last.Version(), last.Time, last.Root)}
	}
	if lineage.GivenUp(target.Header) {
		target = f.target
	}
	if target.Certificate != nil && durable.Compare(&target.Header, &f.have.Header) > 0 && !lineage.GivenUp(target.Header) {
		f.catchup.WantFrom(now, lineage.Roster(), lineage.At(target.Header.Epoch), target.Header, target.Certificate)
	}
	return nil
}

// recoveredFrom returns the block at which a recovery ended the follower's epoch. A follower that does not want
// every block leaps instead, since its watches end at a recovery anyway.
func (f *Follower) recoveredFrom(lineage *cert.Lineage) (cert.Header, bool) {
	last, named := lineage.RecoveredFrom(f.have.Header.Epoch)
	return last, named && f.config.Rewind != nil
}

// crossRecovery moves to the first view of the epoch that a recovery began, if the follower is at the block that
// it was made from, or has been.
func (f *Follower) crossRecovery(lineage *cert.Lineage, roster []byte) (crossed bool, err error) {
	last, named := f.recoveredFrom(lineage)
	if !named || f.have.Header.Height < last.Height || f.crossing > last.Epoch {
		return false, nil
	}
	f.crossing = last.Epoch + 1
	from := f.have
	if from.Header != last {
		if from, err = f.config.Rewind(last); err != nil || from.View == nil {
			return false, err
		}
	}
	anchor := lineage.AnchorOf(f.crossing)
	v, err := from.View.Recover(roster)
	if err != nil || v.Root() != anchor.Root {
		f.config.Log.Warn("a recovery's view does not follow from the block that it names", "epoch", anchor.Epoch, "error", err)
		return false, nil
	}
	f.have = durable.Head{View: v.At(anchor.Height, anchor.Time), Header: anchor}
	f.leap(f.have)
	return true, nil
}
