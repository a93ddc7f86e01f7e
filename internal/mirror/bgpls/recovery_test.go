package bgpls

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A recovery may go back to any version, with fewer switches, and its view may share no memory with the last.
func TestAPeerFollowsRecoveries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var views []*view.View
	for _, switches := range []int{4, 6, 6, 9} {
		n := viewtest.New(t, viewtest.Ring(switches, 2)).Boot().Connect()
		for step := range 8 {
			setLink(n, random.Uint32N(uint32(n.View.Plan().NumLinks())), random.Uint32N(3)*viewtest.Floor)
			if l := n.View.Plan().Link(0); step%4 == 3 {
				wire := &pb.PlanLink{A: uint32(l.A), APort: fmt.Sprint("a", step), B: uint32(l.B), BPort: l.BPort, Floor: l.Floor}
				n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: wire.A, Port: l.APort}}, Wire: []*pb.PlanLink{wire}}))
			}
			views = append(views, n.View)
		}
	}
	told, peer := new(rib), newLearned()
	for range 400 {
		v := views[random.IntN(len(views))]
		told.aim(v.Plan(), v.Costs())
		if peer.hear(t, told, random.IntN(2*told.backlog()+1)); told.backlog() == 0 {
			peer.check(t, v)
		}
	}
}
