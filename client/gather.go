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
	// maxBatches bounds the requests under way. Beyond it, batches grow instead.
	maxBatches = 32
)

// gatherer collects concurrent questions into batches.
type gatherer struct {
	slots chan struct{}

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
	return len(b.questions) >= g.callers && len(g.slots) == 0 && time.Since(g.answered) < comeBack
}

type batch struct {
	questions []*pb.RouteQuestion
	due       chan struct{}
	done      chan struct{}
	answers   []*pb.RouteAnswer
	asOf      AsOf
	err       error
}

// askTogether answers q at the newest version, in a request shared with other callers.
func (c *Client) askTogether(ctx context.Context, q *pb.RouteQuestion) (*pb.RouteAnswer, AsOf, error) {
	g := &c.routes
	g.mu.Lock()
	if g.open == nil {
		g.open = &batch{due: make(chan struct{}), done: make(chan struct{})}
		go c.send(g.open, g.sent)
	}
	b, i := g.open, len(g.open.questions)
	if b.questions = append(b.questions, q); len(b.questions) == maxQuestions || g.allBack(b) {
		g.open = nil
		close(b.due)
	}
	g.mu.Unlock()

	select {
	case <-ctx.Done():
		return nil, AsOf{}, ctx.Err()
	case <-b.done:
	}
	if b.err != nil {
		return nil, AsOf{}, b.err
	}
	return b.answers[i], b.asOf, nil
}

func (c *Client) send(b *batch, previous time.Time) {
	defer close(b.done)
	g := &c.routes
	select {
	case <-b.due:
	case <-time.After(time.Until(previous.Add(batchGap))):
	}
	g.slots <- struct{}{}
	defer func() { <-g.slots }()
	g.mu.Lock()
	if g.sent = time.Now(); g.open == b {
		g.open = nil
	}
	g.mu.Unlock()
	b.answers, b.asOf, b.err = c.askAll(c.ctx, b.questions, readOptions{})
	g.mu.Lock()
	defer g.mu.Unlock()
	g.answered, g.callers = time.Now(), len(b.questions)
}
