package forwarding_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var passing = netip.MustParseAddr("11.0.0.1")

// inTransit is a world in which the operators' own flows bring unlabelled packets from w to m, on their way to the firewall.
func inTransit(t *testing.T) *world {
	net := wiring(t, "w-m:1 m-fw:5 fw-e:5 m-e:1")
	for i, s := range net.Switches {
		net.Switches[i].Region = s.Name
	}
	net.Switches[net.Index()["fw"]].Role = netfile.Firewall
	net.Policies = []netfile.Policy{{FromRegion: "w", ToRegion: "e", Via: netfile.Firewall}}
	return newWorld(t, net)
}

func (w *world) wantFromM(in plan.Attachment, to netip.Addr, delivered bool) {
	w.t.Helper()
	if _, way := w.sendFrom("m", in, to); (way.Fate == trace.Delivered) != delivered {
		w.t.Errorf("a packet from %v to %v is %s after %v", in, to, way.Fate, way.Switches())
	}
}

func TestAnApplicationTakesNoPassingPacketRoundItsFirewall(t *testing.T) {
	t.Parallel()
	w := inTransit(t)
	w.put(w.service("own", netip.MustParsePrefix("12.0.0.0/8"), "m", "e"))
	w.Grant(&pb.PlanGrant{Name: "other"}).Write(viewtest.Put("harmless", "13.0.0.0/8", "m", "fw"))
	shop := w.Grant(&pb.PlanGrant{Name: "shop"})
	shop.Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
	for round := range 16 {
		if round == 8 {
			w.wipe(int(w.id("m")))
			w.report(int(w.id("m")))
		}
		w.runPurely(1)
		for _, vlan := range []uint16{0, 7} {
			if _, way := w.sendFrom("m", plan.Attachment{Port: "w", VLAN: vlan}, passing); way.Fate == trace.Delivered && !slices.Contains(way.Switches(), "fw") {
				t.Fatalf("in round %d, VLAN %d goes by %v", round, vlan, way.Switches())
			}
		}
	}
	w.wantFromM(plan.Attachment{Port: "host"}, passing, true)
	w.wantFromM(plan.Attachment{Port: "w"}, netip.MustParseAddr("12.0.0.1"), true)
	w.wantFromM(plan.Attachment{Port: "w"}, netip.MustParseAddr("13.0.0.1"), true)
	shop.Write(viewtest.Remove("short"))
	if w.settle(); len(w.guards("m")) > 0 {
		t.Errorf("%v are left", w.guards("m"))
	}
}

func TestAnApplicationLosesPassingPacketsWithTheChangeThatForbidsThem(t *testing.T) {
	t.Parallel()
	policy := func(from, via string) *pb.PlanEdit {
		return &pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: from, ToRegion: "e", ViaRole: via}}}
	}
	grant := func(sites ...*pb.PlanSite) *pb.PlanEdit {
		return &pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "shop", Sites: sites}}}
	}
	ids := inTransit(t)
	link := &pb.PlanLink{A: uint32(ids.id("w")), APort: "m", B: uint32(ids.id("m")), BPort: "w", Floor: 1}
	for name, edits := range map[string]struct{ allows, forbids *pb.PlanEdit }{
		"a new policy":        {policy("w", ""), policy("w", "firewall")},
		"its own policy goes": {policy("m", "firewall"), policy("m", "")},
		"a longer policy":     {&pb.PlanEdit{Policies: append(policy("m", "firewall").Policies, policy("w", "firewall").Policies...)}, policy("w", "firewall;edge")},
		"a narrower grant":    {grant(&pb.PlanSite{}, &pb.PlanSite{Switch: "m", Port: "w"}), grant()},
		"a new link":          {&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: link.A, Port: link.APort}}}, &pb.PlanEdit{Wire: []*pb.PlanLink{link}}},
	} {
		for _, port := range []string{"", "w"} {
			t.Run(fmt.Sprintf("%s, from the port %q", name, port), func(t *testing.T) {
				w, put := inTransit(t), viewtest.Put("short", "11.0.0.0/8", "m", "e")
				shop := w.Grant(&pb.PlanGrant{Name: "shop"})
				put.Put.From.Port = port
				shop.Write(put)
				for range 2 {
					w.Commit(w.Change(edits.allows))
					w.runPurely(8)
					w.wantFromM(plan.Attachment{Port: "w"}, passing, true)
					w.Commit(w.Change(edits.forbids))
					w.runPurely(2) // A switch is sent its withdrawals first.
					if w.wantFromM(plan.Attachment{Port: "w"}, passing, false); port != "" {
						w.wantWay(shop, "short", forwarding.TakesTransit.String())
					}
					w.settle()
				}
			})
		}
	}
}

// The new last switch takes no rules, so an old path that could stay would.
func TestAMovedServiceLeavesNoPathThatItsBarsNoLongerCover(t *testing.T) {
	t.Parallel()
	w := inTransit(t)
	shop := w.Grant(&pb.PlanGrant{Name: "shop"})
	shop.Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
	w.settle()
	w.devices[w.id("fw")].full = true
	shop.Write(viewtest.Put("short", "11.0.0.0/8", "m", "fw"))
	for range 8 {
		w.runPurely(1)
		w.wantFromM(plan.Attachment{Port: "w"}, passing, false)
	}
}

func TestOnlyAnOwnersOwnPathStaysWhileAnotherLastSwitchIsAwaited(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ former, next string }{{"a", "a"}, {"a", "b"}, {"a", ""}, {"", "b"}, {"", ""}} {
		w := wired(t, "w-e:1 w-x:1")
		apps := map[string]*viewtest.Application{"a": w.Grant(&pb.PlanGrant{Name: "a"}), "b": w.Grant(&pb.PlanGrant{Name: "b"})}
		put := func(owner, last string) {
			if owner == "" {
				w.put(w.service("s", netip.MustParsePrefix("11.0.0.0/8"), "w", last))
			} else {
				apps[owner].Write(viewtest.Put("s", "11.0.0.0/8", "w", last))
			}
		}
		put(c.former, "e")
		w.settle()
		switch w.devices[w.id("x")].full = true; c.former {
		case c.next:
		case "":
			w.put(&pb.PlanService{Name: "s"})
		default:
			apps[c.former].Write(viewtest.Remove("s"))
		}
		put(c.next, "x")
		w.runPurely(4)
		if _, way := w.sendFrom("w", plan.Attachment{Port: "host"}, passing); (way.Fate == trace.Delivered) != (c.former == c.next) {
			t.Errorf("from the owner %q to %q, a packet is %s after %v", c.former, c.next, way.Fate, way.Switches())
		}
	}
}

func TestAnyOneSwitchStopsAPathWhoseFirstSwitchTakesNoNewBar(t *testing.T) {
	t.Parallel()
	for _, fault := range []func(*device) *bool{func(d *device) *bool { return &d.deaf }, func(d *device) *bool { return &d.full }} {
		w := inTransit(t)
		policy := func(via string) {
			w.Commit(w.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "w", ToRegion: "e", ViaRole: via}}}))
		}
		policy("")
		w.Grant(&pb.PlanGrant{Name: "shop"}).Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
		w.settle()
		*fault(w.devices[w.id("m")]) = true
		policy("firewall")
		for range 64 {
			w.runPurely(1)
			w.wantFromM(plan.Attachment{Port: "w"}, passing, false)
		}
		*fault(w.devices[w.id("m")]) = false
		w.runPurely(8)
		w.wantFromM(plan.Attachment{Port: "w"}, passing, false)
		w.wantFromM(plan.Attachment{Port: "host"}, passing, true)
	}
}

// The operators' new service needs the wide bars to make way for finer ones, and the switch reports a flow at a time.
func TestAChangeInTheShapeOfBarsStopsNoPath(t *testing.T) {
	t.Parallel()
	w := inTransit(t)
	w.Grant(&pb.PlanGrant{Name: "shop"}).Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
	w.settle()
	w.put(w.service("own", netip.MustParsePrefix("12.0.0.0/8"), "m", "e"))
	m := w.devices[w.id("m")]
	for range 128 {
		w.checkPure(w.decide())
		if len(m.unreported) == 0 && len(m.inbox) > 0 {
			m.install(m.inbox[0])
		}
		first := min(1, len(m.unreported))
		untold := slices.Clone(m.unreported[first:])
		m.inbox, m.unreported = nil, m.unreported[:first]
		w.deliver()
		m.unreported = untold
		w.wantFromM(plan.Attachment{Port: "host"}, passing, true)
	}
	w.wantFromM(plan.Attachment{Port: "w"}, netip.MustParseAddr("12.0.0.1"), true)
}

// atAnOldAgent has an application's service start at a switch whose agent takes no bars. It returns the flow that says so.
func atAnOldAgent(t *testing.T) (*world, *pb.Flow) {
	w, trap := inTransit(t), &pb.Flow{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}}
	w.write("m", &pb.RuleChange{Set: []*pb.Flow{trap, rule.TokenGate("e")}})
	w.Grant(&pb.PlanGrant{Name: "shop"}).Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
	w.settle()
	return w, trap
}

func TestAnOldAgentGivesAnApplicationNoPassingPacket(t *testing.T) {
	t.Parallel()
	w, _ := atAnOldAgent(t)
	_, way := w.sendFrom("m", plan.Attachment{Port: "w"}, passing)
	known.Wrong(t, "old-agent-takes-no-bars", way.Fate == trace.Delivered, false, true)
}

func TestTheUpgradeOfAnAgentBringsItsBarsAndStopsNoPath(t *testing.T) {
	t.Parallel()
	w, trap := atAnOldAgent(t)
	trap = proto.CloneOf(trap)
	trap.Actions = []*pb.Action{{Kind: &pb.Action_Other{Other: rule.ToAgent}}}
	w.write("m", &pb.RuleChange{Set: []*pb.Flow{trap}})
	for range 128 {
		w.runPurely(1)
		w.wantFromM(plan.Attachment{Port: "host"}, passing, true)
	}
	w.wantFromM(plan.Attachment{Port: "w"}, passing, false)
}

func TestThePreviewNamesTheServicesThatANewBarCovers(t *testing.T) {
	t.Parallel()
	w := inTransit(t)
	sites := []*pb.PlanSite{{}, {Switch: "m", Port: "w"}}
	w.Grant(&pb.PlanGrant{Name: "a", Sites: sites}).Write(
		viewtest.Put("short", "11.0.0.0/8", "m", "e"), viewtest.Put("beside", "12.0.0.0/8", "m", "fw"), viewtest.Put("elsewhere", "13.0.0.0/8", "e", "fw"))
	for want, edit := range map[string]func(*change.Draft){
		"a/beside a/short": func(d *change.Draft) { d.Grant(&pb.PlanGrant{Name: "a", Sites: sites[:1]}) },
		"a/elsewhere": func(d *change.Draft) {
			d.SetPolicy(netfile.Policy{FromRegion: "w", ToRegion: "fw", Via: netfile.Firewall})
		},
	} {
		d := change.NewDraft(w.View.Plan())
		edit(d)
		p := must.Get(d.Finish(""))
		p.Cabling = w.cabling()
		if got := must.Get(change.EffectOf(p, time.UnixMicro(w.View.Time()))).Barred; strings.Join(slices.Sorted(slices.Values(got)), " ") != want {
			t.Errorf("it names %v; want %s", got, want)
		}
	}
}

// The old path needs no bar and the new one does. One switch has no room: the first for that bar, or the last for the path.
func TestAnOldPathStaysWhileItsHeirAwaitsABar(t *testing.T) {
	t.Parallel()
	for _, full := range []string{"m", "e"} {
		w := inTransit(t)
		shop := w.Grant(&pb.PlanGrant{Name: "shop"})
		shop.Write(viewtest.Put("short", "11.0.0.0/8", "m", "fw"))
		w.settle()
		w.devices[w.id(full)].full = true
		shop.Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
		for range 8 {
			w.runPurely(1)
			if _, way := w.sendFrom("m", plan.Attachment{Port: "host"}, passing); way.Fate != trace.Delivered || slices.Contains(way.Switches(), "e") {
				t.Fatalf("with %s full, a packet is %s after %v", full, way.Fate, way.Switches())
			}
		}
		w.devices[w.id(full)].full = false
		w.settle()
		w.wantWay(shop, "short", "m e")
		w.wantFromM(plan.Attachment{Port: "w"}, passing, false)
	}
}
