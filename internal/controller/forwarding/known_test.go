package forwarding_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// darkened is a world in which a link that the view has down carries nothing.
type darkened struct{ *world }

func (d darkened) Link(sw, port string) (far trace.End, up, ok bool) {
	far, up, ok = d.world.Link(sw, port)
	return far, up && d.View.Costs().At(d.linkAt(sw, port)) != costs.Unusable, ok
}

func (w *world) arrives(s plan.Service) bool {
	packet := trace.Packet{End: trace.End{Switch: w.View.Plan().Switch(s.From).Name}, Dst: s.Prefix.Addr()}
	return trace.Follow(darkened{w}, packet)[0].Fate == trace.Delivered
}

// out counts the services whose packets do not arrive over the links that the view has up.
func (w *world) out() (n int) {
	for _, s := range w.View.Plan().Services() {
		if !w.arrives(s) {
			n++
		}
	}
	return n
}

// outage runs until every service works, and returns the block time that this took, or limit.
func (w *world) outage(limit time.Duration) (took time.Duration) {
	for ; took < limit && w.out() > 0; took += forwarding.Tick {
		w.step()
	}
	return took
}

// intercept decides a round, and leaves it to the test to deliver the changes.
func (w *world) intercept() map[ident.Switch]*pb.RuleChange {
	changes := w.decide()
	for _, d := range w.devices {
		d.inbox = nil
	}
	return changes
}

// nextChangeFor has the other switches install and report their changes until one is decided for sw, and returns that.
func (w *world) nextChangeFor(sw string) *pb.RuleChange {
	w.t.Helper()
	for range 2 * 64 {
		changes := w.intercept()
		if change := changes[w.id(sw)]; change != nil {
			return change
		}
		for other, change := range changes {
			w.write(w.View.Plan().Switch(other).Name, change)
		}
	}
	w.t.Fatalf("%s is sent no change", sw)
	return nil
}

// The way through m is sound throughout.
func TestAPathKeepsOffAFlappingLink(t *testing.T) {
	t.Parallel()
	const second = int(time.Second / forwarding.Tick)
	w, hits := wired(t, "w-m:10 m-e:10 w-e:10"), 0
	link := w.linkAt("w", "e")
	w.settle()
	for range 8 {
		w.cut(link)
		hits += w.out()
		w.run(second)
		w.want("w m e", trace.Delivered)
		w.raise(link, 0)
		w.run(3 * second)
	}
	if hits > 4 {
		t.Errorf("%d falls of eight hit the path", hits)
	}
}

func TestAServiceCrossesASwitchWhoseOwnFlowsFillTheView(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:10 m-e:10 w-e:10")
	w.settle()
	long := slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: strings.Repeat("x", 240)}}}, 15)
	m, priority := w.id("m"), uint32(0)
	for stream := w.View.Stream(m); !stream.FlowsFull(); stream = w.View.Stream(m) {
		var some []*pb.Observation
		for range 8 {
			priority++
			some = append(some, viewtest.Set(&pb.Flow{Table: 2, Priority: priority, Match: &pb.Match{}, Actions: long}))
		}
		w.Commit(w.S[m].Report(some...))
	}
	w.cut(w.linkAt("w", "e"))
	w.outage(10 * time.Second)
	w.want("w m e", trace.Delivered)
}

// The services lose their only link for a moment. A path that has another way is mended in two rounds.
func TestServicesReturnWithTheirLinkAsFastAsTheyAreMended(t *testing.T) {
	t.Parallel()
	const services = 2048
	outage := func(cause func(*world, uint32)) time.Duration {
		w, edit := wired(t, "w-m:10 m-e:10 w-e:10"), new(pb.PlanEdit)
		for i := range services - 1 {
			block := netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 0}), 24)
			edit.Services = append(edit.Services, w.service(fmt.Sprint("v", i), block, "w", "e"))
		}
		w.Commit(w.Change(edit))
		if w.run(64); w.out() > 0 {
			t.Fatal("the services are not laid")
		}
		cause(w, w.linkAt("w", "e"))
		return w.outage(time.Minute)
	}
	mended := outage(func(w *world, link uint32) { w.cut(link) })
	returned := outage(func(w *world, link uint32) {
		w.cut(w.linkAt("w", "m"))
		w.cut(link)
		w.step()
		w.raise(link, 0)
	})
	if returned > mended {
		t.Errorf("they return in %v, and are mended in %v", returned, mended)
	}
}

// In each case the first switch has a path that works when it takes a drop that was decided a moment before.
func TestNoChangeOfRulesBreaksAPathThatWorks(t *testing.T) {
	t.Parallel()
	var dropped time.Duration
	for name, decideDrop := range map[string]func(*world) *pb.RuleChange{
		"the only way returns": func(w *world) *pb.RuleChange {
			w.cut(w.linkAt("m", "e"))
			drop := w.intercept()[w.id("w")]
			w.raise(w.linkAt("m", "e"), 0)
			return drop
		},
		// Until its survey, the view has its old first rule, which is sent a repair. The survey then shows no first rule.
		"the first switch has lost power": func(w *world) *pb.RuleChange {
			w.wipe(int(w.id("w")))
			w.cut(w.linkAt("w", "m"))
			turn := w.nextChangeFor("w")
			w.report(int(w.id("w")))
			drop := w.intercept()[w.id("w")]
			w.write("w", turn)
			w.outage(time.Second)
			return drop
		},
	} {
		w := wired(t, "w-m:1 m-e:1 w-x:1 x-m:1")
		w.settle()
		drop := decideDrop(w)
		if w.out() > 0 {
			t.Fatalf("%s: the path does not work", name)
		}
		if drop != nil {
			w.write("w", drop)
		}
		dropped += w.outage(time.Second)
	}
	if dropped > 0 {
		t.Errorf("sound paths drop for %v", dropped)
	}
}

// The fork takes its turn up to two cycles late. The packets that it sent just before are still on the old way.
func TestTheOldWayStaysForASecondAfterTheTurnIsReported(t *testing.T) {
	t.Parallel()
	shortest := time.Second
	for late := range 2 * 64 {
		w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2")
		w.run(3)
		w.devices[w.id("w")].deaf = true
		w.raise(w.linkAt("w", "m"), 20)
		turn := w.nextChangeFor("w")
		w.run(late)
		w.want("w m e", trace.Delivered)
		w.write("w", turn)
		w.want("w x e", trace.Delivered)
		var stayed time.Duration
		for ; stayed < shortest && len(w.devices[w.id("m")].flows) > 0; stayed += forwarding.Tick {
			w.step()
		}
		shortest = stayed
	}
	if shortest < time.Second {
		t.Errorf("the old way stays for only %v", shortest)
	}
}

func TestAServiceThatGetsAnotherLastSwitchDropsNothing(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-x:1")
	w.settle()
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", prefix, "w", "x")}}))
	var dropped time.Duration
	for range 16 {
		if w.step(); w.fromWest().Fate != trace.Delivered {
			dropped += forwarding.Tick
		}
	}
	w.want("w m x", trace.Delivered)
	if dropped > 0 {
		t.Errorf("it drops for %v", dropped)
	}
	w.checkSettled()
}

// In each case a sound way exists, on which every switch that needs a new rule would take it.
func TestARepairWaitsForNoSwitchThatItCanDoWithout(t *testing.T) {
	t.Parallel()
	stuck := 0
	for name, broken := range map[string]func() *world{
		"three deaf switches": func() *world {
			w := wired(t, "w-e:1 w-a:1 a-e:1 w-b:2 b-e:2 w-c:3 c-e:3 w-d:4 d-e:4")
			w.settle()
			for _, sw := range []string{"a", "b", "c"} {
				w.devices[w.id(sw)].deaf = true
			}
			w.cut(w.linkAt("w", "e"))
			return w
		},
		"a deaf end, and another firewall": func() *world {
			w := wired(t, "w-m:1 m-e:1 m-fw:1 m-x:2")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: "firewall"}}}))
			w.settle()
			w.want("w m fw m e", trace.Delivered)
			w.devices[w.id("e")].deaf = true
			w.cut(w.linkAt("m", "fw"))
			return w
		},
		"a cut behind a switch that is not back from a recovery": func() *world {
			w := wired(t, "w-m:1 m-e:1 w-x:5 x-e:5")
			w.settle()
			w.restore(w.View)
			for _, sw := range []string{"w", "x", "e"} {
				w.bootAgain(sw)
				w.survey(sw)
			}
			w.Commit(w.S[w.id("e")].Report(w.S[w.id("e")].Down("m")))
			return w
		},
	} {
		w := broken()
		if w.out() == 0 {
			t.Fatalf("%s: the path is not broken", name)
		}
		if w.outage(10 * time.Second); w.out() > 0 {
			t.Log("not mended:", name)
			stuck++
		}
	}
	known.Bug(t, "mend-waits-for-deaf-switch", "repairs, of three, that are not made in 10 s", stuck, 1)
}

// The table has room for the old first rule, and so for one of the two new ones.
func TestHalfOfASplitPrefixIsCarriedInAFullTable(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	w.settle()
	first := w.devices[w.id("w")]
	room := len(first.flows)
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{
		w.service("web", netip.MustParsePrefix("10.1.0.0/17"), "w", "e"), w.service("mail", netip.MustParsePrefix("10.1.128.0/17"), "w", "e"),
	}}))
	first.deaf = true
	for range 64 {
		w.step()
		if change := w.decide()[w.id("w")]; change != nil {
			trial := device{flows: maps.Clone(first.flows)}
			if trial.install(change); len(trial.flows) <= room {
				w.write("w", change)
			}
		}
	}
	if w.out() != 1 {
		t.Errorf("%d services are out", w.out())
	}
}
