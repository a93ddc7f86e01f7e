package mesh

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The token bucket of one channel of one peer, in bytes of decoded memory. An honest leader at ten times
// the promised rate sends about 2,000 messages and 15 MB a second. The lying lanes can make an honest peer pass on
// 12,288 batches or 48 MiB besides.
const (
	refillRate = 96 << 20 // a second
	burst      = refillRate / 2
	// leastCharge is what even the shortest message takes.
	leastCharge = refillRate / 20000
	// slack is more tokens than a reader gains by waking late.
	slack = refillRate / 50
	// maxLag is how long a connection may wait for tokens. All that an outbox keeps for a new connection clears sooner.
	maxLag = 250 * time.Millisecond

	queuedMessages = 256
	// A turn ends after this many messages, or after the message that passes turnWeight.
	turnMessages = 64
	turnWeight   = 1 << 20
)

var errBacklog = errors.New("the connection holds more than can be read in time")

type received struct {
	message *pb.PeerMessage
	weight  int
	// place and size are those of its frame.
	place
	size int
}

// inbox holds the messages from one channel of one peer. When it is full the readers stop, and TCP
// pushes back on the peer.
type inbox struct {
	queue   chan received
	memory  *semaphore.Weighted
	limiter *rate.Limiter
}

func newInbox() *inbox {
	return &inbox{
		queue:   make(chan received, queuedMessages),
		memory:  semaphore.NewWeighted(maxWeight),
		limiter: rate.NewLimiter(refillRate, burst),
	}
}

// lag watches one connection for a backlog. That is no offence: a pause or a congested link leaves megabytes of an
// honest peer's messages in the sockets. But they are out of date, and its newest votes wait behind them.
type lag struct {
	// eased is when the connection began, or its peer last had tokens to spare.
	eased time.Time
}

// tooLong reports whether the connection has waited for tokens for maxLag. Call it for each message.
func (l *lag) tooLong(now time.Time, in *inbox) bool {
	if l.eased.IsZero() || in.limiter.TokensAt(now) > slack {
		l.eased = now
	}
	return now.Sub(l.eased) > maxLag
}

// pass takes the tokens for a heartbeat of that size.
func (in *inbox) pass(ctx context.Context, size int) error {
	return in.limiter.WaitN(ctx, max(size, leastCharge))
}

// put decodes and queues a frame, waiting first until the peer's token bucket and queue have room.
func (in *inbox) put(ctx context.Context, frame []byte, channel Channel, at place) error {
	weight, err := weigh(frame)
	if err != nil {
		return err
	}
	if err := in.pass(ctx, weight); err != nil {
		return err
	}
	if err := in.memory.Acquire(ctx, int64(weight)); err != nil {
		return err
	}
	message, err := decode(frame, channel)
	if err == nil {
		select {
		case in.queue <- received{message, weight, at, transport.FrameHeaderSize + len(frame)}:
			return nil
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	in.memory.Release(int64(weight))
	return err
}

// hangUp queues the nil message that marks the end of a connection, if there is room.
func (in *inbox) hangUp() {
	select {
	case in.queue <- received{}:
	default:
	}
}

// drain takes one turn's worth of messages, and leaves out those that datagrams have brought.
func (in *inbox) drain(now time.Time, receive func(*pb.PeerMessage)) {
	weight := 0
	for n := 0; n < turnMessages && weight < turnWeight && len(in.queue) > 0; n++ {
		r := <-in.queue
		if weight += r.weight; r.link == nil || r.link.Carried(now, r.position, r.size) {
			receive(r.message)
		}
	}
	if weight > 0 {
		in.memory.Release(int64(weight))
	}
}
