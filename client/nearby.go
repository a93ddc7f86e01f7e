package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// More questions than this are bulk work. That may have to wait at a controller, so it is
// better asked of all the signers at once.
const nearbyQuestions = 64

// A brisk request needs a connection to itself, and a new one takes two more round trips. So controllers that are further
// away than this are asked over the shared connection, which the polls keep open.
const briskWithin = batchGap / 2

// askNearby answers questions without waiting for a poll, if a recent one still vouches for freshness.
// One of the nearest controllers leads: it answers at its newest version, and the next nearest are asked
// for that one. A lying lead can hold the version back to the last honest lead's, or waste one attempt.
func (c *Client) askNearby(ctx context.Context, questions []*pb.RouteQuestion) ([]*pb.RouteAnswer, AsOf, bool) {
	h, ok := c.leasedHead()
	// With a lead, a read would stand in two queues in turn.
	if !ok || h.backlog(questions) > 0 {
		return nil, AsOf{}, false
	}
	if h.version, h.brisk = max(h.version, c.floor.Load()), true; h.version > c.backed.Load() {
		return nil, AsOf{}, false
	}
	order := h.inOrder(quickQueue, timeFor(questions))
	lead := c.askLead(ctx, h, order, questions)
	if lead != nil && (lead.version == h.version || lead.version > h.version && !lead.stale) {
		h.hearsay = lead.version > h.version
		h.version, order = lead.version, slices.DeleteFunc(order, func(p *peer) bool { return p == lead.from })
	} else {
		// It is late, behind or stale. The version in hand will do.
		lead, order = nil, h.inOrder(quickQueue, timeFor(questions))
	}
	// There is time to ask others in place of those that are late, once.
	limited, cancel := context.WithTimeout(ctx, 2*h.patience(questions))
	defer cancel()
	agreed, err := c.agree(limited, h.once(), order, questions, lead)
	if err != nil {
		if lead != nil && ctx.Err() == nil {
			c.doubt(ctx, lead.from, h.version)
		}
		return nil, AsOf{}, false
	}
	return agreed.Answers, c.giving(h.asOf(stampOf(agreed))), true
}

// askLead returns the word of the controller whose turn it is, or nil if that is slow to come.
func (c *Client) askLead(ctx context.Context, h head, order []*peer, questions []*pb.RouteQuestion) *word {
	p := c.nextLead(order, h.need)
	if p == nil {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, p.timeFor(questions))
	defer cancel()
	w, err := c.wordOf(limited, h, p, &pb.AskRequest{Questions: questions})
	if err != nil {
		if ctx.Err() == nil {
			p.shun(shunLate)
		}
		return nil
	}
	return &w
}

// nextLead lets the first few in order that may lead take turns. They are enough to include an honest
// one, and all of them have to sign anyway.
func (c *Client) nextLead(order []*peer, few int) *peer {
	fit := slices.DeleteFunc(slices.Clone(order), (*peer).boasted)
	if len(fit) == 0 {
		return nil
	}
	p := slices.MinFunc(fit[:min(few, len(fit))], func(a, b *peer) int { return cmp.Compare(a.lastLed.Load(), b.lastLed.Load()) })
	p.lastLed.Store(c.leads.Add(1))
	return p
}

// doubt bars a controller from leading if the others have still not reached a version that it named.
// That proves no lie, as it may have been cut off since.
func (c *Client) doubt(ctx context.Context, p *peer, version uint64) {
	if h, err := c.currentHead(ctx); err == nil && h.version < version {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.boastedTil = time.Now().Add(shunLiar)
	}
}

func (p *peer) boasted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.boastedTil)
}
