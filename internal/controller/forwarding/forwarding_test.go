package forwarding_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var prefix = netip.MustParsePrefix("10.1.0.0/16")

// spur has its firewall off the hub, so the service from w to e crosses the hub twice. Each port is
// named after the switch that it faces.
func spur(t *testing.T) *world {
	net := &netfile.Network{
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
		Services: []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "e"}},
		Switches: []netfile.Switch{{Name: "fw", Region: "west", Role: netfile.Firewall}, {Name: "e", Region: "east", Role: netfile.Edge}},
	}
	for _, name := range []string{"w", "hub", "a", "b"} {
		net.Switches = append(net.Switches, netfile.Switch{Name: name, Region: "west", Role: netfile.Core})
	}
	for _, ends := range [][2]string{{"w", "hub"}, {"hub", "fw"}, {"hub", "a"}, {"a", "e"}, {"hub", "b"}, {"b", "a"}} {
		net.Links = append(net.Links, netfile.Link{A: ends[0], APort: ends[1], B: ends[1], BPort: ends[0], Cost: 1})
	}
	w := newWorld(t, net)
	w.run(3)
	w.want("w hub fw hub a e", trace.Delivered)
	return w
}

func (w *world) want(path string, fate trace.Fate) {
	w.t.Helper()
	if way, _ := w.send(w.View.Plan().Services()[0]); strings.Join(way.Switches(), " ") != path || way.Fate != fate {
		w.t.Fatalf("the packet is %s after %v; want %s after %s", way.Fate, way.Switches(), fate, path)
	}
}

func (w *world) service(name string, prefix netip.Prefix, from, to string) *pb.PlanService {
	return &pb.PlanService{Name: name, Prefix: evidence.PrefixBytes(prefix), From: uint32(w.id(from)), To: uint32(w.id(to))}
}

func TestACutIsMendedByADetourOnceItIsReported(t *testing.T) {
	t.Parallel()
	w := spur(t)
	w.cut(w.linkAt("hub", "a"))
	b := w.id("b")
	for range 5 {
		if changes := w.decide(); len(changes) != 1 || len(changes[b].GetSet()) != 1 {
			t.Fatalf("until b reports its rule, the changes are %v", changes)
		}
	}
	w.step()
	if flows := w.step(); flows != 1 {
		t.Errorf("the fork took %d changes", flows)
	}
	w.want("w hub fw hub b a e", trace.Delivered)
	w.raise(w.linkAt("hub", "a"), 0)
	w.settle()
	w.checkSettled()
}

func TestWithNoFirewallInReachNoPacketArrives(t *testing.T) {
	t.Parallel()
	w := spur(t)
	w.cut(w.linkAt("hub", "fw"))
	for range 3 * 64 {
		if flows := w.step(); flows > 0 || w.out() != 1 {
			t.Fatalf("%d rules change, and %d services are out", flows, w.out())
		}
	}
	w.raise(w.linkAt("hub", "fw"), 0)
	w.checkSettled()
}

func TestANewPolicyStopsTheOldPathAtOnce(t *testing.T) {
	t.Parallel()
	w := spur(t)
	policy := func(via string) {
		w.Commit(w.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east", ViaRole: via}}}))
	}
	policy("")
	for range 2 {
		w.step()
		w.forbid(trace.BlackHole)
	}
	w.want("w hub a e", trace.Delivered)
	policy("firewall")
	w.step()
	w.want("w", trace.Dropped)
	w.run(2)
	w.want("w hub fw hub a e", trace.Delivered)
}

func TestEditedAndRemovedServicesLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	w, other := spur(t), netip.MustParsePrefix("2001:db8::/32")
	for _, edit := range [][]*pb.PlanService{
		{w.service("web", prefix, "w", "b")},
		{w.service("web", other, "w", "e"), w.service("mail", prefix, "w", "a")},
		{w.service("web", prefix, "w", "e"), w.service("mail", other, "w", "a")},
		{w.service("web", prefix, "e", "e")},
		{{Name: "web"}, {Name: "mail"}},
	} {
		w.Commit(w.Change(&pb.PlanEdit{Services: edit}))
		w.checkPure(w.decide())
		w.settle()
		w.checkSettled()
	}
}

func TestRulesReturnAfterASwitchRestarts(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"w", "hub", "fw", "e"} {
		w := spur(t)
		w.Commit(w.S[w.id(name)].Boot())
		if flows := w.run(3); flows != 0 {
			t.Errorf("a restart of the agent of %s changed %d rules", name, flows)
		}
		w.wipe(int(w.id(name)))
		w.run(4)
		w.want("w hub fw hub a e", trace.Delivered)
	}
}

func TestARuleDoesNotFollowItsPortToAnotherLink(t *testing.T) {
	t.Parallel()
	w := spur(t)
	hub, e := uint32(w.id("hub")), uint32(w.id("e"))
	w.Commit(w.Change(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: hub, Port: "fw"}},
		Wire:   []*pb.PlanLink{{A: hub, APort: "fw", B: e, BPort: "hub", Floor: 1}},
	}))
	w.raise(w.linkAt("hub", "fw"), 0)
	w.want("w hub e", trace.Unmatched)
	w.step()
	w.want("w", trace.Dropped)
}

// Each detour here lies within the last, and has a share of its ranks.
func TestAPathIsLaidAgainWhenRanksRunOut(t *testing.T) {
	t.Parallel()
	const depth = 16
	net := viewtest.Ring(depth+2, 1)
	for i := 2; i < depth+1; i++ {
		net.Links = append(net.Links, netfile.Link{A: "s0", APort: fmt.Sprint(i), B: fmt.Sprint("s", i), BPort: "0", Cost: viewtest.Floor})
	}
	net.Switches = append(net.Switches, netfile.Switch{Name: "w", Region: "r", Role: netfile.Edge})
	net.Links = append(net.Links, netfile.Link{A: "w", APort: "1", B: "s0", BPort: "w", Cost: 1})
	net.Services = []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "s1"}}
	w := newWorld(t, net)
	w.run(3)
	path, port, largest := "s1", "e0", 0
	for i := 2; i < depth+1; i++ {
		w.cut(w.linkAt("s0", port))
		largest = max(largest, w.step())
		w.step()
		path, port = fmt.Sprint("s", i, " ", path), fmt.Sprint(i)
		w.want("w s0 "+path, trace.Delivered)
	}
	if largest < 10 {
		t.Errorf("no round added more than %d rules, so the ranks never ran out", largest)
	}
}

func TestANetworkWithNoServicesHasOneRoundInSixteen(t *testing.T) {
	t.Parallel()
	n, rounds := viewtest.New(t, viewtest.Ring(3, 1)), 0
	for v := n.View; v.Version() < n.View.Version()+3*16; {
		before := v.Time()
		v = v.Edit().Finish(v.Version()+1, before+forwarding.Tick.Microseconds())
		if _, is := forwarding.RoundAt(v, before); is {
			rounds++
		}
	}
	if rounds != 3 {
		t.Errorf("there were %d rounds", rounds)
	}
}

func TestARevokedSwitchIsLeftOut(t *testing.T) {
	t.Parallel()
	w := spur(t)
	w.cut(w.linkAt("hub", "a"))
	w.run(2)
	w.raise(w.linkAt("hub", "a"), 0)
	b := w.id("b")
	w.Revoke(w.S[b])
	w.checkPure(w.decide())
	clear(w.devices[b].flows)
	w.settle()
	w.checkSettled()
}
