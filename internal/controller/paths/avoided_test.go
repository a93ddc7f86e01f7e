package paths_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) unwire(a, b string) *pb.PlanEdit {
	return &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(w.id(a)), Port: b}}}
}

// reduct puts a link in other ducts.
func (w *world) reduct(a, b, ducts string) {
	id, _ := w.View.Plan().LinkAt(w.id(a), b)
	l, edit := w.View.Plan().Link(id), w.unwire(a, b)
	edit.Wire = []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: ducts}}
	w.edit(edit)
}

func TestAPathThatHasLostALinkToThePlanTakesNoForbiddenBackup(t *testing.T) {
	w := laid(t, "a-m m-n n-o o-z a-b:50 b-n:50 b-z:500", "")
	w.reduct("b", "z", "bridge")
	w.putPay("z", &pb.ServiceConstraints{AvoidDucts: []string{"bridge"}})
	w.settle()
	w.edit(w.unwire("o", "z"))
	w.cut[w.link("a", "m")] = true
	w.settle()
	if trip := w.plane().send(probeOf(*w.pay())); trip.backups != 1 {
		t.Fatalf("its packets take %d backups", trip.backups)
	}
	w.reduct("a", "b", "bridge")
	w.tick()
	if trip := w.plane().send(probeOf(*w.pay())); len(trip.links) > 0 {
		t.Errorf("its packets cross %v", trip.links)
	}
}

// Each backup adds 30 to a cost of 30.
func TestBackupsDoNotAddUpPastACost(t *testing.T) {
	for _, c := range []struct {
		middle      string
		via         netfile.Role
		most        uint64
		first, both string
	}{
		{"m", "", 60, "a b m n z", ""},
		{"f", "firewall", 60, "", ""},
		{"f", "firewall", 90, "a b f n z", "a b f n c z"},
	} {
		w := laid(t, "a-"+c.middle+" "+c.middle+"-n n-z a-b:20 b-"+c.middle+":20 n-c:20 c-z:20", c.via)
		w.putPay("z", &pb.ServiceConstraints{MaxCost: c.most})
		w.settle()
		w.cut[w.link("a", c.middle)] = true
		w.expect(c.first)
		w.cut[w.link("n", "z")] = true
		w.expect(c.both)
		if w.settle(); (fabric.New(w.View).Status(w.pay()).State == fabric.Stopped) != (c.both == "") {
			t.Errorf("%+v: the status is %+v", c, fabric.New(w.View).Status(w.pay()))
		}
	}
}

// The link a-z lies in the duct "bridge", beside one that is dearer and does not.
func TestWhatAServiceAvoidsIsAvoidedUnderAnotherName(t *testing.T) {
	rewire := func(aPort, zPort, ducts string) func(*world) {
		return func(w *world) {
			w.edit(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: uint32(w.id("a")), APort: aPort, B: uint32(w.id("z")), BPort: zPort, Floor: 10, Ducts: ducts}}})
		}
	}
	unwire := func(w *world) {
		a, z := w.S[w.id("a")], w.S[w.id("z")]
		w.commit(time.Millisecond, a.Report(a.Down("z")), z.Report(z.Down("a")))
		w.edit(w.unwire("a", "z"))
	}
	reduct := func(ducts string) func(*world) { return func(w *world) { w.reduct("a", "z", ducts) } }
	duct, link := &pb.ServiceConstraints{AvoidDucts: []string{"bridge"}}, &pb.ServiceConstraints{AvoidLinks: []string{"z:a"}}
	for name, c := range map[string]struct {
		avoids  *pb.ServiceConstraints
		changes []func(*world)
		port    string
	}{
		"a renamed duct":             {duct, []func(*world){reduct("rhine")}, "beside"},
		"a duct renamed twice":       {duct, []func(*world){reduct("rhine"), reduct("")}, "beside"},
		"a duct's link planned anew": {duct, []func(*world){unwire, rewire("new", "new", "rhine")}, "beside"},
		"a link at other ports":      {link, []func(*world){unwire, rewire("new", "new", "")}, "beside"},
		"a link that is retired":     {link, []func(*world){unwire}, "beside"},
		"a name that is given again": {duct, []func(*world){reduct("rhine"), func(w *world) { w.reduct("z", "q", "bridge") }}, "z"},
	} {
		t.Run(name, func(t *testing.T) {
			n := network("a-z z-q")
			n.Links[0].Ducts = "bridge"
			n.Links = append(n.Links, netfile.Link{A: "a", APort: "beside", B: "z", BPort: "beside", Cost: 50})
			w := newWorld(t, n, 1)
			s := shop{w, w.Grant(&pb.PlanGrant{Name: "shop"})}
			spec := s.spec("p", "10.0.0.0/8", "a")
			spec.Constraints = c.avoids
			s.app.Write(&pb.Operation{Put: spec})
			for _, change := range c.changes {
				change(w)
				w.settle()
			}
			service, _ := w.View.Service(s.app.ID, "p")
			if trip := w.plane().send(probeOf(service)); trip.out == nil || trip.links[0].APort != c.port {
				t.Errorf("its packets take %v", trip.links)
			}
			if loaded := must(plan.FromRecords(w.View.Plan().Records())); loaded.Content() != w.View.Plan().Content() {
				t.Error("the plan's records give another")
			}
		})
	}
}
