package paths_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rewrite puts a service again, with a change.
func (s shop) rewrite(name string, change func(*pb.ServiceSpec)) {
	service, _ := s.View.Service(s.app.ID, name)
	spec := s.View.Plan().Spec(service)
	change(spec)
	s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
	if now, _ := s.View.Service(s.app.ID, name); now == service {
		s.tb.Fatalf("%v was not taken", spec)
	}
}

// pass goes on for some time.
func (w *world) pass(d time.Duration) {
	for range d / longest {
		w.step(longest)
	}
}

// rewrites are changes that ask for no other room.
var rewrites = map[string]func(*pb.ServiceSpec){
	"MAC":        func(s *pb.ServiceSpec) { s.ToMac = strings.Replace(s.ToMac, "02:", "06:", 1) },
	"last VLAN":  func(s *pb.ServiceSpec) { s.To.Vlan++ },
	"first VLAN": func(s *pb.ServiceSpec) { s.From.Vlan++ },
	"prefix":     func(s *pb.ServiceSpec) { s.Prefix = strings.Replace(s.Prefix, "10.", "11.", 1) },
	"constraint": func(s *pb.ServiceSpec) { s.Constraints = &pb.ServiceConstraints{MaxCost: 1000} },
}

func TestARewriteCostsAServiceNeitherItsRoomNorItsPlace(t *testing.T) {
	for name, change := range rewrites {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, "a-z")
			s.put("filler", "10.0.0.0/8 50M", "a")
			s.put("older", "10.0.0.0/8 70M", "a")
			s.put("works", "10.0.0.0/8 40M", "a")
			s.put("younger", "10.0.0.0/8 70M", "a")
			s.settle()
			s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("filler")))
			s.rewrite("older", change)
			s.rewrite("works", change)
			s.settle()
			s.stands("older: no_capacity at a:z, works: a z 40M, younger: no_capacity at a:z")
			s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("works")))
			s.settle()
			s.stands("older: a z 70M, younger: no_capacity at a:z")
		})
	}
}

func TestTheOperatorsComeFirstInEveryCluster(t *testing.T) {
	// A cluster with a seed counts from 1. In half of the others, the applications have the lower numbers.
	for lower := map[bool]bool{}; len(lower) < 2; {
		s := shopUnder(t, "a-z", bootstrap.Options{})
		s.put("filler", "10.0.0.0/8 80M", "a")
		s.put("theirs", "10.0.0.0/8 80M", "a")
		s.settle()
		ours := s.service("ours", "12.0.0.0/8", "a", "z", nil)
		ours.Bandwidth = 80 * mega
		s.edit(&pb.PlanEdit{Services: []*pb.PlanService{ours}})
		s.settle()
		s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("filler")))
		s.settle()
		s.expect("a z")
		theirs, _ := s.View.Service(s.app.ID, "theirs")
		lower[theirs.ID < s.pay().ID] = true
	}
}

func TestABootGrantsNoRaiseAndTakesNoRoom(t *testing.T) {
	for _, booting := range []string{"a", "z", "f", "a z", "a f z"} {
		t.Run(booting, func(t *testing.T) {
			s := newShop(t, "a-f f-m b-m m-n n-z n-y")
			s.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}})
			aside := func(name, carries string) {
				spec := s.spec(name, carries, "b")
				spec.To.Switch = "y"
				s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
			}
			aside("pay", "10.0.0.0/8 50M")
			aside("waits", "10.0.0.0/8 60M")
			s.put("web", "10.0.0.0/8 40M", "a")
			s.settle()
			s.put("web", "10.0.0.0/8 90M", "a")
			aside("waits", "10.0.0.0/8 20M")
			s.pass(15 * time.Second)
			const settled = "pay: b m n y 50M, waits: no_capacity at m:n, web: a f m n z 40M not_raised at m:n"
			s.stands(settled)
			for name := range strings.FieldsSeq(booting) {
				s.device(name).restart(true)
				for _, l := range s.links() {
					s.cut[wireOf(l)] = s.cut[wireOf(l)] || l.A == s.id(name) || l.B == s.id(name)
				}
			}
			s.pass(3 * time.Second)
			clear(s.cut)
			for range 150 {
				if s.step(longest); s.overbooked() != 0 {
					t.Fatal("a link is overbooked")
				}
			}
			s.stands(settled)
		})
	}
}

func TestANewEgressOverbooksNothing(t *testing.T) {
	n := network("a-m m-z a-b")
	for i := range n.Links {
		n.Links[i].Capacity = 100 * mega
	}
	w := newWorld(t, n, 1)
	s := shop{w, w.Grant(&pb.PlanGrant{Name: "shop", Sites: []*pb.PlanSite{{}, {Port: segment.HandOver}}})}
	s.commit(time.Millisecond, s.app.Sign(viewtest.Put("pay", "10.0.0.0/8 80M", "a", "z"), viewtest.Put("web", "11.0.0.0/8 80M", "a", "b")))
	s.settle()
	s.rewrite("web", func(spec *pb.ServiceSpec) { spec.To.Switch = "z" })
	s.settle()
	s.stands("pay: a m z 80M, web: no_capacity at a:m")
}

// squeeze has a cut put hit beside stays, on the link m-z.
func squeeze(t *testing.T, links string) shop {
	s := newShop(t, "a-z a-m m-z "+links)
	s.put("hit", "10.0.0.0/8 80M", "a")
	s.put("stays", "10.0.0.0/8 80M", "b")
	s.pass(15 * time.Second)
	s.cut[s.link("a", "z")] = true
	return s
}

func TestNoRewriteOrRerouteChangesWhoCameLastOrWhen(t *testing.T) {
	changes := map[string]func(s shop, name string){
		"lower rate": func(s shop, name string) {
			s.rewrite(name, func(spec *pb.ServiceSpec) { spec.Prefix = "10.0.0.0/8 70M" })
		},
		"reroute": func(s shop, name string) {
			s.cut[s.link(map[string]string{"hit": "a", "stays": "b"}[name], "m")] = true
		},
	}
	for _, kind := range []string{"MAC", "constraint"} {
		changes[kind] = func(s shop, name string) { s.rewrite(name, rewrites[kind]) }
	}
	for kind, change := range changes {
		for _, name := range []string{"hit", "stays"} {
			t.Run(kind+" of "+name, func(t *testing.T) {
				s := squeeze(t, "b-m b-c c-m a-d d-m")
				s.pass(15 * time.Second)
				change(s, name)
				if s.pass(12 * time.Second); s.down() != 0 {
					t.Fatal("one is stopped early")
				}
				s.pass(8 * time.Second)
				hit, _ := s.View.Service(s.app.ID, "hit")
				if s.way(hit) != "" || s.down() != 1 {
					t.Fatalf("hit goes %q, and %d are down", s.way(hit), s.down())
				}
			})
		}
	}
}

func TestAServiceWhoseLinkIsUnwiredComesLast(t *testing.T) {
	s := newShop(t, "a-b b-z a-z")
	s.put("gold", "10.0.0.0/8 10M", "a")
	s.put("basic", "10.0.0.0/8 70M", "a")
	s.settle()
	s.put("gold", "10.0.0.0/8 80M", "a")
	s.pass(15 * time.Second)
	s.edit(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(s.id("a")), Port: "b"}}})
	s.pass(40 * time.Second)
	s.stands("basic: a z 70M, gold: no_capacity at a:z")
}

func TestANewIngressThatBootsOverbooksNothing(t *testing.T) {
	s := newShop(t, "w-b b-z n-a a-z")
	s.put("web", "10.0.0.0/8 80M", "w")
	s.put("pay", "10.0.0.0/8 80M", "a")
	s.device("n").dead = true
	s.pass(15 * time.Second)
	s.rewrite("web", func(spec *pb.ServiceSpec) { spec.From.Switch = "n" })
	s.pass(2 * time.Second)
	s.device("n").restart(true)
	s.settle()
	s.stands("pay: a z 80M, web: no_capacity at a:z")
}

func TestALinkThatReturnsGoesToNoServiceThatOnlyGainsByIt(t *testing.T) {
	for phase := range 16 {
		s := squeeze(t, "b-m c-a:1 c-z:100")
		s.setCapacity("c", "z", 0)
		for i := range 64 {
			spec := s.spec(fmt.Sprint("dear", i), "10.0.0.0/8 25M", "c")
			spec.Constraints = &pb.ServiceConstraints{AvoidSwitches: []string{"m"}}
			s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
		}
		s.setCapacity("c", "a", 50)
		s.pass(5 * time.Second)
		for range phase {
			s.tick()
		}
		clear(s.cut)
		for range 20 {
			s.tick()
		}
		if hit, _ := s.View.Service(s.app.ID, "hit"); s.way(hit) != "a z" {
			t.Fatalf("hit goes %q", s.way(hit))
		}
	}
}

func TestALoweredCapacityStopsTheLastToComeThoughAnotherWasRewritten(t *testing.T) {
	for name, change := range rewrites {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, "a-z")
			for _, name := range []string{"first", "second"} {
				s.put(name, "10.0.0.0/8 40M", "a")
				s.pass(35 * time.Second)
			}
			s.rewrite("first", change)
			s.settle()
			s.setCapacity("a", "z", 50)
			s.settle()
			s.stands("first: a z 40M, second: no_capacity at a:z")
		})
	}
}

func TestALinkThatReturnsGoesToTheServiceThatOverbooks(t *testing.T) {
	for phase := range 16 {
		s := squeeze(t, "b-m")
		s.pass(3 * time.Second)
		s.put("waits", "10.0.0.0/8 80M", "a")
		s.pass(3 * time.Second)
		for range phase {
			s.tick()
		}
		clear(s.cut)
		s.put("new", "10.0.0.0/8 80M", "a")
		for range 50 {
			s.tick()
		}
		s.pass(40 * time.Second)
		s.stands("hit: a z 80M, new: no_capacity at a:z, stays: b m z 80M, waits: no_capacity at a:z")
	}
}

func TestRoomIsSoldAgainOnlyOnceItsPolicerIsLowered(t *testing.T) {
	for _, c := range []struct{ carries, deaf string }{{"10.0.0.0/8", "a"}, {netfile.Line, "a"}, {netfile.Line, "y"}} {
		s := newShop(t, "a-m m-z z-y")
		put := func(name, carries, from, to string) {
			spec := s.spec(name, carries, from)
			spec.To.Switch = to
			s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
		}
		put("web", c.carries+" 80M", "a", "y")
		put("late", netfile.Line+" 80M", "m", "z")
		s.settle()
		s.device(c.deaf).deaf = true
		put("web", c.carries+" 10M", "a", "y")
		s.settle()
		late, _ := s.View.Service(s.app.ID, "late")
		if fullest := s.ask(&pb.ServicesQuestion{Links: 1}).Fullest; s.way(late) != "" || fullest[0].Reserved != 80*mega {
			t.Errorf("%v: late goes %q, and the fullest link is %v", c, s.way(late), fullest)
		}
		s.device(c.deaf).deaf = false
		s.settle()
		s.stands("late: m z 80M, web: a m z y 10M")
	}
}

func TestARemovedServiceKeepsItsRoomWhileItsIngressForwardsWithNoAgent(t *testing.T) {
	s := newShop(t, "a-m m-z")
	s.put("web", "10.0.0.0/8 80M", "a")
	s.put("late", "10.0.0.0/8 80M", "m")
	s.settle()
	silent := segment.Condition{Kind: segment.NoAgent, Port: "a"}
	s.device("a").deaf, s.device("m").faults[silent] = true, true
	s.settle()
	s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("web")))
	s.settle()
	s.stands("late: no_capacity at m:z")
	s.device("a").deaf, s.device("m").faults[silent] = false, false
	s.settle()
	s.stands("late: m z 80M")
}

func TestLinksCountsNothingOfARevokedIngress(t *testing.T) {
	s := newShop(t, "a-m m-z")
	s.put("big", "e-line 60M", "a")
	s.settle()
	s.device("a").dead = true
	s.settle()
	revoke := plan.WireSwitch(s.View.Plan().Switch(s.id("a")).Row())
	revoke.Revoke = true
	s.edit(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{revoke}})
	s.put("other", "e-line 70M", "m")
	s.settle()
	if fullest := s.ask(&pb.ServicesQuestion{Links: 1}).Fullest; s.down() != 1 || fullest[0].Reserved != 70*mega {
		t.Errorf("%d are down, and the fullest link is %v", s.down(), fullest)
	}
}

func TestServicesThatCannotBePlacedHoldUpNoOther(t *testing.T) {
	avoid := func(name string) *pb.ServiceConstraints { return &pb.ServiceConstraints{AvoidSwitches: []string{name}} }
	for name, c := range map[string]struct {
		count       int
		carries     string
		constraints *pb.ServiceConstraints
		trouble     func(shop)
	}{
		"their ingress has booted, and they have no lawful path": {300, "10.0.0.0/8 10k", avoid("b"), func(s shop) {
			s.cut[s.link("a", "m")] = true
			s.device("a").restart(true)
		}},
		"they need a link twice":                 {1100, "e-line 30M", nil, func(shop) {}},
		"they need it twice, under a constraint": {300, "e-line 30M", avoid("b"), func(shop) {}},
		"their ingress takes no rule":            {300, "10.0.0.0/8 10k", avoid("b"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "a-m m-z m-f a-b b-m x-y x-v v-y")
			s.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}})
			crowd := s.Grant(&pb.PlanGrant{Name: "crowd", Services: 2000, ServicesPerSwitch: 2000, Rate: 30_000})
			var operations []*pb.Operation
			for i := range c.count {
				operations = append(operations, &pb.Operation{Put: s.spec(fmt.Sprint(i), c.carries, "a")})
				operations[i].Put.Constraints = c.constraints
			}
			s.device("a").deaf = c.trouble == nil
			s.writeAll(crowd, operations)
			if s.pass(25 * time.Second); c.trouble != nil {
				c.trouble(s)
			}
			for i, carries := range []string{"10.0.0.0/8 90M", "10.0.0.0/8 20M"} {
				spec := s.spec(fmt.Sprint("new", i), carries, "x")
				spec.To.Switch, spec.Constraints = "y", avoid("v")
				s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
			}
			s.pass(time.Second)
			s.stands("new0: x y 90M, new1: no_capacity at x:y")
			s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("new0")))
			s.pass(5 * time.Second)
			s.stands("new1: x y 20M")
		})
	}
}

func TestAThousandWaitingServicesFindRoomOnAnotherPathInSeconds(t *testing.T) {
	t.Parallel()
	s := newShop(t, "a-z a-m m-z")
	s.setCapacity("a", "m", 1)
	crowd := s.Grant(&pb.PlanGrant{Name: "crowd", Services: 2000, ServicesPerSwitch: 2000, Rate: 30_000})
	var operations []*pb.Operation
	for i := range 1000 {
		operations = append(operations, &pb.Operation{Put: s.spec(fmt.Sprint(i), "10.0.0.0/8 2M", "a")})
	}
	s.cut[s.link("a", "z")] = true
	s.setCapacity("a", "z", 2000)
	s.writeAll(crowd, operations)
	s.settle()
	clear(s.cut)
	if s.pass(2 * time.Second); s.down() > 0 {
		t.Errorf("%d are down", s.down())
	}
}

func TestFinalizingKeepsWhatWasGrantedAndRepairsGoOnBefore(t *testing.T) {
	s := shopUnder(t, "a-z a-b b-z", bootstrap.Options{Seed: 1, Rules: evidence.Rules4})
	s.put("pay", "10.0.0.0/8 60M", "a")
	s.put("web", "10.0.0.0/8 30M", "a")
	s.settle()
	s.cut[s.link("a", "z")] = true
	s.put("web", "10.0.0.0/8 90M", "a")
	s.settle()
	const settled = "pay: a b z 60M, web: a b z 30M not_raised at a:b"
	s.stands(settled)
	s.edit(&pb.PlanEdit{Rules: uint32(evidence.Rules5)})
	s.commit(paths.Tick, evidence.Rules5.Entry())
	if difference := s.differs(s.decide(nil)); difference != "" || slices.ContainsFunc(s.devices, func(d *device) bool { return len(d.inbox) > 0 }) {
		t.Fatalf("finalizing changes rules: %s", difference)
	}
	s.device("a").restart(true)
	s.settle()
	s.stands(settled)
}

func TestUntilTheUpgradeIsFinalNoRuleSaysThatItOverbooksAndThatIsUndone(t *testing.T) {
	s := shopUnder(t, "a-z a-m m-z", bootstrap.Options{Seed: 1, Rules: evidence.Rules4})
	s.put("hit", "10.0.0.0/8 60M", "a")
	s.put("stays", "10.0.0.0/8 60M", "m")
	s.overbook()
	if r := s.device("a").table.Rules[0]; r.Overbooks() {
		t.Errorf("the last release would rewrite %+v", r)
	}
	s.settle()
	s.stands("hit: no_capacity at m:z, stays: m z 60M")
}

func TestABootWhoseLinksComeUpOneByOneGivesNoRoomToAServiceThatWaits(t *testing.T) {
	for trial := range 32 {
		s := newShop(t, "a-z a-b b-z")
		for _, name := range []string{"pay", "web", "waits"} {
			s.put(name, "10.0.0.0/8 60M", "a")
		}
		s.pass(15 * time.Second)
		s.device("a").restart(true)
		s.cut[s.link("a", []string{"b", "z"}[trial%2])] = true
		for i := range 40 {
			if i == 4+trial/2 {
				clear(s.cut)
			}
			s.put(fmt.Sprint("small", i), "10.0.0.0/8 8k", "z")
			s.tick()
		}
		s.pass(45 * time.Second)
		for name, carries := range map[string]bool{"pay": true, "web": true, "waits": false} {
			if service, _ := s.View.Service(s.app.ID, name); (s.way(service) != "") != carries {
				t.Fatalf("trial %d: %s goes %q", trial, name, s.way(service))
			}
		}
	}
}

func TestANewNameCostsAServiceNoRoom(t *testing.T) {
	s := newShop(t, "a-z")
	s.put("old", "10.0.0.0/8 60M", "a")
	s.put("waits", "10.0.0.0/8 60M", "a")
	s.settle()
	renamed := s.spec("old", "10.0.0.0/8 60M", "a")
	renamed.Name = "new"
	s.commit(time.Millisecond, s.app.Sign(viewtest.Remove("old"), &pb.Operation{Put: renamed}))
	s.settle()
	s.stands("new: a z 60M, waits: no_capacity at a:z")

	own := func(name string, last byte) *pb.PlanService {
		return &pb.PlanService{Name: name, Prefix: evidence.PrefixBytes(netip.PrefixFrom(netip.AddrFrom4([4]byte{11, last}), 16)), From: uint32(s.id("z")), To: uint32(s.id("a")), Bandwidth: 60 * mega}
	}
	for _, edit := range [][]*pb.PlanService{{own("first", 1)}, {own("second", 2)}, {{Name: "first"}, own("third", 1)}} {
		s.edit(&pb.PlanEdit{Services: edit})
		s.settle()
	}
	if third, _ := s.View.Service(0, "third"); s.way(third) == "" {
		t.Error("the operators' service has lost its room with its name")
	}
}
