package reporter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARebootedSwitchReportsItsLinksWithoutWaitingForItsBoot(t *testing.T) {
	for _, told := range []int{-1, 0, 1} {
		t.Run(fmt.Sprint("a later cost at end ", told), func(t *testing.T) {
			w := started(t, 3, 1)
			for _, f := range w.fibres {
				if f.short = true; told >= 0 {
					f.tell(told, floor+1)
				}
			}
			w.settle()
			n := w.nodes[1]
			n.setDead(true)
			w.run(time.Second)
			// Nothing commits until all is signed, and then one block has it all.
			w.halted, w.tellsNeighbours = true, true
			n.setDead(false)
			w.run(50 * time.Millisecond)
			w.commit()
			for i, f := range w.fibres {
				if got := f.costIn(w.View()); got != f.cost {
					t.Errorf("fibre %d has cost %d, not %d", i, got, f.cost)
				}
			}
			w.halted = false
			w.settle()
		})
	}
}

func TestASwitchThatHasLostItsTableSaysSoWithoutWaitingForItsBoot(t *testing.T) {
	for _, fixed := range []int{0, 2} {
		w := started(t, 3, 1)
		n := w.nodes[1]
		for i := range 50 {
			n.setFlow(i, "east")
		}
		w.settle()
		n.setDead(true)
		w.run(time.Second)
		w.halted, n.dead = true, false
		n.fill(49, 49+fixed, "west")
		n.start()
		w.run(50 * time.Millisecond)
		if w.commit(); w.View().Stream(1).Flows != int64(fixed) {
			t.Errorf("the view has %d flows, not %d", w.View().Stream(1).Flows, fixed)
		}
		w.halted = false
		n.eachFibre(func(f *fibre, end int) { f.tell(1-end, 0) })
		w.settle()
	}
}

// Without it, the links would be up for a while at a switch that is taken to carry nothing.
func TestWhatTheDriverSaidBeforeABootGoesWithItsLinks(t *testing.T) {
	w := started(t, 3, 1)
	n, forwards := w.nodes[1], segment.Condition{Kind: segment.Forwards}.Entry().Flow()
	n.setDead(true)
	w.run(time.Second)
	w.fibres[0].short, w.fibres[1].short, w.halted, w.tellsNeighbours, n.listingTakes = true, true, true, true, time.Minute
	n.setDead(false)
	n.do(func(m *reporter.Machine) { m.SetFlow(w.now, must.Get(reporter.NewFlow(forwards)), 0) })
	w.run(50 * time.Millisecond)
	if w.commit(); w.fibres[0].costIn(w.View()) == 0 || w.View().Stream(1).Flows != 1 {
		t.Errorf("the view has the cost %d, and %d flows", w.fibres[0].costIn(w.View()), w.View().Stream(1).Flows)
	}
}

func TestABootsLinksWaitForKeysFromAFarController(t *testing.T) {
	w := started(t, 3, 1)
	n := w.nodes[1]
	n.setDead(true)
	w.run(time.Second)
	w.fibres[0].short, w.fibres[1].short, w.halted, w.tellsNeighbours = true, true, true, true
	n.far = 20 * time.Millisecond
	n.setDead(false)
	w.run(200 * time.Millisecond)
	w.commit()
	for i, f := range w.fibres {
		if got := f.costIn(w.View()); got != f.cost {
			t.Errorf("fibre %d has cost %d, not %d", i, got, f.cost)
		}
	}
}

func TestAClaimIsAllThatIsSignedBeforeItsReceipt(t *testing.T) {
	for nonce, want := range map[string]int{"two:of this kind": 2, "without the mark": 1} {
		w := started(t, 3, 1)
		n := w.nodes[1]
		n.stop()
		boot := &pb.Report{Switch: 1, Generation: 1, Boot: 2, Nonce: []byte(nonce)}
		if err := w.Submit(evidence.SignReport(w.Plan.Cluster(), n.key, boot)); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		w.halted, n.signed, n.frames = true, nil, nil
		n.start()
		for i := range 40 {
			n.setFlow(i, "east")
			w.fibres[i%2].tell(i/2%2, floor+uint32(i))
			w.fibres[0].setCut(i%8 == 3)
			w.run(25 * time.Millisecond)
		}
		countersigned := slices.ContainsFunc(n.frames, func(b []byte) bool {
			var frame pb.LinkFrame
			return frame.UnmarshalVT(b) != nil || frame.GetAccept() != nil
		})
		if len(n.signed) != want || countersigned {
			t.Errorf("after a nonce %q it signed %d reports, not %d; countersigned: %t", nonce, len(n.signed), want, countersigned)
		}
		w.halted = false
		w.settle()
	}
}

// Liars keep the reports of runs that die young, and commit them in any order among a later run's.
func TestRivalRunsNeverShareABoot(t *testing.T) {
	mingled := 0
	for seed := range uint64(*histories) {
		w := started(t, 3, seed)
		n := w.nodes[1]
		w.tellsNeighbours, w.fibres[0].short, w.fibres[1].copies = true, true, 0.3
		w.onCommit = func(v *view.View) {
			s := v.Stream(1)
			if own := ownHashes(n.signed)[s.Hash]; !own && s.Seq > 1 {
				t.Fatalf("seed %d: report %d of boot %d follows another run's", seed, s.Seq, s.Boot)
			} else if !own {
				mingled++
			}
		}
		w.discard = func(r *evidence.Report) bool { return r.Switch == 1 }
		for range 60 {
			switch w.random.IntN(8) {
			case 0:
				n.stop()
				n.start()
			case 1:
				w.fibres[w.random.IntN(2)].setCut(w.random.IntN(3) == 0)
			case 2:
				w.fibres[w.random.IntN(2)].tell(w.random.IntN(2), floor+w.random.Uint32N(5))
			case 3:
				n.setFlow(w.random.IntN(4), fmt.Sprint(w.random.IntN(2)))
			default:
				at := w.View().Position(1)
				next := slices.DeleteFunc(slices.Clone(n.signed), func(e *evidence.Entry) bool { return !e.Report.Follows(at) })
				if len(next) > 0 && w.Submit(next[w.random.IntN(len(next))].Raw) == nil {
					w.commit()
				}
			}
			w.run(time.Duration(w.random.IntN(50)) * time.Millisecond)
		}
		w.discard = nil
		w.run(time.Minute) // What was dropped is sent again.
		w.settle()
		if problems := slices.Concat(w.nodes[0].problems, w.nodes[2].problems); len(problems) > 0 {
			t.Errorf("seed %d: the neighbours had problems: %v", seed, problems)
		}
	}
	if mingled == 0 {
		t.Error("no two claims ever mingled")
	}
}

// ownHashes returns the running hashes that a switch's runs have each reached by themselves.
func ownHashes(signed []*evidence.Entry) map[ident.Hash]bool {
	hashes, hash := map[ident.Hash]bool{}, ident.Hash{}
	for _, e := range signed {
		if e.Report.Seq == 0 {
			hash = ident.Hash{}
		}
		hash = evidence.Chain(hash, e.Digest)
		hashes[hash] = true
	}
	return hashes
}

func TestASwitchThatHasLearntSomeFlowsAnewStillClearsItsLostTable(t *testing.T) {
	for learnt, want := range map[int]int64{100: 100, 400: 1000} { // So many would make its links' report bulk.
		w := started(t, 3, 1)
		n := w.nodes[1]
		n.fill(0, 1000, "east")
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
		w.settle()
		n.setDead(true)
		w.run(time.Second)
		w.halted, n.dead = true, false
		n.fill(950, 950+learnt, "west")
		n.start()
		w.run(50 * time.Millisecond)
		if w.commit(); w.View().Stream(1).Flows != want {
			t.Errorf("with %d learnt, the boot leaves the view with %d flows, not %d", learnt, w.View().Stream(1).Flows, want)
		}
		w.halted = false
		n.eachFibre(func(f *fibre, end int) { f.tell(1-end, 0) })
		w.settle()
	}
}
