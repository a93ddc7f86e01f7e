package follow

import (
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// crossRecovery moves to the version that the recovery at the end of the follower's epoch made, if the follower is at the
// view that it was made from, or has been. That is the one after the block that the order names, or else the last that it keeps.
func (f *Follower) crossRecovery(lineage *cert.Lineage) (crossed bool, err error) {
	anchor := lineage.AnchorOf(f.have.Header.Epoch + 1)
	last, named := lineage.RecoveredFrom(f.have.Header.Epoch)
	kept := anchor.Height - 1
	source, from := max(kept, last.Version()), f.have
	if from.Header.Version() > kept && (!named || from.Header != last) && f.rewound < anchor.Epoch {
		f.rewound = anchor.Epoch
		if from, err = f.config.Rewind(source); err != nil {
			return false, err
		}
		if source > kept && from.Header != last {
			return false, f.stepBack(lineage, kept)
		}
	}
	if from.View == nil || from.Header.Version() != source || f.crossing == anchor.Epoch {
		return false, nil
	}
	f.crossing = anchor.Epoch
	v := from.View
	for epoch := v.Plan().Roster().Epoch + 1; epoch <= anchor.Epoch && err == nil; epoch++ {
		v, err = v.Recover(lineage.At(epoch).Raw)
	}
	if err != nil || v.Root() != anchor.Root {
		f.config.Log.Warn("a recovery's view does not follow from the archive's", "epoch", anchor.Epoch, "error", err)
		return false, nil
	}
	f.have = durable.Head{View: v.At(anchor.Height, anchor.Time), Header: anchor}
	if err := f.config.Advanced(Step{From: from, To: f.have}); err != nil {
		return false, err
	}
	f.leap(f.have)
	return true, nil
}

// stepBack returns to an earlier version of the follower's epoch, from which it can fetch the blocks that a recovery
// folded into its own. The follower may have had others under those numbers.
func (f *Follower) stepBack(lineage *cert.Lineage, version uint64) error {
	back, err := f.config.Rewind(version)
	if err != nil || back.View == nil {
		return err
	}
	if epoch := f.have.Header.Epoch; back.Header.Epoch < epoch {
		back = durable.Head{View: back.View, Header: lineage.AnchorOf(epoch)}
	}
	if back.Header.Version() == version {
		f.have = back
		f.leap(back)
	}
	return nil
}
