package replica

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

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

func (s *shared) halted() bool { return s.halt.why != "" && s.halt.epoch >= s.roster().LastRecovery }

// stop halts the controller.
func (s *shared) stop(h halt) {
	s.halt = h
	if s.halted() {
		s.core.Suspend()
	}
}

// heedsWhenHalted reports whether a halted controller takes a message: it still says that it is there, and hears of a recovery.
func heedsWhenHalted(m *pb.PeerMessage) bool {
	return m.GetPing() != nil || m.GetPong() != nil || m.GetEpochNews() != nil
}

// haltIfTooOld stops the controller if err says that a quorum has moved to rules that it does not know.
func (s *shared) haltIfTooOld(err error) {
	if tooOld, is := errors.AsType[evidence.TooOldError](err); is && !s.halted() {
		s.stop(halt{why: tooOld.Error(), epoch: s.roster().Epoch})
	}
}
