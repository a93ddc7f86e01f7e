package replica

import "github.com/cairn-sdn/cairn/proto/pb"

// halt stops a controller whose log cannot be trusted, until the operators' next recovery. It casts no vote, takes no
// block and gives no receipt, so that its disk stays as evidence. It goes on answering reads, tagged stale.
type halt struct {
	why   string
	epoch uint64
	// fork is the proof, if that is the reason. It is stored, and shown to the peers.
	fork *pb.Fork
	// untilBegun says that the reason holds only while the epoch has no block. It is then a version of the time late.
	untilBegun bool
	late       int64
}

func (r *Replica) halted() bool { return r.halt.why != "" && r.halt.epoch >= r.roster().LastRecovery }

// stop halts the controller.
func (r *Replica) stop(h halt) {
	r.halt = h
	if r.halted() {
		r.core.Suspend()
	}
}

// heedsWhenHalted reports whether a halted controller takes a message: it still says that it is there, and hears of a recovery.
func heedsWhenHalted(m *pb.PeerMessage) bool {
	return m.GetPing() != nil || m.GetPong() != nil || m.GetEpochNews() != nil
}
