package derive

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAMalformedProofIsCertainUnderAnyRootAndHidesNoOtherFlaw(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	decoy := n.Entry(evidence.Wrap(evidence.KindProof, nil))
	if flaws := check(known{head: n.View}, parcelOf(decoy)); len(flaws) != 1 || !flaws[0].Certain {
		t.Errorf("under an unknown root it finds %v", flaws)
	}
	flaws := check(known{n.View, n.View}, parcelOf(decoy, n.S[1].Report(), forgedBy(n, n.S[0])))
	if len(flaws) != 1 || !slices.Equal(flaws[0].Suspects, []int{0, 2}) {
		t.Errorf("before a forgery it finds %v", flaws)
	}
}

func TestAnOwnerCanFillOnlyItsOwnShareOfTheQueue(t *testing.T) {
	c := NewChecker(known{head: vt.New(t, vt.Ring(2, 1)).View}, new(view.Memo), 1)
	add := func(member uint32) *Parcel {
		p := NewParcel(&pb.Batch{Member: member}, lanes.BlockLength)
		c.Add(p)
		return p
	}
	for range 100 {
		add(owner)
	}
	if c.waiting > 2*lanes.Window || add(owner+1).stage != queued {
		t.Fatalf("a length of %d is queued", c.waiting)
	}
	left := add(owner)
	c.Hurry([]*Parcel{left})
	for j := c.Next(true); j != nil; j = c.Next(true) {
		c.Done(j)
	}
	if left.stage != checked || add(owner).stage != queued {
		t.Error("a named batch is not checked, or its owner does not get its room back")
	}
}

func TestAnUnknownKindIsNoCertainFlawInABatchFromPastTheHead(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	observed := evidence.SignReport(n.Plan.Cluster(), n.S[0].Key, &pb.Report{Generation: 1, Boot: 1, Seq: 1, Observations: []*pb.Observation{{}}})
	for _, raw := range [][]byte{{0xff}, observed} {
		for version, certain := range map[uint64]bool{n.View.Version(): true, n.View.Version() + 1: false} {
			p := NewParcel(&pb.Batch{Member: owner, Version: version, Entries: [][]byte{raw}}, lanes.BatchLength)
			if flaws := check(known{head: n.View}, p); len(flaws) != 1 || flaws[0].Certain != certain {
				t.Errorf("as of version %d it finds %v", version, flaws)
			}
		}
	}
}

func TestACutMovesTheViewToTheCurrentRulesAndNoBatchDoes(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1))
	for _, rules := range []evidence.Rules{evidence.CurrentRules, evidence.CurrentRules + 1} {
		p := parcelOf(rules.Entry(), n.S[0].Boot())
		if flaws := check(known{head: n.View}, p); len(flaws) != 1 || !flaws[0].Certain {
			t.Errorf("in a batch with a move to rules %d it finds %v", rules, flaws)
		}
		if made := Block(n.View, []*Parcel{p}, 1, n.View.Time()); made.View.Rules() != evidence.Rules1 {
			t.Errorf("a batch has moved the view to rules %d", made.View.Rules())
		}
	}
	first := Cut(n.View, nil, 1, n.View.Time())
	whole := Split(first.Entries, false)
	check(known{head: n.View}, whole...)
	second := Cut(first.View, nil, 2, n.View.Time())
	if first.View.Rules() != evidence.CurrentRules || Block(n.View, whole, 1, n.View.Time()).View.Root() != first.View.Root() || len(second.Entries) > 0 {
		t.Errorf("the first cut leads to rules %d, and the second has %d entries", first.View.Rules(), len(second.Entries))
	}
}
