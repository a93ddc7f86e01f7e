package client

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// batchGap is the time between two batches under a steady load. A request costs a controller
	// as much as several routes do.
	batchGap = 12 * time.Millisecond
	// Callers who ask again this soon after their answers were waiting for them.
	comeBack = time.Millisecond
)

// gatherer collects concurrent questions into batches. None grows into bulk work, which pressed controllers all but stop doing.
type gatherer struct {
	slots slots

	mu   sync.Mutex
	open *batch
	sent time.Time
	// answered is when the last batch came back, and how many questions it had.
	answered time.Time
	callers  int
}

// allBack reports whether, with nothing under way, as many have just asked as were just answered.
// Such callers ask in a loop, and nobody more would come if they waited. It needs the lock.
func (g *gatherer) allBack(b *batch) bool {
	return len(b.questions) >= g.callers && g.slots.idle() && time.Since(g.answered) < comeBack
}

type batch struct {
	questions []*pb.RouteQuestion
	// waiting is how many callers have not given up.
	waiting int
	// deadline is the earliest of theirs, or zero.
	deadline time.Time
	abandon  context.CancelFunc
	due      chan struct{}
	done     chan struct{}
	answers  []*pb.RouteAnswer
	asOf     AsOf
	err      error
}

type batchKey struct{}

// neededBy returns the deadline of a read. That of a batch does not end its context, as other callers may wait for longer.
func neededBy(ctx context.Context) (time.Time, bool) {
	if b, ok := ctx.Value(batchKey{}).(*batch); ok {
		return b.deadline, !b.deadline.IsZero()
	}
	return ctx.Deadline()
}

// askTogether answers q at the newest version, in a request shared with other callers.
func (c *Client) askTogether(ctx context.Context, q *pb.RouteQuestion) (*pb.RouteAnswer, AsOf, error) {
	g := &c.routes
	g.mu.Lock()
	if g.open == nil {
		wanted, abandon := context.WithCancel(c.ctx)
		g.open = &batch{abandon: abandon, due: make(chan struct{}), done: make(chan struct{})}
		go c.send(wanted, g.open, g.sent)
	}
	b, i := g.open, len(g.open.questions)
	b.questions, b.waiting = append(b.questions, q), b.waiting+1
	if deadline, ok := ctx.Deadline(); ok && (b.deadline.IsZero() || deadline.Before(b.deadline)) {
		b.deadline = deadline
	}
	if len(b.questions) >= nearbyQuestions || g.allBack(b) {
		g.open = nil
		close(b.due)
	}
	g.mu.Unlock()

	select {
	case <-ctx.Done():
		g.leave(b)
		return nil, AsOf{}, ctx.Err()
	case <-b.done:
	}
	if b.err != nil {
		return nil, AsOf{}, b.err
	}
	return b.answers[i], b.asOf, nil
}

// leave abandons a batch once nobody waits for it, so that it keeps no newer one from a slot.
func (g *gatherer) leave(b *batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.waiting--; b.waiting == 0 {
		g.shut(b)
		b.abandon()
	}
}

// shut lets no more questions join a batch. It needs the lock.
func (g *gatherer) shut(b *batch) {
	if g.open == b {
		g.open = nil
	}
}

func (c *Client) send(ctx context.Context, b *batch, previous time.Time) {
	defer close(b.done)
	defer b.abandon()
	g := &c.routes
	select {
	case <-b.due:
	case <-time.After(time.Until(previous.Add(batchGap))):
	}
	if g.slots.take(ctx) == nil {
		defer g.slots.release()
	}
	g.mu.Lock()
	g.shut(b)
	g.sent = time.Now()
	g.mu.Unlock()
	if b.err = ctx.Err(); b.err != nil {
		return
	}
	b.answers, b.asOf, b.err = c.askAll(context.WithValue(ctx, batchKey{}, b), b.questions, readOptions{})
	g.mu.Lock()
	defer g.mu.Unlock()
	g.answered, g.callers = time.Now(), len(b.questions)
}
