package wire

import (
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Neighbour is the agent at a link's far end. A LAN may bring a port the frames of several. The agent chooses among them, and its
// keep-alives name the nonce of the one that it listens to. The source of that nonce is the neighbour's, until another is chosen.
type Neighbour struct {
	nonce   uint64
	address [6]byte
}

func keepAliveIn(payload []byte) *pb.LinkKeepAlive {
	var f pb.LinkFrame
	if f.UnmarshalVTUnsafe(payload) != nil {
		return nil
	}
	return f.GetKeepAlive()
}

// Sending takes each payload of this end's agent.
func (n *Neighbour) Sending(payload []byte) {
	if heard := keepAliveIn(payload).GetHeard(); heard != 0 {
		n.nonce = heard
	}
}

// Sent takes each frame that comes, and reports whether it may be the neighbour's.
func (n *Neighbour) Sent(f frame.Frame) bool {
	if alive := keepAliveIn(f.Payload); alive != nil && alive.Nonce == n.nonce {
		n.address = f.From
	}
	return n.address == f.From || n.address == [6]byte{}
}
