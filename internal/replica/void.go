package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// recoveryOrder knows whether the order that began the epoch still holds.
//
// A controller halts if a witness proves that its epoch's recovery order is void; see cert.Lineage.Judge. So that this
// comes before the first vote if it can, the driver asks the old controllers, and the replica waits for their answers.
//
// Controllers that an order gives up, with a loss, may be a quorum and come back later. What they certify after the new
// epoch's first block does not count, or a site that returned would stop the cluster that had replaced it. That is a loss
// all the same, so a controller that is shown one tells its operators.
type recoveryOrder struct {
	*shared
	disk *disk

	// beginning is the first version that the controller has seen of an epoch, if it saw that begin.
	beginning cert.Header
	outlived  outlived
	// words is for withWords.
	words *cert.Lineage
}

const (
	// CanvassTime is how long after its start a controller waits for witnesses, if its order has no block yet.
	CanvassTime = 3 * time.Second
	// firstBlocks is how far past the anchor a controller's first version may be, and still tell when the epoch began.
	firstBlocks = 8
)

// Testified is what another controller or a switch knows of the changes of membership, unverified.
type Testified struct{ Testimony *pb.Testimony }

func (Testified) event() {}

func (o *recoveryOrder) canvassing() bool {
	if o.awake >= CanvassTime || !o.unbegun() {
		return false
	}
	o.wakeWhen(CanvassTime)
	return true
}

// outlived is the earliest late version that the controller has been shown since the recovery that began an epoch, and has not halted for.
type outlived struct {
	epoch uint64
	time  int64
	// proof is shown to the peers until a reading of the awake clock. They may know that the epoch began later.
	proof *pb.Testimony
	until time.Duration
}

// noteBeginning stores the first version of an order's epoch. A controller that has not seen it leaves late versions to those that have.
func (o *recoveryOrder) noteBeginning(h cert.Header) {
	if anchor, _ := o.lineage.Anchor(); h.Epoch == anchor.Epoch && o.beginning.Epoch != h.Epoch && h.Height > anchor.Height && h.Height <= anchor.Height+firstBlocks {
		if o.beginning = h; o.lineage.BeforeOrder() != nil {
			o.disk.storeMemory()
		}
	}
}

// Loss is what a controller has saved, and a recovery order neither keeps nor gives up.
type Loss struct {
	// Order leads through that order.
	Order *cert.Lineage
	// First is the oldest certificate of such a version that the replica holds.
	First *pb.Certificate
}

func (o *recoveryOrder) inTime(v *cert.Verdict) bool {
	if o.beginning.Epoch == o.roster().Epoch {
		return v.Late <= o.beginning.Time
	}
	return v.Late == 0 || o.unbegun()
}

func (o *recoveryOrder) noteOutlived(late int64, proof *pb.Testimony) {
	if epoch := o.roster().LastRecovery; o.outlived.epoch != epoch || late < o.outlived.time {
		o.outlived, o.status.Outlived = outlived{epoch, late, proof, o.awake + CanvassTime}, late
	}
}

func (o *recoveryOrder) showOutlived() {
	if o.awake < o.outlived.until {
		o.send(o.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: &pb.Fork{Voids: o.outlived.proof}}})
	}
}

// storedBeginning is for a pb.Memory.
func (o *recoveryOrder) storedBeginning() []byte {
	if o.beginning.Epoch != o.roster().Epoch || o.lineage.BeforeOrder() == nil {
		return nil
	}
	return o.beginning.Bytes()
}

func (o *recoveryOrder) haltForVoid(v *cert.Verdict) halt {
	if v == nil {
		return halt{}
	}
	return halt{
		epoch: o.roster().Epoch, fork: &pb.Fork{Voids: v.Proof}, late: v.Late,
		untilBegun: v.Late != 0 && o.unbegun() && o.beginning.Epoch != o.roster().Epoch,
		why:        v.Err.Error() + "; only another recovery ends this",
	}
}

// heedBeginning ends the halt of a controller that had started late, and took an epoch that had begun for one that had not.
func (o *recoveryOrder) heedBeginning(shown *pb.Certificate) {
	roster := o.roster()
	o.start(Normal, func() finished {
		_, err := roster.VerifyCommit(shown)
		return func(r *Replica) {
			if err == nil && roster == r.roster() && r.halt.untilBegun {
				r.recoveryOrder.noteOutlived(r.halt.late, r.halt.fork.GetVoids())
				r.halt = halt{fork: new(pb.Fork)} // An empty proof takes the stored one's place.
				r.disk.storeMemory()
				_ = r.core.Learn(cert.Bare(shown)) // It has been verified.
			}
		}
	})
}
