package plan_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func recovered(p *plan.Plan, terms *pb.RecoveryTerms) *plan.Plan {
	next := p.NextRoster()
	next.LastRecovery, next.Terms = next.Epoch, terms
	return must.Get(p.Recover(must.Get(next.MarshalVT())))
}

var reader = ring(1).Reader

func withService(t *testing.T, p *plan.Plan, n int) (*plan.Plan, uint32) {
	name := fmt.Sprint("v", n)
	change := must.Get(p.NewChange(&pb.PlanEdit{Services: []*pb.PlanService{{Name: name, Prefix: []byte{10, byte(n), 0, 0, 16}, To: 1}}}, ""))
	change.Submit(reader, time.UnixMicro(p.Founded()))
	must.Pass(t, p.Admit(change.Bytes(), p.Founded()))
	p = must.Get(p.After(change))
	s, _ := p.Service(name)
	return p, s.ID
}

// In each epoch one service is added and kept, and a second is added and lost.
func TestNoRecoveryGivesALostNumberOutAgain(t *testing.T) {
	for _, p := range []*plan.Plan{ring(1).Plan, must.Get(bootstrap.New(viewtest.Ring(4, 1), bootstrap.Options{})).Plan} {
		given := map[uint32]bool{}
		for n := range 200 {
			if p.ServicesEver() != n || p.HadServices() != (n > 0) {
				t.Fatalf("after %d services the plan counts %d", n, p.ServicesEver())
			}
			kept, first := withService(t, p, n)
			_, second := withService(t, kept, n+1)
			for _, id := range []uint32{first, second} {
				if given[id] || id == 0 || id >= 1<<segment.ServiceBits {
					t.Fatalf("after %d recoveries a service takes %d", n, id)
				}
				given[id] = true
			}
			p = recovered(kept, &pb.RecoveryTerms{Founders: make([]byte, 32), LossUntil: 1})
		}
	}
}

func TestAnEarlierReleasesRecoveryCountsOn(t *testing.T) {
	p, _ := withService(t, ring(1).Plan, 0)
	if _, id := withService(t, recovered(p, nil), 1); id != 2 {
		t.Errorf("the second service takes %d", id)
	}
}
