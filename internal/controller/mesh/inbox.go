package mesh

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The token bucket of one channel of one peer, in bytes of decoded memory. An honest leader at ten times
// the promised rate sends about 2,000 messages and 15 MB a second.
const (
	refillRate    = 96 << 20 // a second
	burst         = refillRate / 2
	messageCharge = refillRate / 10000
	// A peer that has used all its tokens for this long is flooding. An honest backlog is bounded
	// by maxQueued, and clears sooner.
	maxStrain = time.Second

	queuedMessages = 256
	// A turn ends after this many messages, or after the message that passes turnWeight.
	turnMessages = 64
	turnWeight   = 1 << 20
)

var errFlood = errors.New("it sends more than an honest controller could")

type received struct {
	message *pb.PeerMessage
	weight  int
}

// inbox holds the messages from one channel of one peer. When it is full the readers stop, and TCP
// pushes back on the peer.
type inbox struct {
	queue   chan received
	memory  *semaphore.Weighted
	limiter *rate.Limiter

	mu sync.Mutex
	// eased is when a message last left some tokens to spare.
	eased time.Time
}

func newInbox() *inbox {
	return &inbox{
		queue:   make(chan received, queuedMessages),
		memory:  semaphore.NewWeighted(maxWeight),
		limiter: rate.NewLimiter(refillRate, burst),
	}
}

// strained reports whether the peer has used all its tokens for maxStrain. Call it for each message.
func (in *inbox) strained(now time.Time) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.limiter.TokensAt(now) > burst/2 {
		in.eased = now
	}
	return now.Sub(in.eased) > maxStrain
}

// put decodes and queues a frame, waiting first until the peer's token bucket and queue have room. A heartbeat
// only takes tokens.
func (in *inbox) put(ctx context.Context, frame []byte, channel Channel) error {
	weight, err := weigh(frame)
	if err != nil {
		return err
	}
	if err := in.limiter.WaitN(ctx, weight+messageCharge); err != nil || len(frame) == 0 {
		return err
	}
	if err := in.memory.Acquire(ctx, int64(weight)); err != nil {
		return err
	}
	message, err := decode(frame, channel)
	if err == nil {
		select {
		case in.queue <- received{message, weight}:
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

// drain takes one turn's worth of messages, and returns how many.
func (in *inbox) drain(receive func(*pb.PeerMessage)) (n int) {
	weight := 0
	for ; n < turnMessages && weight < turnWeight && len(in.queue) > 0; n++ {
		r := <-in.queue
		weight += r.weight
		receive(r.message)
	}
	if n > 0 {
		in.memory.Release(int64(weight))
	}
	return n
}
