package view_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type upgrader func(*viewtest.Application, plan.Refusal, ...*pb.Operation)

// sinceEitherRules runs a test from the start under each of the last two rules. Its upgrade checks what the
// earlier ones made of a write, as stored blocks must replay, and then moves on.
func sinceEitherRules(t *testing.T, test func(t *testing.T, n *viewtest.Net, upgrade upgrader)) {
	for _, rules := range []evidence.Rules{evidence.Rules2, evidence.Rules3} {
		t.Run(fmt.Sprint(rules), func(t *testing.T) {
			n := viewtest.New(t, viewtest.Ring(4, 1))
			n.Rules = rules
			test(t, n.Boot(), func(a *viewtest.Application, was plan.Refusal, operations ...*pb.Operation) {
				if rules == evidence.Rules2 {
					writes(t, a, was, operations...)
				}
				n.Rules = evidence.Rules3
				n.Pass(time.Second)
			})
		})
	}
}

func TestNoWriteLeavesHalfAPair(t *testing.T) {
	sinceEitherRules(t, func(t *testing.T, n *viewtest.Net, upgrade upgrader) {
		a := n.Grant(&pb.PlanGrant{Name: "a"})
		half := func(i int, partner string) *pb.Operation {
			return constrained(put(fmt.Sprint(i), fmt.Sprintf("10.%d.0.0/16", i), "s0", "s2"), &pb.ServiceConstraints{DiverseFrom: partner})
		}
		writes(t, a, 0, half(1, "2"), half(2, "1"), half(8, "9"), half(9, "8"))
		upgrade(a, 0, remove("9"))
		writes(t, a, plan.Unpaired, half(2, ""))
		writes(t, a, plan.Unpaired, remove("2"))
		writes(t, a, plan.Unpaired, remove("2"), half(2, "3"), half(3, "2"))
		writes(t, a, 0, remove("2"), half(2, "1"))
		writes(t, a, 0, remove("2"), half(1, ""), remove("8"), remove("9"))
	})
}

func TestPortlessServicesAreSavedBesideAnyNumberOfTenants(t *testing.T) {
	sinceEitherRules(t, func(t *testing.T, n *viewtest.Net, upgrade upgrader) {
		shop, vpn, own := n.Grant(&pb.PlanGrant{Name: "shop"}), n.Grant(&pb.PlanGrant{Name: "vpn"}), new(pb.PlanEdit)
		var tenants, orders []*pb.Operation
		for i := range uint32(250) {
			tenants = append(tenants, atPort(put(fmt.Sprint(i), "192.168.0.0/24", "s0", "s1"), "p", i+1))
			orders = append(orders, put(fmt.Sprint(i), fmt.Sprintf("10.0.%d.0/24", i), "s0", "s1"))
			own.Services = append(own.Services, &pb.PlanService{Name: fmt.Sprint(i), Prefix: []byte{172, 16, 0, 0, 16}, To: 1, FromPort: "q", FromVlan: i + 1})
		}
		n.Commit(n.Change(own))
		writes(t, vpn, 0, tenants...)
		upgrade(shop, plan.TooManyOverlaps, orders...)
		writes(t, shop, 0, orders...)
		writes(t, shop, 0, atPort(put("ours", "192.168.0.0/24", "s0", "s1"), "r", 1))
		for _, prefix := range []string{"192.168.0.0/16", "192.168.0.0/24", "192.168.0.128/25", "172.16.1.0/24"} {
			writes(t, shop, plan.TrafficTaken, put("x", prefix, "s0", "s1"))
		}
		for i := range tenants {
			tenants[i] = remove(fmt.Sprint(i))
		}
		writes(t, vpn, 0, tenants...)
		writes(t, shop, 0, put("x", "192.168.0.0/16", "s0", "s1"))
	})
}

func TestANarrowerGrantDoesNotCountNumbersThatAreFreeToGo(t *testing.T) {
	sinceEitherRules(t, func(t *testing.T, n *viewtest.Net, upgrade upgrader) {
		a, x := n.Grant(&pb.PlanGrant{Name: "a"}), put("x", "10.0.0.0/8", "s0", "s1")
		for range 3 {
			writes(t, a, 0, slices.Repeat([]*pb.Operation{x, remove("x")}, 100)...)
		}
		n.Commit(n.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "a", Services: 2, Rate: 1}}}))
		n.Pass(time.Minute)
		writes(t, a, plan.TooManyRemoved, x)
		n.Commit(n.S[0].Report(&pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: n.View.Time()}}))
		upgrade(a, plan.TooManyRemoved, x)
		writes(t, a, 0, x)
	})
}

func TestAGuestDoesNotLockACircuitsFirstOwnerOut(t *testing.T) {
	sinceEitherRules(t, func(t *testing.T, n *viewtest.Net, upgrade upgrader) {
		into := func(name, prefix string) *pb.Operation {
			return with(put(name, prefix, "s0", "s1"), func(s *pb.ServiceSpec) { s.To.Port = "p" })
		}
		a, guest := n.Grant(&pb.PlanGrant{Name: "a"}), n.Grant(&pb.PlanGrant{Name: "guest", Sites: []*pb.PlanSite{{}, {Switch: "s1", Port: "p"}}})
		writes(t, a, 0, into("x", "10.0.0.0/8"))
		upgrade(a, 0)
		writes(t, guest, 0, into("x", "11.0.0.0/8"))
		n.Commit(n.Change(&pb.PlanEdit{
			Grants:   []*pb.PlanGrant{{Name: "guest"}},
			Services: []*pb.PlanService{{Name: "own", Prefix: []byte{12, 0, 0, 0, 8}, To: 1, ToPort: "p"}},
		}))
		writes(t, a, 0, into("x", "10.1.0.0/16"), into("y", "10.2.0.0/16"))
		writes(t, guest, plan.CircuitTaken, into("x", "11.1.0.0/16"))
		writes(t, guest, plan.CircuitTaken, into("y", "13.0.0.0/8"))
	})
}
