package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A call costs both ends more than the small write in it. So calls leave convoyEvery apart, and take all that has begun meanwhile, up to convoySize bytes.
	convoyEvery, convoySize = 10 * time.Millisecond, 6 << 10
	// A carrier is allowed carrierPatience before others are sent the write too. Between distant sites most writes take about that long,
	// so it gets half as much again as it usually takes, up to mostPatience.
	carrierPatience, mostPatience = 200 * time.Millisecond, 350 * time.Millisecond
	// A write is late once it has taken the usual promise.
	lateAfter = 500 * time.Millisecond
	// A controller answers within 5 s of taking a call up, so one that outlasts callTimeout is lost, and is made again.
	callTimeout = 8 * time.Second
)

// outcomes has what came of each write in a call.
type outcomes = []lookup.Outcome

// convoy is writes with consecutive numbers, which share a call and a proof. Each still holds or fails by itself.
type convoy struct {
	grant   *Grant
	first   uint64
	size    int
	entries []ident.Hash
	signed  []*pb.SignedWrite
	// writes has nil for each that only fills its number.
	writes []*write

	// moved is when it was made, or a number up to its last was last seen to be taken.
	moved time.Time
	// recall ends its journey. It is nil until that begins.
	recall context.CancelFunc
}

// end returns the number after its last.
func (c *convoy) end() uint64 { return c.first + uint64(len(c.entries)) }

func (c *convoy) takes(number uint64, entry []byte) bool {
	return c.recall == nil && number == c.end() && len(c.entries) < lookup.MaxWritesTogether && c.size+len(entry) <= convoySize
}

func (c *convoy) board(w *write, entry []byte) {
	c.size, c.entries, c.writes = c.size+len(entry), append(c.entries, ident.Sum(entry)), append(c.writes, w)
	c.signed = append(c.signed, &pb.SignedWrite{Signature: entry[1 : 1+keys.SignatureSize], Write: entry[1+keys.SignatureSize:]})
}

// arrival is how a convoy's journey ended: with outcomes that a saved version proves, or else with the last trouble.
type arrival struct {
	*convoy
	receipt proved[outcomes]
	err     error
	// late says that its carrier took too long.
	late bool
	took time.Duration
}

// carriers takes convoys to the controllers. It gives them all the same carrier, since writes that went by different
// lanes could each wait for the one before to commit.
type carriers struct {
	client *Client

	mu sync.Mutex
	// order is that in which the members are asked.
	order   []*peer
	members *members
	// usual is how long the first of them has lately taken.
	usual time.Duration
}

var errNoReceipt = errors.New("the controllers can give no receipt")

// carry sends a convoy until a saved version proves what came of its numbers, or 2f+1 say that none will, or ctx ends.
func (cs *carriers) carry(ctx context.Context, c *convoy) arrival {
	for began := time.Now(); ; {
		m := cs.client.members.Load()
		h := head{members: m, need: m.lineage.Roster().F() + 1, orLater: true}
		receipt, err := cs.offer(ctx, h, c)
		late := time.Since(began) >= lateAfter
		if err == nil && !cs.client.awaitSaved(ctx, h, receipt.stamp.version) {
			err = fmt.Errorf("version %d has its number, but is not known to be on a quorum's disks", receipt.stamp.version)
		}
		if err == nil || errors.Is(err, errNoReceipt) || !elapsed.Pause(ctx, carrierPatience) {
			return arrival{c, receipt, err, late, time.Since(began)}
		}
		_, _ = cs.client.currentHead(ctx) // It brings any new members.
	}
}

// offer asks the members in turn, until one proves what came of a convoy's numbers in some certified version.
func (cs *carriers) offer(ctx context.Context, h head, c *convoy) (receipt proved[outcomes], _ error) {
	request := &pb.WriteRequest{Write: c.signed[0].Write, Signature: c.signed[0].Signature, Following: c.signed[1:]}
	written := question[outcomes]{query: lookup.Timeless(lookup.WrittenFrom(c.grant, c.first, c.entries))}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	final := func(err error) bool {
		return connect.CodeOf(err) == connect.CodeOutOfRange || connect.CodeOf(err) == connect.CodeInvalidArgument
	}
	var finals atomic.Int64
	order, patience := cs.inOrder(h)
	began := time.Now()
	err := race[proved[outcomes]]{
		head: h, order: order, first: 1, patience: patience,
		again: func(err error) bool { return ctx.Err() == nil && !final(err) },
		ask: func(ctx context.Context, p *peer) (got proved[outcomes], _ error) {
			ctx, end := context.WithTimeout(ctx, callTimeout)
			defer end()
			reply, err := p.api.Write(ctx, request)
			if err == nil {
				if got, err = written.accept(cs.client, h, p, reply.Receipt); err != nil || got.value != nil {
					return got, err
				}
				err = errors.New("its receipt is of a version without the write")
			} else if final(err) && finals.Add(1) > int64(2*h.lineage.Roster().F()) {
				cancel(errNoReceipt)
			}
			return got, p.failed(err)
		},
		take: func(p *peer, got proved[outcomes]) int {
			receipt = got
			cs.prefer(p, time.Since(began))
			return 0
		},
	}.run(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNoReceipt) {
		err = fmt.Errorf("%w: %w", errNoReceipt, err)
	}
	return receipt, err
}

func (cs *carriers) inOrder(h head) (_ []*peer, patience time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.members != h.members {
		h.began = time.Now().Add(-numberKept)
		cs.members, cs.order, cs.usual = h.members, h.inOrder(quickQueue, 0), 0
	}
	return cs.order, min(max(cs.usual*3/2, carrierPatience), mostPatience)
}

// prefer has a controller carry the next writes, after one that took so long.
func (cs *carriers) prefer(p *peer, took time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if i := slices.Index(cs.order, p); i > 0 {
		cs.order, cs.usual = slices.Concat(cs.order[i:], cs.order[:i]), 0
	} else {
		cs.usual += (min(took, mostPatience) - cs.usual) / 8
	}
}

// forget has the next convoy choose its carrier anew, as the nearest may be back.
func (cs *carriers) forget() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.members = nil
}
