package forwarding_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A lost change had a service take the prefix from w to e. Now e is under a policy and is not back, and the prefix is to go to x.
func TestANewServiceTakesUpNoPathThatARecoveryLost(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-e:1 w-x:1 w-fw:1")
	net.Services = nil
	w := newWorld(t, net)
	backup := w.View
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("old", prefix, "w", "e")}}))
	w.settle()
	w.restore(backup)
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Services: []*pb.PlanService{w.service("new", prefix, "w", "x")}}))
	w.follow("w x fw")
	w.watch(1)
	w.settle()
	w.want("w x", trace.Delivered)
}

// The same, with a cluster that is founded anew. It hears nothing of e's rules, and x is slow to install its own.
func TestANewClusterTakesUpNoPathOfTheOld(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-e:1 w-x:1 w-fw:1")
	found := func() *world { return worldOf(t, viewtest.Of(t, must.Get(bootstrap.New(net, bootstrap.Options{})))) }
	old := found()
	old.settle()
	net.Services[0].To, net.Policies = "x", []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}}
	w := found()
	w.devices = old.devices
	w.devices[w.id("e")].deaf, w.devices[w.id("x")].deaf = true, true
	for _, f := range w.devices[w.id("w")].flows {
		w.Commit(w.S[w.id("w")].Report(viewtest.Set(f)))
	}
	for round := range 2 * 64 {
		w.step()
		if way := w.fromWest(); slices.Contains(way.Switches(), "e") {
			t.Fatalf("after round %d a packet is %s at e", round, way.Fate)
		}
	}
	w.devices[w.id("x")].deaf = false
	w.settle()
	w.want("w x", trace.Delivered)
}

// The enrolment of the firewall x is lost. The operators enrol a new firewall, which takes x's number, and then x as a core switch.
func TestALostFirewallIsNotTakenForTheNextToBeEnrolled(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(*world){
		"that has yet to report":   func(*world) {},
		"that is at work":          func(w *world) { w.follow("y") },
		"that has yet to survey":   func(w *world) { w.bootAgain("y") },
		"through another recovery": func(w *world) { w.follow("y"); w.restore(w.View) },
	} {
		t.Run(name, func(t *testing.T) { loseFirewall(t, next) })
	}
}

func loseFirewall(t *testing.T, next func(*world)) {
	w := wired(t, "w-fw:5 fw-e:5")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	backup, x, xDevice := w.View, *w.S[0], &device{flows: map[string]*pb.Flow{}}
	x.ID, x.Key, x.At = 3, keys.FromSeed[keys.Switch]([32]byte{7}), evidence.Position{}
	enrol := func(role string) {
		w.Commit(w.Change(&pb.PlanEdit{
			Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: role, Key: x.Key.Public().Bytes()}},
			Wire: []*pb.PlanLink{
				{A: uint32(w.id("w")), APort: "x", B: uint32(x.ID), BPort: "w", Floor: 1},
				{A: uint32(w.id("e")), APort: "x", B: uint32(x.ID), BPort: "e", Floor: 1},
			},
		}))
		w.S, w.devices = append(w.S, &x), append(w.devices, xDevice)
	}
	enrol("firewall")
	w.Commit(x.Boot())
	w.raise(w.linkAt("w", "x"), 0)
	w.raise(w.linkAt("e", "x"), 0)
	w.settle()
	w.want("w x e", trace.Delivered)

	w.restore(backup)
	y := x
	y.Key, y.At = keys.FromSeed[keys.Switch]([32]byte{8}), evidence.Position{}
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "y", Region: "west", Role: "firewall", Key: y.Key.Public().Bytes()}}}))
	x.ID, w.S[3], w.devices[3] = 4, &y, &device{flows: map[string]*pb.Flow{}}
	enrol("core")
	next(w)
	w.follow("w")
	if w.run(3 * 64); w.fromWest().Fate == trace.Delivered && !slices.Contains(w.fromWest().Switches(), "fw") {
		t.Errorf("a packet is delivered by %v", w.fromWest().Switches())
	}
}
