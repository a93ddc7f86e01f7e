package agent

import (
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// inbound is a message that has come by datagrams, and waits for a turn. Its memory is used again, since a receipt is
// most of what a switch would otherwise allocate.
type inbound struct {
	from  *uplink
	frame []byte
	// take is the method deliver, bound once.
	take event
	// decoded holds copies. The machine may keep any of them but the receipt and the padding.
	decoded pb.HomeMessage
}

var inbounds sync.Pool

func newInbound(from *uplink, frame []byte) *inbound {
	in, reused := inbounds.Get().(*inbound)
	if !reused {
		in = new(inbound)
		in.take = in.deliver
	}
	in.from, in.frame = from, append(in.frame[:0], frame...)
	return in
}

func (in *inbound) deliver(_ *reporter.Machine, now time.Time) {
	u := in.from
	u.release(len(in.frame))
	if u.refused = false; u.ahead(now) <= 0 {
		u.receive(now, in.frame, &in.decoded)
	}
	in.from, in.decoded = nil, pb.HomeMessage{Receipt: in.decoded.Receipt[:0], Padding: in.decoded.Padding[:0]}
	inbounds.Put(in)
}
