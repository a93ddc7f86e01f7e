package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// More questions than this are bulk work. That may have to wait at a controller, so it is
// better asked of all the signers at once.
const nearbyQuestions = 64

// askNearby answers questions without waiting for a poll, if a recent one still vouches for freshness.
// The nearest controller leads: it answers at its newest version, and the next nearest are asked
// for that one. A lying lead can hold the version back to the poll's, or waste one attempt.
func (c *Client) askNearby(ctx context.Context, questions []*pb.RouteQuestion, atLeast uint64) ([]*pb.RouteAnswer, AsOf, bool) {
	h, ok := c.leasedHead()
	if !ok {
		return nil, AsOf{}, false
	}
	h.version, h.brisk = max(h.version, h.newest.Load(), atLeast), true
	order := h.inOrder(timeFor(questions))
	lead := c.askLead(ctx, h, order, questions)
	if version := lead.version(); lead != nil && version >= h.version {
		h.version, order = version, slices.DeleteFunc(order, func(p *peer) bool { return p == lead.from })
	} else if lead != nil && version != 0 {
		lead = nil // It is behind, and can be asked again for the version in hand.
	} else {
		return nil, AsOf{}, false
	}
	// There is time to ask others in place of those that are late, once.
	limited, cancel := context.WithTimeout(ctx, 2*(h.roundTrips()+timeFor(questions)))
	defer cancel()
	agreed, err := c.agree(limited, h, order, questions, lead)
	if err != nil {
		if lead != nil && ctx.Err() == nil {
			c.doubt(ctx, lead.from, h.version)
		}
		return nil, AsOf{}, false
	}
	h.saw(h.version)
	return agreed.Answers, h.asOf(stampOf(agreed)), true
}

// askLead returns the word of the best controller that may lead, or nil if that is slow to come.
func (c *Client) askLead(ctx context.Context, h head, order []*peer, questions []*pb.RouteQuestion) *word {
	i := slices.IndexFunc(order, (*peer).mayLead)
	if i < 0 {
		return nil
	}
	p := order[i]
	limited, cancel := context.WithTimeout(ctx, generous(p.distance())+timeFor(questions))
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

// version returns the version that the answers name, or 0. It is their first field, and the
// rest is not decoded until others have signed it too.
func (w *word) version() uint64 {
	if w == nil {
		return 0
	}
	number, kind, n := protowire.ConsumeTag(w.answers)
	if n < 0 || number != 1 || kind != protowire.VarintType {
		return 0
	}
	version, _ := protowire.ConsumeVarint(w.answers[n:])
	return version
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

func (p *peer) mayLead() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().After(p.boastedTil)
}
