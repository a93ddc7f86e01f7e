package lanes

import "github.com/cairn-sdn/cairn/proto/pb"

// BatchMessage puts a batch in its lane. The batch is nil for a receiver that has it from the term before.
func BatchMessage(epoch, term uint64, id ID, batch *pb.Batch) *pb.PeerMessage {
	return SealedBatchMessage(epoch, term, id, batch, nil)
}

// SealedBatchMessage is BatchMessage with the owner's Seal.
func SealedBatchMessage(epoch, term uint64, id ID, batch *pb.Batch, seal []byte) *pb.PeerMessage {
	return wrap(&pb.LaneMessage{Epoch: epoch, Term: term, Kind: &pb.LaneMessage_Batch{Batch: laneBatch(&id, batch, seal)}})
}

func laneBatch(id *ID, batch *pb.Batch, seal []byte) *pb.LaneBatch {
	return &pb.LaneBatch{Id: id.Append(make([]byte, 0, IDSize)), Batch: batch, Seal: seal}
}

// AcksMessage acks batches that the sender holds, and others that f+1 have acked.
func AcksMessage(epoch, term uint64, held, echoed []ID, behind bool) *pb.PeerMessage {
	b := appendIDs(appendIDs(make([]byte, 0, (len(held)+len(echoed))*IDSize), held), echoed)
	acks := &pb.Acks{Held: b[:len(held)*IDSize], Echoed: b[len(held)*IDSize:], Behind: behind}
	return wrap(&pb.LaneMessage{Epoch: epoch, Term: term, Kind: &pb.LaneMessage_Acks{Acks: acks}})
}

// CutMessage proposes a cut, or acks it.
func CutMessage(epoch, term uint64, cut *pb.SignedCut) *pb.PeerMessage {
	return wrap(&pb.LaneMessage{Epoch: epoch, Term: term, Kind: &pb.LaneMessage_Cut{Cut: cut}})
}

// RivalMessage shows one of two rival cuts, without acking it.
func RivalMessage(epoch, term uint64, cut *pb.SignedCut) *pb.PeerMessage {
	return wrap(&pb.LaneMessage{Epoch: epoch, Term: term, Kind: &pb.LaneMessage_Rival{Rival: cut}})
}

// FetchMessage asks for batches.
func FetchMessage(epoch, term uint64, ids []ID) *pb.PeerMessage {
	return wrap(&pb.LaneMessage{Epoch: epoch, Term: term, Kind: &pb.LaneMessage_Fetch{Fetch: appendIDs(nil, ids)}})
}

func wrap(m *pb.LaneMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Lane{Lane: m}}
}
