package rescue

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// drafted is a signed order that keeps all four, and its view.
type drafted struct {
	*Order
	view snapshot.Snapshot
}

func (s *site) draftAt(at time.Time, ids ...ident.Member) drafted {
	salvage := s.gather(ids...)
	s.Controllers = s.Controllers[:7] // Each draft numbers its newcomers afresh.
	order, view, err := salvage.Draft(s.keeping(salvage, 4, 5, 6, 7), false, at)
	must.Pass(s.t, err)
	must.Pass(s.t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	return drafted{order, view}
}

func TestAFolderLeavesAnUndecidedOrderForALaterOne(t *testing.T) {
	s := newSite(t)
	first := s.draftAt(now, survivors...)
	must.Pass(t, s.folders[4].Recover(first.Order, first.view, false))
	second := s.draftAt(now.Add(time.Hour), survivors...)
	for cut, done := 0, false; !done; cut++ {
		f := s.folders[4]
		disk := f.Disk.(*memfs.FS).Clone()
		f.Disk = disk
		disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
		done = f.Recover(second.Order, second.view, false) == nil
		disk.Crash(uint64(cut))
		must.Pass(t, f.Recover(second.Order, second.view, false))
		wantError(t, f.Recover(first.Order, first.view, true), "does not follow")
		if got := must.Get(f.Backup()); got.Head.Header != second.view.Head.Header || !second.In(got.Lineage) || got.Memory.Lost != "" {
			t.Fatalf("cut %d: %+v", cut, got.State)
		}
	}
}

func TestAFolderStaysWithAnOrderThatMayNeedIt(t *testing.T) {
	for name, after := range map[string]func(*site, drafted){
		"it knows the decision": func(s *site, first drafted) {
			s.decide(first.Order, 4, 5)
			must.Pass(t, s.folders[4].Recover(first.Order, first.view, false))
		},
		"it has voted": func(s *site, first drafted) {
			s.Lineage, s.Head = must.Get(first.Signed()), first.view.Head
			s.reach(s.Next(1, 1), prepared, 4)
		},
	} {
		s := newSite(t)
		first, second := s.draftAt(now, survivors...), s.draftAt(now.Add(time.Hour), 5, 6, 7)
		must.Pass(t, s.folders[4].Recover(first.Order, first.view, false))
		after(s, first)
		if s.folders[4].Recover(second.Order, second.view, true) == nil {
			t.Errorf("it leaves though %s", name)
		}
	}
}

func TestAFolderThatLeavesAnOrderLosesNoVersionUnasked(t *testing.T) {
	s := newSite(t)
	s.reach(s.Next(1, 1), committed, 4)
	first, second := s.draftAt(now, survivors...), s.draftAt(now.Add(time.Hour), 5, 6, 7)
	must.Pass(t, s.folders[4].Recover(first.Order, first.view, false))
	if err := s.folders[4].Recover(second.Order, second.view, false); !errors.Is(err, ErrLoss) {
		t.Errorf("got %v", err)
	}
}
