package paths_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAServiceThatGetsAnotherLastSwitchDropsNothing(t *testing.T) {
	for _, c := range []*pb.ServiceConstraints{nil, {AvoidSwitches: []string{"q"}, MaxCost: 50}} {
		w := laid(t, "a-m m-z m-x m-q", "")
		w.putPay("z", c)
		w.settle()
		w.putPay("x", c)
		w.device("x").deaf = true
		for range 20 {
			w.step(longest)
			w.expect("a m z")
		}
		w.device("x").deaf = false
		w.step(paths.Tick)
		w.expect("a m z")
		w.step(paths.Tick)
		w.expect("a m x")
		if w.settle(); len(w.device("z").table.Rules) > 0 {
			t.Error("the former last switch keeps its rule")
		}
	}
}

func TestNoPathGoesOnToAFormerLastSwitchThatItShouldNot(t *testing.T) {
	for name, c := range map[string]struct {
		via    netfile.Role
		to     string
		before func(*world)
		after  time.Duration
	}{
		"the new one has no route":       {"", "x", func(w *world) { w.device("x").dead = true }, 0},
		"the new one has another policy": {"firewall", "x", func(w *world) { w.device("x").deaf = true }, 0},
		"the first switch hears nothing": {"", "x", func(w *world) { w.device("a").deaf = true }, 3200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := laid(t, "a-f1 f1-z f1-x", c.via)
			c.before(w)
			w.putPay(c.to, nil)
			for left := c.after; left >= 0; left -= paths.Tick {
				w.step(paths.Tick)
			}
			w.expect("")
		})
	}
}

func TestAFormerLastPortOrAnotherOwnersPathStopsAtOnce(t *testing.T) {
	ported := func(to string) *pb.Operation {
		put := viewtest.Put("web", "11.0.0.0/8", "a", to)
		put.Put.To.Port, put.Put.ToMac = "out", "02:00:00:00:00:01"
		return put
	}
	for name, moves := range map[string]func(w *world, app *viewtest.Application) (first *pb.Operation, then func()){
		"port": func(w *world, app *viewtest.Application) (*pb.Operation, func()) {
			return ported("z"), func() { w.commit(time.Millisecond, app.Sign(ported("x"))) }
		},
		"owner": func(w *world, _ *viewtest.Application) (*pb.Operation, func()) {
			return viewtest.Put("web", "11.0.0.0/8", "a", "z"), func() {
				w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", "11.0.0.0/8", "a", "x", nil)}})
			}
		},
	} {
		w := laid(t, "a-m m-z m-x", "")
		app := w.Grant(&pb.PlanGrant{Name: "app"})
		first, then := moves(w, app)
		w.commit(time.Millisecond, app.Sign(first))
		w.settle()
		s, _ := w.View.Service(app.ID, "web")
		if w.plane().send(probeOf(s)).out == nil {
			t.Fatalf("%s: it is not laid", name)
		}
		then()
		w.device("a").deaf, w.device("x").deaf = true, true
		if w.step(paths.Tick); w.plane().send(probeOf(s)).out != nil {
			t.Errorf("%s: the old path stays", name)
		}
	}
}

func TestAServiceThatIsMovedBackKeepsNoTurnToItsOtherEnd(t *testing.T) {
	w := laid(t, "a-m m-z m-x", "")
	a := w.device("a")
	w.putPay("x", nil)
	w.step(paths.Tick)
	w.report(paths.Tick, 1)
	w.decide(nil)
	turn := a.inbox[0]
	a.inbox = nil
	w.putPay("z", nil)
	for range 3 {
		w.step(paths.Tick)
		w.expect("a m z")
	}
	a.applied = 0
	w.take(a, turn)
	w.expect("a m z")
}
