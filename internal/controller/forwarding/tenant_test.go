package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each tenant shares a port or a VLAN with another.
var tenants = []plan.Attachment{{Port: "host0"}, {Port: "host0", VLAN: 100}, {Port: "host1", VLAN: 100}}

func (w *world) circuit(name, from string, in plan.Attachment, to string, out plan.Attachment) *pb.PlanService {
	s := w.service(name, prefix, from, to)
	s.FromPort, s.FromVlan, s.ToPort, s.ToVlan = in.Port, uint32(in.VLAN), out.Port, uint32(out.VLAN)
	return s
}

func (w *world) put(services ...*pb.PlanService) {
	w.Commit(w.Change(&pb.PlanEdit{Services: services}))
}

// letTo gives a tenant's entrance at s0 a service to any switch and tenant. All have one prefix.
func (w *world) letTo(tenant int, rng *rand.Rand) {
	w.put(w.circuit(fmt.Sprint("w", tenant), "s0", tenants[tenant], fmt.Sprint("s", rng.IntN(len(w.S))), tenants[rng.IntN(len(tenants))]))
}

// eachSeedWithTenants is eachSeed, and then so many more worlds that have tenants. In two of three, the policies name several roles.
func eachSeedWithTenants(t *testing.T, usual, more uint64, test func(*world, *rand.Rand)) {
	eachSeed(t, usual, test)
	for seed := range seeds(more) {
		withTenants(t, seed, test)
	}
}

func withTenants(t *testing.T, seed uint64, test func(*world, *rand.Rand)) {
	t.Run(fmt.Sprint("tenants ", seed), func(t *testing.T) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 3))
		network := randomNetwork(rng)
		if seed%3 > 0 {
			addRoles(network, rng)
		}
		w := newWorld(t, network)
		for tenant := range tenants {
			w.letTo(tenant, rng)
		}
		test(w, rng)
	})
}

func exitOf(way trace.Way) plan.Attachment {
	last, _ := rule.Parse(way.Steps[len(way.Steps)-1].Flow())
	return plan.Attachment(last.Exit().Attachment)
}

// Ports pass from one customer to another, while switches fall silent at any moment.
func TestNoOldRuleJoinsTenantsPastASwitchThatListens(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 0, 20, func(w *world, rng *rand.Rand) {
		w.whileSwitchesFallSilent(rng, func() { w.letTo(rng.IntN(len(tenants)), rng) })
	})
}

func TestANewAddressOfTheSameTenantLosesNoPacket(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	web := w.circuit("web", "w", tenants[1], "e", tenants[2])
	w.put(web)
	w.settle()
	web.ToMac = []byte{6, 0, 0, 0, 0, 9}
	w.put(web)
	for range 8 {
		w.step()
		w.want("w m e", trace.Delivered)
	}
	way, _ := w.send(w.View.Plan().Services()[0])
	if last, _ := rule.Parse(way.Steps[2].Flow()); last.Exit().MAC != rule.MAC(web.ToMac) {
		t.Errorf("the last rule is %+v", last)
	}
}

// A number that is given out again may still have such a rule.
func TestALastRuleForAnotherTenantIsTakenAway(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	w.put(w.circuit("web", "w", tenants[2], "e", tenants[0]))
	w.settle()
	way, _ := w.send(w.View.Plan().Services()[0])
	last, _ := rule.Parse(way.Steps[2].Flow())
	last.Action = rule.Exit{Attachment: rule.Attachment(tenants[1])}.Action()
	w.devices[w.id("e")].force(&pb.RuleChange{Set: []*pb.Flow{last.Flow()}})
	w.report(int(w.id("e")))
	w.step()
	w.want("w", trace.Dropped)
	w.settle()
	w.checkSettled()
}

func TestAServiceWhosePortIsMissingCostsNothingUntilThatComes(t *testing.T) {
	t.Parallel()
	for sw, port := range map[string]string{"w": "host1", "e": "host0"} {
		w := wired(t, "w-m:1 m-e:1")
		w.put(w.circuit("web", "w", tenants[2], "e", tenants[0]))
		d, standIn := w.devices[w.id(sw)], []*pb.Flow{rule.NoPort(port)}
		d.deaf = true
		w.run(3)
		d.force(&pb.RuleChange{Set: standIn})
		w.run(3)
		for range 3 * 64 {
			changes := w.decide()
			if w.checkPure(changes); len(changes) > 0 {
				t.Fatalf("%s lacks its port, and yet a round decides %v", sw, changes)
			}
		}
		var status forwarding.Status
		if w.deriver.Statuses(w.View, func(s *forwarding.Status) { status = *s }); status.Why != forwarding.NoPort || status.Port != port {
			t.Errorf("the status is %+v", status)
		}
		d.deaf = false
		d.force(&pb.RuleChange{Remove: standIn})
		w.run(5)
		w.want("w m e", trace.Delivered)
	}
}

func TestAServiceIsDownWhileItsLastPortIsALink(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"m", "w"} {
		w := wired(t, "w-m:1 m-e:1")
		w.put(w.circuit("web", "w", tenants[2], last, tenants[0]))
		w.settle()
		w.checkSettled()
		w.Commit(w.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: uint32(w.id(last)), APort: "host0", B: uint32(w.id("e")), BPort: "new", Floor: 1}}}))
		w.checkPure(w.decide())
		w.deliver()
		w.want("w", trace.Dropped)
		w.settle()
		var why forwarding.Reason
		if w.deriver.Statuses(w.View, func(s *forwarding.Status) { why = s.Why }); why != forwarding.EndsAtLink {
			t.Errorf("it is down because %q", why)
		}
		w.Commit(w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(w.id(last)), Port: "host0"}}}))
		w.settle()
		w.checkSettled()
	}
}
