package police

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Prices are about the time that the work takes on one core; see journal/one-budget.md.
const (
	// idByte is for a byte of ids, each of which is looked up.
	idByte = 3 * time.Nanosecond
	// partByte is for a byte of a message that is searched for padding, part by part.
	partByte = 16 * idByte
	// request is for a message that may need an answer.
	request = 20 * time.Microsecond
	// voteSize is the bytes that are free.
	voteSize = 256
	// forgeryFactor is how much longer it takes to refuse a signature than a length allows for.
	forgeryFactor = 3
)

// Asking a controller for something is never an offence. Requests are answered only from the top of a peer's
// savings, and dropped otherwise. Whole blocks, which cost most, leave room for the others, such as pings.
const requestReserve, blockReserve = 50 * time.Millisecond, 75 * time.Millisecond

// Price returns the work of reading a message, and what its sender must have in hand besides for it to be answered.
// Votes are free, so that none is dropped, and so are batches, blocks and catch-up replies, which are not looked into
// unless they are wanted. The connections limit their number.
func Price(m *pb.PeerMessage) (work, reserve time.Duration) {
	work, reserve = request, requestReserve
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Block, *pb.PeerMessage_CatchupReply:
		return 0, 0
	case *pb.PeerMessage_Lane:
		l := k.Lane
		return idByte * time.Duration(len(l.GetAcks().GetHeld())+len(l.GetAcks().GetEchoed())+len(l.GetFetch())+len(l.GetCut().GetCut())+len(l.GetRival().GetCut())), 0
	case *pb.PeerMessage_Certificate, *pb.PeerMessage_Fork, *pb.PeerMessage_TermEnd, *pb.PeerMessage_Handover:
		reserve = 0 // They ask for nothing.
	case *pb.PeerMessage_Fetch:
		reserve = blockReserve
	case *pb.PeerMessage_Stored:
		work, reserve = 0, 0
	case *pb.PeerMessage_Vote:
		if k.Vote.GetKind() != cert.Complaint {
			work, reserve = 0, 0
		}
	}
	return work + partByte*time.Duration(max(m.SizeVT()-voteSize, 0)), reserve
}

// Serving returns the work of sending so many bytes of blocks.
func Serving(size int) time.Duration { return time.Duration(size) * time.Nanosecond / 2 }

// Checking returns the work of verifying true entries of that length.
func Checking(length evidence.Work) time.Duration { return time.Duration(length) * time.Microsecond }

// Doubting returns the price of entries of that length that failed their check, but may have been valid when they were sent.
// A new plan can overtake two of an honest peer's plan changes, the operators' and an on-call one. Those leave its reserve whole.
func Doubting(length evidence.Work) time.Duration { return Checking(length) / 2 }

// Refusing returns the work of refusing forged entries of that length.
func Refusing(length evidence.Work) time.Duration { return forgeryFactor * Checking(length) }
