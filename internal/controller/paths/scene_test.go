package paths_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// network reads links such as "a-b:15", which cost 10 unless they say. A port is named after the neighbour.
// Switches whose names start with f are firewalls. The switch z is in the region south, and the others in north.
func network(links string) *netfile.Network {
	n := new(netfile.Network)
	for link := range strings.FieldsSeq(links) {
		l := netfile.Link{Cost: 10}
		_, _ = fmt.Sscan(strings.NewReplacer("-", " ", ":", " ").Replace(link), &l.A, &l.B, &l.Cost)
		l.APort, l.BPort = l.B, l.A
		n.Links = append(n.Links, l)
		for _, name := range [...]string{l.A, l.B} {
			sw := netfile.Switch{Name: name, Region: "north", Role: netfile.Core}
			if name[0] == 'f' {
				sw.Role = netfile.Firewall
			} else if name == "z" {
				sw.Region = "south"
			}
			if !slices.Contains(n.Switches, sw) {
				n.Switches = append(n.Switches, sw)
			}
		}
	}
	return n
}

// laid returns a settled world with the service "pay", from a to z.
func laid(t *testing.T, links string, via netfile.Role) *world {
	n := network(links)
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z"}}
	if via != "" {
		n.Policies = []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: via}}
	}
	w := newWorld(t, n, 1)
	w.settle()
	return w
}

const twoFirewalls = "a-f1 f1-z a-f2:20 f2-z"

func (w *world) pay() *plan.Service { return &w.View.Plan().Services()[0] }

func (w *world) device(name string) *device { return w.devices[w.id(name)] }

// linkTo returns that from a to a neighbour.
func (w *world) linkTo(b string) plan.Link {
	id, _ := w.View.Plan().LinkAt(w.id("a"), b)
	return w.View.Plan().Link(id)
}

// way returns the switches that a service's packets cross, which are none if they are lost.
func (w *world) way(s plan.Service) string {
	var names []string
	if trip := w.plane().send(probeOf(s)); trip.out != nil {
		for _, sw := range trip.switches {
			names = append(names, w.View.Plan().Switch(sw).Name)
		}
	}
	return strings.Join(names, " ")
}

// expect checks pay's way.
func (w *world) expect(want string) {
	w.tb.Helper()
	if got := w.way(*w.pay()); got != want {
		w.tb.Fatalf("the path is %q, and not %q", got, want)
	}
}

// write commits any number of operations.
func (w *world) writeAll(app *viewtest.Application, operations []*pb.Operation) {
	for some := range slices.Chunk(operations, 100) {
		w.commit(time.Millisecond, app.Sign(some...))
	}
}

// crowd writes so many services of a new application, from a to z.
func (w *world) crowd(count int, c *pb.ServiceConstraints) *viewtest.Application {
	app := w.Grant(&pb.PlanGrant{Name: "crowd", Services: 30_000, ServicesPerSwitch: 30_000, Rate: 30_000, Sites: []*pb.PlanSite{{}, {Port: segment.HandOver}}})
	operations, before := make([]*pb.Operation, count), w.View.NumServices()
	for i := range operations {
		operations[i] = viewtest.Put(fmt.Sprint(i), fmt.Sprintf("11.%d.%d.0/24", i/256, i%256), "a", "z")
		operations[i].Put.Constraints = c
	}
	if w.writeAll(app, operations); w.View.NumServices() != before+count {
		w.tb.Fatalf("there are %d services", w.View.NumServices())
	}
	return app
}

func (w *world) expectStatus(state fabric.State, why fabric.Reason, sw, port string) {
	w.tb.Helper()
	w.report(time.Millisecond, 1)
	if s := fabric.New(w.View).Status(w.pay()); s.State != state || s.Why != why || why != fabric.None && (s.Switch != w.id(sw) || s.Port != port) {
		w.tb.Fatalf("the status is %+v: %v", s, s.Why)
	}
}

// decided has the world decide a round, and returns the kinds of the steps by switch.
func (w *world) decided() map[string][]segment.Kind {
	w.report(paths.Tick, 1)
	kinds := map[string][]segment.Kind{}
	for sw, change := range w.decide(nil) {
		for _, s := range must(segment.Steps(change)) {
			name := w.View.Plan().Switch(sw).Name
			kinds[name] = append(kinds[name], segment.KindOf(s.Key))
		}
	}
	return kinds
}

// link returns the one between two switches.
func (w *world) link(a, b string) wire {
	id, planned := w.View.Plan().LinkAt(w.id(a), b)
	if !planned {
		w.tb.Fatalf("there is no link %s-%s", a, b)
	}
	return wireOf(w.View.Plan().Link(id))
}

// edit commits a change that the plan must take.
func (w *world) edit(edit *pb.PlanEdit) {
	w.tb.Helper()
	w.commit(time.Millisecond, w.Entry(must(w.Sign(w.View.Plan(), edit)).Entry()))
}

// service returns one of the operators', with no ports.
func (w *world) service(name, prefix, from, to string, c *pb.ServiceConstraints) *pb.PlanService {
	return &pb.PlanService{Name: name, Prefix: evidence.PrefixBytes(netip.MustParsePrefix(prefix)), From: uint32(w.id(from)), To: uint32(w.id(to)), Constraints: c}
}

// putPay gives pay a last switch and constraints.
func (w *world) putPay(to string, c *pb.ServiceConstraints) {
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("pay", "10.0.0.0/8", "a", to, c)}})
}

// down counts the services whose packets are lost.
func (w *world) down() (count int) {
	p := w.plane()
	for s := range w.View.Services() {
		if p.send(probeOf(s)).out == nil {
			count++
		}
	}
	return count
}

// outage goes on until all deliver, and returns the block time that this took, or limit.
func (w *world) outage(limit time.Duration) (took time.Duration) {
	for ; took < limit && w.down() > 0; took += paths.Tick {
		w.step(paths.Tick)
	}
	return took
}
