package gateway

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// planNewsRate is how many switches a second are told of a change to their links. The proof costs as much as
// ten receipts, which would otherwise wait behind those of a large change. A small change fits in the burst.
const planNewsRate, planNewsBurst = 2000, 64

// announcePlans has the switches told of each change of the plan, until ctx ends.
func (g *Gateway) announcePlans(ctx context.Context) {
	pace := rate.NewLimiter(planNewsRate, planNewsBurst)
	for was := g.config.Ring.Plan(); ; {
		select {
		case <-g.replanned:
		case <-ctx.Done():
			return
		}
		is := g.config.Ring.Plan()
		// Each switch has one nearest home, so all have heard once every home has told those first.
		var nearest, others []*session
		for _, s := range g.all() {
			switch {
			case int(s.sw) >= min(was.NumSwitches(), is.NumSwitches()) || sameWires(was, is, s.sw):
				s.nudge() // Its writer tells it of its neighbours' keys, and lets go of the old plan.
			case s.isNearest():
				nearest = append(nearest, s)
			default:
				others = append(others, s)
			}
		}
		left := slices.Concat(nearest, others)
		for ; len(left) > 0 && len(g.replanned) == 0 && pace.Wait(ctx) == nil; left = left[1:] {
			left[0].nudge()
		}
		if len(left) == 0 {
			was = is
		}
	}
}

// isNearest reports whether the switch has named no other home as its nearest.
func (s *session) isNearest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.minds == 0
}

// appendPlanNews proves to a switch how the plan differs from what it holds of its links and neighbours. It looks
// again whenever either has changed.
func (s *session) appendPlanNews(b []byte, v *provedVersion, holds *pb.Holdings) []byte {
	if p := v.View.Plan(); p != s.plan || !bytes.Equal(holds.GetWiring(), s.wiring) {
		s.plan, s.wiring = p, holds.GetWiring()
		b = s.appendRecords(b, v, poll.Wiring(p, s.sw, holds))
	}
	return b
}

func sameWires(was, is *plan.Plan, sw ident.Switch) bool {
	return was.SameWiring(is) || slices.EqualFunc(was.LinksOf(sw), is.LinksOf(sw), func(a, b uint32) bool { return was.Link(a) == is.Link(b) })
}
