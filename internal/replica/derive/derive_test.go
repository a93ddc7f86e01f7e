package derive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const owner = 2

// known is a voter's head, and the view that every batch names, which may be nil.
type known struct{ head, named *view.View }

func (k known) Head() *view.View           { return k.head }
func (k known) Named(*pb.Batch) *view.View { return k.named }

func parcelOf(entries ...*evidence.Entry) *Parcel {
	b, length := &pb.Batch{Member: owner}, evidence.Work(0)
	for _, e := range entries {
		b.Entries, length = append(b.Entries, e.Raw), length+lanes.Length(e)
	}
	return NewParcel(b, length)
}

func check(k known, parcels ...*Parcel) (flaws []Flaw) {
	c := NewChecker(k, new(view.Memo), 1)
	c.Hurry(parcels)
	for j := c.Next(true); j != nil; j = c.Next(true) {
		j.Run()
		flaws = append(flaws, c.Done(j)...)
	}
	return flaws
}

func wantBlock(t *testing.T, parent *view.View, parcels []*Parcel, want ...*evidence.Entry) {
	t.Helper()
	got := Block(parent, parcels, parent.Version()+1, parent.Time())
	if !slices.EqualFunc(got.Entries, want, func(raw []byte, e *evidence.Entry) bool { return bytes.Equal(raw, e.Raw) }) || got.Hash != cert.ListHash(cert.EntryIDs(got.Entries)) {
		t.Errorf("the block holds %d entries, or other ones than the %d expected", len(got.Entries), len(want))
	}
}

func forgedBy(n *vt.Net, s *vt.Switch) *evidence.Entry {
	thief := *s
	thief.Key = n.S[(int(s.ID)+1)%len(n.S)].Key
	return thief.Report()
}

func rejoinOf(n *vt.Net, member uint32) *evidence.Entry {
	m := n.Plan.Roster().Members[member-1]
	return n.Entry(evidence.SignRejoin(n.Plan.Cluster(), n.Signer(m.ID).Key, &pb.Rejoin{Member: member, Replaces: m.FirstIncarnation, Incarnation: 5}))
}

func TestRepeatsAndReportsOutOfTurnAreDroppedAndBlameNobody(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	named := n.View
	a, b, c, d := n.S[0].Report(), n.S[0].Report(), n.S[0].Report(), n.S[0].Report()
	n.Commit(a)
	parcels := []*Parcel{parcelOf(a, b, d), parcelOf(b, c)}
	if flaws := check(known{n.View, named}, parcels...); flaws != nil {
		t.Errorf("it finds %v", flaws)
	}
	wantBlock(t, n.View, parcels, b, c)
}

func TestWhatNoHonestHomeSendsIsDroppedAndHeldAgainstIt(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	old := n.S[0].Report()
	n.Commit(old)
	good, change := n.S[1].Report(), n.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}})
	for name, p := range map[string]*Parcel{
		"a forgery":                   parcelOf(good, forgedBy(n, n.S[0])),
		"a replay":                    parcelOf(good, old),
		"another's rejoin":            parcelOf(good, rejoinOf(n, owner+1)),
		"a malformed entry":           NewParcel(&pb.Batch{Entries: [][]byte{good.Raw, {9}}}, 100),
		"more than its length":        NewParcel(parcelOf(good, n.S[1].Report()).Batch, lanes.Length(good)),
		"a plan change among reports": NewParcel(parcelOf(good, change).Batch, lanes.BlockLength),
	} {
		if flaws := check(known{n.View, n.View}, p); len(flaws) != 1 || !flaws[0].Certain || !slices.Equal(flaws[0].Suspects, []int{1}) {
			t.Errorf("%s gives %v", name, flaws)
		}
		wantBlock(t, n.View, []*Parcel{p}, good)
	}
	own := rejoinOf(n, owner)
	p := parcelOf(own)
	check(known{head: n.View}, p)
	wantBlock(t, n.View, []*Parcel{p}, own)
}

func TestARetiredParcelIsCheckedAgainOnlyIfABlockNeedsIt(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	k, good := known{n.View, n.View}, n.S[1].Report()
	p, c := parcelOf(forgedBy(n, n.S[0]), good), NewChecker(k, new(view.Memo), 1)
	parcels := []*Parcel{p}
	for range 3 {
		j := c.Finish(parcels)
		j.Run()
		wantBlock(t, n.View, parcels, good)
		c.Done(j)
		Retire(parcels)
		if c.Add(p); p.entries != nil || c.Next(true) != nil {
			t.Fatal("a retired parcel keeps its entries, or is checked for nothing")
		}
		check(k, parcelOf(n.S[0].Report(), n.S[0].Report())) // These take over its memory.
	}
}

func TestAParcelIsNotRetiredWhileABlockIsMadeFromIt(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	k, good := known{n.View, n.View}, n.S[1].Report()
	parcels, c := []*Parcel{parcelOf(good)}, NewChecker(k, new(view.Memo), 1)
	check(k, parcels...)
	first, second := c.Finish(parcels), c.Finish(parcels)
	c.Done(first)
	Retire(parcels)
	check(k, parcelOf(n.S[0].Report()))
	second.Run()
	wantBlock(t, n.View, parcels, good)
}

func TestAForgeryIsCaughtThoughItsTurnHasPassed(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	named, forged := n.View, forgedBy(n, n.S[0])
	n.Commit(n.S[0].Report())
	for _, p := range []*Parcel{parcelOf(forged), Sample(parcelOf(forged, forged, forged).Batch, 2*lanes.MinLength)} {
		if flaws := check(known{n.View, named}, p); len(flaws) != 1 || !flaws[0].Certain || !errors.Is(flaws[0].Err, view.ErrForged) {
			t.Errorf("it finds %v", flaws)
		}
	}
}

func TestAReplayUnderAnUnknownRootIsOnlyDoubtful(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	old := n.S[0].Report()
	n.Commit(old)
	if flaws := check(known{head: n.View}, parcelOf(old)); len(flaws) != 1 || flaws[0].Certain || !errors.Is(flaws[0].Err, view.ErrReplayed) {
		t.Errorf("it finds %v", flaws)
	}
	if flaws := check(known{head: n.View}, parcelOf(old, forgedBy(n, n.S[1]))); len(flaws) != 1 || !flaws[0].Certain {
		t.Errorf("a forgery hides behind it: %v", flaws)
	}
}

// A forgery costs many times its length to verify, so there must be no way to send them all day unpunished.
func TestAForgeryIsCertainOrCostsNoVerifyingWhateverRootItNames(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 1)).Boot()
	revoked := forgedBy(n, n.S[0])
	n.Revoke(n.S[0])
	if flaws := check(known{head: n.View}, parcelOf(revoked)); len(flaws) != 1 || !flaws[0].Certain {
		t.Errorf("in the name of a revoked switch, it finds %v", flaws)
	}
	head, thief := n.View, *n.S[1]
	n.Rekey(n.S[2])
	thief.Key = n.S[0].Key
	up, _ := vt.Handshake(&thief, "e0", n.S[2], "w0", vt.Floor)
	if flaws := check(known{head: head}, parcelOf(thief.Report(up))); len(flaws) != 1 || flaws[0].Certain || errors.Is(flaws[0].Err, view.ErrForged) {
		t.Errorf("beside a key that the head lacks, it finds %v", flaws)
	}
}

// Voters check a batch whenever it reaches them, and must agree on the block all the same.
func TestTheBlockDoesNotDependOnTheViewThatItsBatchesWereCheckedUnder(t *testing.T) {
	for seed := range uint64(20) {
		random, n := rand.New(rand.NewPCG(seed, 0)), vt.New(t, vt.Ring(3, 1)).Boot()
		heads, pool := []*view.View{n.View}, []*evidence.Entry(nil)
		for range 6 {
			s := n.S[random.IntN(len(n.S))]
			pool = append(pool, n.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}), forgedBy(n, s))
			if random.IntN(2) == 0 {
				n.Rekey(s)
				pool = append(pool, s.Boot())
			} else if pool = append(pool, s.Report()); random.IntN(2) == 0 {
				_ = n.Try(pool[len(pool)-1])
			}
			heads = append(heads, n.View)
		}
		pool = append(pool, n.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}}))
		var first Content
		for i, head := range heads {
			var parcels []*Parcel
			for _, e := range pool {
				parcels = append(parcels, parcelOf(e))
			}
			check(known{head: head}, parcels...)
			got := Block(n.View, parcels, n.View.Version()+1, n.View.Time())
			if i == 0 {
				first = got
			}
			if len(got.Entries) == 0 || got.Hash != first.Hash || got.View.Root() != first.View.Root() {
				t.Fatalf("seed %d: under head %d the block has %d entries, and under the first %d", seed, i, len(got.Entries), len(first.Entries))
			}
		}
	}
}

func TestAKeyThatTheHeadLacksIsNoCertainLie(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	head := n.View
	n.Rekey(n.S[0])
	boot := n.S[0].Boot()
	p := parcelOf(boot)
	if flaws := check(known{head: head}, p); len(flaws) != 1 || flaws[0].Certain {
		t.Errorf("it finds %v", flaws)
	}
	wantBlock(t, n.View, []*Parcel{p}, boot)
}

func TestABlockThatCameWholeIsVerifiedUnlessItIsCertified(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	forged := forgedBy(n, n.S[0])
	locked, certified := Split([][]byte{forged.Raw}, false), Split([][]byte{forged.Raw}, true)
	if flaws := check(known{head: n.View}, slices.Concat(locked, certified)...); flaws != nil {
		t.Errorf("it blames a batch: %v", flaws)
	}
	wantBlock(t, n.View, locked)
	wantBlock(t, n.View, certified, forged)
}

func TestALittleIsLeftToWhoeverMakesTheBlockAndNamedBatchesGoFirst(t *testing.T) {
	c := NewChecker(known{head: vt.New(t, vt.Ring(2, 1)).View}, new(view.Memo), 1)
	small, early, named := NewParcel(&pb.Batch{}, minJob-1), NewParcel(&pb.Batch{}, lanes.BatchLength), NewParcel(&pb.Batch{}, lanes.BatchLength)
	if c.Add(small); c.Next(false) != nil || c.Finish([]*Parcel{small}) == nil || c.Next(true) != nil {
		t.Error("a small batch must be left to the block's job, and checked once")
	}
	c.Add(early)
	c.Add(named)
	if c.Hurry([]*Parcel{named}); c.Finish([]*Parcel{named}) != nil {
		t.Error("a large batch was left to the block's job")
	}
	j := c.Next(false)
	if len(j.inspections) != 1 || j.inspections[0].Parcel != named || c.Next(false) != nil || c.Finish([]*Parcel{named}) != nil {
		t.Error("the one worker must have the named batch, and the block must wait for it")
	}
	if c.Done(j); c.Finish([]*Parcel{named}) == nil {
		t.Error("the block still waits")
	}
}
