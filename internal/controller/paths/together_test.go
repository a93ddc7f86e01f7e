package paths_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// bothWays returns a world with a firewall each way between a and z, which hang on m. Each link named has a capacity, in millions.
func bothWays(t *testing.T, links string, capacities map[string]plan.Rate) *world {
	n := network(links)
	for i, l := range n.Links {
		n.Links[i].Capacity = capacities[l.A+"-"+l.B] * mega
	}
	n.Policies = []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: "firewall"}, {FromRegion: "south", ToRegion: "north", Via: "firewall"}}
	return newWorld(t, n, 1)
}

// sell gives the operators 20M from a to z, or back.
func (w *world) sell(names ...string) {
	edit := new(pb.PlanEdit)
	for _, name := range names {
		s := w.service(name, "10.0.0.0/8", "a", "z", nil)
		if s.Bandwidth = 20 * mega; name == "back" {
			s.From, s.To = s.To, s.From
		}
		edit.Services = append(edit.Services, s)
	}
	w.edit(edit)
}

func (w *world) expectWays(want string) {
	w.tb.Helper()
	if got := w.half(0) + ", " + w.half(1); got != want {
		w.tb.Fatalf("they go %q, and not %q", got, want)
	}
}

const hub = "a-m m-z m-f1 m-f2:20"

func TestBothDirectionsTakeTheFirewallThatHasRoomForBoth(t *testing.T) {
	for _, orders := range [][][]string{{{"back", "pay"}}, {{"pay"}, {"back"}}, {{"back"}, {"pay"}}} {
		w := bothWays(t, hub, map[string]plan.Rate{"m-f1": 30, "m-f2": 100})
		for _, names := range orders {
			w.sell(names...)
			if !w.settle() {
				t.Fatal("they do not settle")
			}
		}
		w.expectWays("z m f2 m a, a m f2 m z")
	}
}

func TestADirectionWaitsSoonerThanTakeAnotherFirewall(t *testing.T) {
	w := bothWays(t, hub, map[string]plan.Rate{"m-f1": 30, "m-f2": 30})
	w.sell("pay")
	w.settle()
	w.sell("back")
	w.settle()
	w.expectWays(", a m f1 m z")
	w.setCapacity("m", "f2", 40)
	w.settle()
	w.expectWays("z m f2 m a, a m f2 m z")
}

func TestBothDirectionsLeaveAnOverbookedFirewallTogether(t *testing.T) {
	w := bothWays(t, hub+" m-f3:30", map[string]plan.Rate{"m-f1": 100, "m-f2": 30, "m-f3": 100})
	w.sell("back", "pay")
	w.settle()
	w.setCapacity("m", "f1", 30)
	w.settle()
	w.expectWays("z m f3 m a, a m f3 m z")
	w.setCapacity("m", "f1", 100)
	w.settle()
	w.device("f1").dead = true
	w.settle()
	w.expectWays("z m f3 m a, a m f3 m z")
}

func TestANewReverseOverbooksNothing(t *testing.T) {
	w := bothWays(t, "a-f1 f1-z a-f2:20 f2-z", map[string]plan.Rate{"a-f1": 30, "a-f2": 30})
	web := w.service("web", "11.0.0.0/8", "a", "z", nil)
	web.Bandwidth = 20 * mega
	w.sell("pay")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{web}})
	w.settle()
	w.sell("back")
	if w.pass(40 * time.Second); w.half(1) == "" || w.half(2) == "" {
		t.Fatalf("the older two go %q and %q", w.half(1), w.half(2))
	}
}

func TestOneOfAPairCarriesThoughTheSearchForBothMeetsManyFullLinks(t *testing.T) {
	links := []string{"w-a0:1 w-b0:1 a12-z:1"}
	for i := range 13 {
		if links = append(links, fmt.Sprintf("a%d-b%[1]d:5", i)); i < 12 {
			links = append(links, fmt.Sprintf("a%[1]d-a%[2]d:10 b%[1]d-b%[2]d:20", i, i+1))
		}
	}
	n := network(strings.Join(links, " "))
	for i, l := range n.Links {
		if l.Cost >= 10 {
			n.Links[i].Capacity = 10 * mega
			l.APort, l.BPort, l.Cost = l.APort+"+", l.BPort+"+", l.Cost+1
			n.Links = append(n.Links, l)
		}
	}
	w := newWorld(t, n, 1)
	edit := new(pb.PlanEdit)
	for i := range 2 {
		edit.Services = append(edit.Services, w.service(fmt.Sprint("p", i), fmt.Sprintf("1%d.0.0.0/8", i), "w", "z", &pb.ServiceConstraints{DiverseFrom: fmt.Sprint("p", 1-i)}))
		edit.Services[i].Bandwidth = 20 * mega
	}
	w.edit(edit)
	if w.settle(); w.down() != 1 {
		t.Fatalf("%d are down", w.down())
	}
}

func TestTheHalfThatCarriesKeepsTheOnlyWay(t *testing.T) {
	reboot := func(name string) func(*world) {
		return func(w *world) {
			w.device(name).restart(true)
			w.cut[w.link(name, "f")] = true
			w.pass(3 * time.Second)
			clear(w.cut)
		}
	}
	for name, upset := range map[string]func(*world){
		"a new policy": func(w *world) {
			w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}})
		},
		"a boot of the ingress": reboot("a"),
		"a boot of the egress":  reboot("z"),
	} {
		for trial := range 24 {
			w, holder := newWorld(t, network("a-f f-z"), 1), trial%2
			put := func(i int, c *pb.ServiceConstraints) *pb.PlanService {
				return w.service(fmt.Sprint("p", i), fmt.Sprintf("1%d.0.0.0/8", i), "a", "z", c)
			}
			w.edit(&pb.PlanEdit{Services: []*pb.PlanService{put(holder, nil)}})
			w.settle()
			w.edit(&pb.PlanEdit{Services: []*pb.PlanService{put(0, &pb.ServiceConstraints{DiverseFrom: "p1"}), put(1, &pb.ServiceConstraints{DiverseFrom: "p0"})}})
			w.settle()
			w.report(time.Duration(trial/2)*10*paths.Tick, 1)
			upset(w)
			for range 25 {
				w.tick()
			}
			if !w.settle() || w.half(holder) != "a f z" {
				t.Errorf("p%d carried, and after %s they go %q and %q", holder, name, w.half(0), w.half(1))
				break
			}
		}
	}
}
