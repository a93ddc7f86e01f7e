package agent_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// beating returns a ring with the default keep-alives, once its links have come up.
func beating(t *testing.T) *ring {
	r := newRing(t, 3, 1, 1)
	r.keepAlive = 0
	for _, b := range r.boxes {
		b.start()
	}
	must.Await(t, "the links are up", func() bool {
		costs := r.View().Costs()
		return costs.At(0) != 0 && costs.At(1) != 0 && costs.At(2) != 0
	})
	return r
}

func TestAOneWayFailureIsReportedByDefault(t *testing.T) {
	r := beating(t)
	r.boxes[0].mute.Store(true)
	must.Await(t, "the link is down", func() bool { return r.View().Costs().At(0) == 0 })
}

func TestAFarewellOutlastsTheLossThatALinkDoes(t *testing.T) {
	b := beating(t).boxes[0]
	before, began := b.frames.Load(), time.Now()
	b.stop()
	if sent, took := int(b.frames.Load()-before), time.Since(began); sent < 4*len(b.wires) || took < 3*agent.DefaultKeepAlive {
		t.Errorf("it sent %d frames in %v", sent, took)
	}
}

func TestKeepAlivesGoOnThroughSlowWork(t *testing.T) {
	for name, begin := range map[string]func(*testing.T, *ring){
		"a listing": func(_ *testing.T, r *ring) { r.boxes[0].agent.Load().Reconcile(0) },
		"a write of the trust": func(t *testing.T, r *ring) {
			must.Pass(t, r.Change(&pb.PlanEdit{Roster: must.Get(r.Plan.NextRoster().MarshalVT())}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := beating(t)
			b := r.boxes[0]
			b.slow.Lock()
			defer b.slow.Unlock()
			begin(t, r)
			must.Await(t, "the work hangs", func() bool { return b.hung.Load() > 0 })
			sent := b.frames.Load()
			must.Await(t, "more keep-alives are sent", func() bool { return b.frames.Load() > sent+10 })
		})
	}
}

func TestTheNewestTrustIsSavedBeforeRunReturns(t *testing.T) {
	r := newRing(t, 3, 1, 1).start()
	b := r.boxes[0]
	b.slow.Lock()
	release := sync.OnceFunc(b.slow.Unlock)
	defer release()
	for range 3 {
		must.Pass(t, r.Change(&pb.PlanEdit{Roster: must.Get(r.View().Plan().NextRoster().MarshalVT())}))
		b.change()
		b.awaitSaved()
	}
	release()
	if b.stop(); b.trust.Load().Roster().Epoch != 4 {
		t.Errorf("the saved trust is of epoch %d", b.trust.Load().Roster().Epoch)
	}
}

type fencer struct{}

func (fencer) Install(_, _ []*pb.Flow) {}
func (fencer) Fence([]string)          {}

func TestKeepAlivesThatCannotWorkAreRefused(t *testing.T) {
	r := newRing(t, 3, 1, 1)
	for keepAlive, good := range map[time.Duration]bool{
		0: true, time.Millisecond: true, agent.MaxKeepAlive: true,
		time.Microsecond: false, agent.MaxKeepAlive + 1: false, -time.Second: false, agent.LightOnly: false,
	} {
		_, err := agent.New(agent.Config{Key: r.Switches[0], Trust: r.Lineage(), Driver: r.boxes[0], Installer: fencer{}, KeepAlive: keepAlive})
		if (err == nil) != good {
			t.Errorf("%v gives %v", keepAlive, err)
		}
	}
}
