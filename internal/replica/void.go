package replica

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A controller halts if a witness proves that its epoch's recovery order is void; see cert.Lineage.Judge. So that this
// comes before the first vote if it can, the driver asks the old controllers, and the replica waits for their answers.
//
// Controllers that an order gives up, with a loss, may be a quorum and come back later. What they certify after the new
// epoch's first block does not count, or a site that returned would stop the cluster that had replaced it. That is a loss
// all the same, so a controller that is shown one tells its operators.

const (
	// CanvassTime is how long after its start a controller waits for witnesses, if its order has no block yet.
	CanvassTime = 3 * time.Second
	// firstBlocks is how far past the anchor a controller's first version may be, and still tell when the epoch began.
	firstBlocks = 8
)

// Testified is what another controller or a switch knows of the changes of membership, unverified.
type Testified struct{ Testimony *pb.Testimony }

func (Testified) event() {}

// unbegun reports whether the epoch is an order under which this controller knows of no certified block.
func (r *Replica) unbegun() bool {
	target, _ := r.core.Target()
	return len(target.GetVotes()) == 0 && r.lineage.BeforeOrder() != nil
}

func (r *Replica) canvassing() bool {
	if r.awake >= CanvassTime || !r.unbegun() {
		return false
	}
	r.wakeWhen(CanvassTime)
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
func (r *Replica) noteBeginning(h cert.Header) {
	if anchor, _ := r.lineage.Anchor(); h.Epoch == anchor.Epoch && r.beginning.Epoch != h.Epoch && h.Height > anchor.Height && h.Height <= anchor.Height+firstBlocks {
		if r.beginning = h; r.lineage.BeforeOrder() != nil {
			r.storeMemory()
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

// loss finds what an order that the head has not passed takes from the controller, whether it has followed that or refused it.
func (r *Replica) loss() *Loss {
	order, from := r.lineage, r.lineage.At(r.head.Header.Epoch)
	if refused := r.recovery.refused; refused != nil && order.Roster().LastRecovery <= r.head.Header.Epoch {
		order = refused
	}
	if from == nil || order.Roster().LastRecovery <= from.Epoch || order.At(from.Epoch) != from {
		return nil
	}
	if known := r.status.Lost; known != nil && known.Order.Roster().Hash == order.Roster().Hash {
		return known
	}
	for _, epoch := range slices.Sorted(maps.Keys(r.spines)) {
		own := *r.spines[epoch]
		if i := sort.Search(len(own), func(i int) bool { return order.Spares(own[i].header) != nil }); i < len(own) && epoch >= from.LastRecovery {
			return &Loss{order, own[i].Certificate}
		}
	}
	return nil
}

// testified follows a testimony's changes if they lead on from the lineage. Otherwise they may show a fork, a void order or a loss.
func (r *Replica) testified(t *pb.Testimony) {
	lineage := r.lineage
	if r.halted() || !lineage.Suspects(t) && !lineage.Misses(t.GetNewest()) {
		return
	}
	if unknown := lineage.Unknown(t.Changes); len(unknown) > 0 && r.ofThisLog(unknown[0].GetCertificate()) != nil {
		r.witnessed(unknown[0].GetCertificate())
	}
	r.start(Normal, func() finished {
		if next, _ := lineage.Advance(0, t.Changes); next != lineage {
			return func(r *Replica) {
				if r.newestKnown() == lineage {
					_ = r.headFor(next) // There is no peer to blame for a void order.
				}
			}
		}
		verdict := lineage.Judge(t)
		if verdict == nil {
			late, proof := lineage.Outlived(t)
			return func(r *Replica) {
				if proof != nil && r.lineage == lineage {
					r.noteOutlived(late, proof)
				}
			}
		}
		return func(r *Replica) {
			switch {
			case r.lineage != lineage || r.halted():
			case r.inTime(verdict):
				r.stop(r.haltForVoid(verdict))
				r.storeMemory()
				r.showFork()
			default:
				r.noteOutlived(verdict.Late, verdict.Proof)
			}
		}
	})
}

func (r *Replica) inTime(v *cert.Verdict) bool {
	if r.beginning.Epoch == r.roster().Epoch {
		return v.Late <= r.beginning.Time
	}
	return v.Late == 0 || r.unbegun()
}

func (r *Replica) noteOutlived(late int64, proof *pb.Testimony) {
	if epoch := r.roster().LastRecovery; r.outlived.epoch != epoch || late < r.outlived.time {
		r.outlived, r.status.Outlived = outlived{epoch, late, proof, r.awake + CanvassTime}, late
	}
}

func (r *Replica) showOutlived() {
	if r.awake < r.outlived.until {
		r.send(r.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: &pb.Fork{Voids: r.outlived.proof}}})
	}
}

// storedBeginning is for a pb.Memory.
func (r *Replica) storedBeginning() []byte {
	if r.beginning.Epoch != r.roster().Epoch || r.lineage.BeforeOrder() == nil {
		return nil
	}
	return r.beginning.Bytes()
}

func (r *Replica) haltForVoid(v *cert.Verdict) halt {
	if v == nil {
		return halt{}
	}
	return halt{
		epoch: r.roster().Epoch, fork: &pb.Fork{Voids: v.Proof}, late: v.Late,
		untilBegun: v.Late != 0 && r.unbegun() && r.beginning.Epoch != r.roster().Epoch,
		why:        v.Err.Error() + "; only another recovery ends this",
	}
}

// heedBeginning ends the halt of a controller that had started late, and took an epoch that had begun for one that had not.
func (r *Replica) heedBeginning(shown *pb.Certificate) {
	roster := r.roster()
	r.start(Normal, func() finished {
		_, err := roster.VerifyCommit(shown)
		return func(r *Replica) {
			if err == nil && roster == r.roster() && r.halt.untilBegun {
				r.noteOutlived(r.halt.late, r.halt.fork.GetVoids())
				r.halt = halt{fork: new(pb.Fork)} // An empty proof takes the stored one's place.
				r.storeMemory()
				_ = r.core.Learn(cert.Bare(shown)) // It has been verified.
			}
		}
	})
}
