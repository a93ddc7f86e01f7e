package forwarding_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) sendFrom(sw string, in plan.Attachment, to netip.Addr) (trace.Packet, trace.Way) {
	p := trace.Packet{End: trace.End{Switch: sw, Port: in.Port}, Dst: to, Tag: trace.Tag{VLAN: in.VLAN, Known: true}}
	return p, trace.Follow(w, p)[0]
}

func (w *world) guards(sw string) (guards []rule.Guard) {
	for _, f := range w.devices[w.id(sw)].flows {
		if g, ok := rule.ParseGuard(f); ok {
			guards = append(guards, g)
		}
	}
	return guards
}

func within(s *pb.PlanService, p netip.Prefix) *pb.PlanService {
	s.Prefix, _ = p.Masked().MarshalBinary()
	return s
}

// The view hears of the lost flows a few at a time.
func TestNoRuleReturnsToARestartedSwitchBeforeThoseThatOutrankIt(t *testing.T) {
	t.Parallel()
	for seed := range seeds(1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { restartUnseen(t, rand.New(rand.NewPCG(seed+1, 47))) })
	}
}

func restartUnseen(t *testing.T, rng *rand.Rand) {
	w := wired(t, "w-e:1")
	services := []*pb.PlanService{
		w.circuit("web", "w", tenants[1], "w", tenants[2]),
		within(w.circuit("rest", "w", plan.Attachment{}, "e", tenants[0]), rule.Everywhere(false)),
	}
	for i := range 60 {
		services = append(services, w.service(fmt.Sprint("s", i), netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i)}), 16), "w", []string{"e", "e", "e", "e", "e", "w"}[i%6]))
	}
	w.put(services...)
	for restart := range 8 {
		w.settle()
		d := w.devices[w.id("w")]
		var untold []*pb.Observation
		for _, key := range slices.Sorted(maps.Keys(d.flows)) {
			untold = append(untold, viewtest.Delete(d.flows[key]))
		}
		rng.Shuffle(len(untold), func(i, j int) { untold[i], untold[j] = untold[j], untold[i] })
		d.flows, d.table = map[string]*pb.Flow{}, nil
		for range 32 {
			told := min(len(untold), 1+rng.IntN(8))
			if restart%2 == 0 {
				told = len(untold)
			}
			d.unreported, untold = append(d.unreported, untold[:told]...), untold[told:]
			w.report(int(w.id("w")))
			w.checkPure(w.decide())
			w.deliver()
			w.forbid()
			untold = slices.DeleteFunc(untold, func(o *pb.Observation) bool {
				return d.flows[string(fact.AppendFlowKey(nil, 0, o.GetFlowDelete()))] != nil
			})
		}
		w.forbid(trace.BlackHole)
	}
}

func TestAPortlessServiceTakesNothingFromAnotherOwnersCircuit(t *testing.T) {
	t.Parallel()
	for _, portless := range []int{1, 5} {
		w := wired(t, "w-e:1")
		shop, other := w.Grant(&pb.PlanGrant{Name: "shop"}), w.Grant(&pb.PlanGrant{Name: "other"})
		for i := range portless {
			other.Write(viewtest.Put(fmt.Sprint("rest", i), fmt.Sprintf("11.%d.0.0/16", i), "w", "e"))
		}
		w.settle()
		there, back, own := viewtest.Put("there", "12.0.0.0/8", "w", "e"), viewtest.Put("back", "13.0.0.0/8", "e", "w"), viewtest.Put("own", "12.0.0.0/8", "w", "e")
		there.Put.From.Port, there.Put.From.Vlan, back.Put.To.Port, back.Put.To.Vlan, back.Put.ToMac, own.Put.From.Port = "host0", 100, "host1", 100, "06:00:00:00:00:02", "host0"
		shop.Write(there, back)
		other.Write(own)
		check := func(shops trace.Fate, fault trace.Fault) {
			t.Helper()
			judge := trace.NewJudge(w.View.Plan(), slices.Collect(w.View.Services())...)
			for i, in := range tenants {
				p, way := w.sendFrom("w", in, netip.MustParseAddr("11.0.0.1"))
				if got := judge.Fault(p, way); i == 0 && (way.Fate != trace.Delivered || got != "") || i > 0 && (way.Fate != shops || got != fault) {
					t.Errorf("a packet from %v is %s, with the fault %q", in, way.Fate, got)
				}
			}
		}
		check(trace.Delivered, trace.Leak)
		w.checkPure(w.decide())
		w.deliver()
		check(trace.Barred, "")
		shop.Write(viewtest.Remove("there"), viewtest.Remove("back"))
		w.settle()
		if check(trace.Delivered, ""); len(w.guards("w")) > 0 {
			t.Errorf("%v are left", w.guards("w"))
		}
	}
}

func TestHalfOfATenantsSplitPrefixIsNotLeftToOtherFlows(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	part := func(name, p string) *pb.PlanService {
		return within(w.circuit(name, "w", tenants[1], "e", tenants[2]), netip.MustParsePrefix(p))
	}
	w.put(part("web", "11.0.0.0/8"))
	w.settle()
	first := w.devices[w.id("w")]
	room := len(first.flows)
	w.put(part("web", "11.0.0.0/9"), part("upper", "11.128.0.0/9"))
	first.deaf = true
	for range 2 * 64 {
		if change := w.decide()[w.id("w")]; change != nil {
			trial := device{flows: maps.Clone(first.flows)}
			if trial.install(change); len(trial.flows) <= room {
				w.write("w", change)
			}
		}
		w.deliver()
		for _, s := range w.View.Plan().Services() {
			if way, _ := w.send(s); way.Fate == trace.Unmatched {
				t.Fatalf("no rule takes the packets of %s", s.Name)
			}
		}
	}
}

// bridgedFirewall has a policy each way, and a firewall whose agent's flows are in the view.
func bridgedFirewall(t *testing.T, role netfile.Role, more ...*pb.Flow) *world {
	net := wiring(t, "w-fw:1 fw-e:1")
	net.Switches[net.Index()["fw"]].Role = role
	net.Policies = []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: role}, {FromRegion: "east", ToRegion: "west", Via: role}}
	w := newWorld(t, net)
	w.write("fw", &pb.RuleChange{Set: append(more,
		&pb.Flow{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}, Actions: []*pb.Action{{Kind: &pb.Action_Other{Other: rule.ToAgent}}}},
		rule.TokenGate("w"), rule.TokenGate("e"))})
	return w
}

// So many tenants' hashes are sure to collide.
func TestEachTenantKeepsAZoneOfItsOwnForBothDirections(t *testing.T) {
	t.Parallel()
	const count = 1500
	w := bridgedFirewall(t, netfile.Firewall)
	zones := map[uint16]uint16{}
	for _, first := range []uint16{1 + count/2, 1} {
		var services []*pb.PlanService
		for vlan := first; vlan < first+count/2; vlan++ {
			at := plan.Attachment{Port: "host0", VLAN: vlan}
			services = append(services, w.circuit(fmt.Sprint("there", vlan), "w", at, "e", at), w.circuit(fmt.Sprint("back", vlan), "e", at, "w", at))
		}
		w.put(services...)
		for range 16 {
			w.checkPure(w.decide())
			w.deliver()
		}
		byService := map[uint32]uint16{}
		for _, g := range w.guards("fw") {
			byService[g.Service] = g.Zone
		}
		for _, s := range w.View.Plan().Services() {
			if zone, known := zones[s.In.VLAN]; known && zone != byService[s.ID] {
				t.Fatalf("%s has the zone %d, and its tenant %d", s.Name, byService[s.ID], zone)
			}
			zones[s.In.VLAN] = byService[s.ID]
		}
	}
	if distinct := len(slices.Compact(slices.Sorted(maps.Values(zones)))); distinct != count+1 || zones[0] != 0 {
		t.Errorf("there are %d zones, and a service with no port has %d", distinct, zones[0])
	}
}

func TestOnlyANATsApplianceMayGiveBackAnotherPrefix(t *testing.T) {
	t.Parallel()
	for role, checked := range map[netfile.Role]bool{netfile.Firewall: true, netfile.NAT: false} {
		w := bridgedFirewall(t, role, rule.PortTrait{Port: "to", Trait: rule.Appliance}.Flow())
		w.settle()
		id, guards := w.View.Plan().Services()[0].ID, w.guards("fw")
		if slices.Contains(guards, rule.Refusal(id, false)) != checked || slices.Contains(guards, rule.Pass(id, prefix, 0)) != checked {
			t.Errorf("a %s has %v", role, guards)
		}
	}
}

func TestAnAgentThatKnowsNoGuardsIsSentNone(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	w.write("w", &pb.RuleChange{Set: []*pb.Flow{{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}}, rule.TokenGate("e")}})
	w.put(w.circuit("red", "w", tenants[1], "e", tenants[2]))
	if w.settle(); len(w.guards("w")) > 0 || w.deriver.Summary().Carrying != 2 {
		t.Errorf("the guards are %v, and the services %+v", w.guards("w"), w.deriver.Summary())
	}
}

// The switch has reported the new flows, and not yet that the old ones have gone.
func TestAChangeOfPrefixThatIsUndoneLeavesARuleAndABar(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	red := func(bits int) *pb.PlanService {
		return within(w.circuit("red", "w", tenants[1], "e", tenants[2]), netip.PrefixFrom(prefix.Addr(), bits))
	}
	w.put(red(24))
	w.settle()
	w.put(red(25))
	d := w.devices[w.id("w")]
	for round := range 4 {
		if round == 2 {
			w.put(red(24))
		}
		if change := w.decide()[w.id("w")]; change != nil {
			d.install(change)
		}
		d.unreported = slices.DeleteFunc(d.unreported, func(o *pb.Observation) bool { return o.GetFlowDelete() != nil })
		w.report(int(w.id("w")))
		if _, way := w.sendFrom("w", tenants[1], prefix.Addr()); way.Steps[0].Flow().Match.InPort == "" || len(w.guards("w")) == 0 {
			t.Fatalf("in round %d the packet meets %v, and the bars are %v", round, way.Steps[0].Flow(), w.guards("w"))
		}
	}
}

func TestATenantKeepsItsZoneWhileBothOfItsPathsAreReplaced(t *testing.T) {
	t.Parallel()
	w := bridgedFirewall(t, netfile.Firewall)
	put := func(mac byte) {
		there, back := w.circuit("there", "w", tenants[1], "e", tenants[1]), w.circuit("back", "e", tenants[1], "w", tenants[1])
		there.ToMac, back.ToMac = []byte{6, 0, 0, 0, 0, mac}, []byte{6, 0, 0, 0, 0, mac}
		w.put(there, back)
	}
	put(1)
	w.settle()
	w.run(64)
	zone := w.guards("fw")[0].Zone
	put(2)
	for round := range 64 {
		w.checkPure(w.decide())
		w.deliver()
		for _, sw := range []string{"w", "e"} {
			_, way := w.sendFrom(sw, tenants[1], prefix.Addr())
			id := uint32(way.Steps[0].Flow().Cookie &^ rule.CookieMask)
			if !slices.Contains(w.guards("fw"), rule.Pass(id, rule.Everywhere(false), zone)) {
				t.Fatalf("in round %d, service %d lacks the zone %d: %v", round, id, zone, w.guards("fw"))
			}
		}
	}
	if w.settle(); len(w.guards("fw")) != 2 {
		t.Errorf("%v are left", w.guards("fw"))
	}
}

func TestManyPortlessServicesOfAnApplicationBarNoDistantPrefix(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	w.put(w.circuit("back", "e", tenants[1], "w", tenants[1]))
	shop := w.Grant(&pb.PlanGrant{Name: "shop"})
	for i := range 9 {
		shop.Write(viewtest.Put(fmt.Sprint("s", i), fmt.Sprintf("172.16.%d.0/24", 7*i), "w", "e"))
	}
	w.settle()
	if _, way := w.sendFrom("w", tenants[1], prefix.Addr()); way.Fate != trace.Delivered {
		t.Errorf("the operators' packet is %s", way.Fate)
	}
	for i := range byte(9) {
		if _, way := w.sendFrom("w", tenants[1], netip.AddrFrom4([4]byte{172, 16, 7 * i, 1})); way.Fate != trace.Barred || len(w.guards("w")) > 3 {
			t.Errorf("the packet for s%d is %s, and the bars are %v", i, way.Fate, w.guards("w"))
		}
	}
}
