package cert_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// twiceRecovered returns a history whose newest order was drafted in the epoch of another.
func twiceRecovered() *chain.Chain {
	c := chain.New(2, 1)
	for range 2 {
		c.Recover(c.Head.View)
		c.Commit()
	}
	return c
}

func TestAnEarlierRivalVoidsAnOrderIfThePresentOperatorsBeganIt(t *testing.T) {
	own, rival := twiceRecovered(), chain.New(2, 1)
	rival.Recover(rival.Next(1, 1).Head.View)
	shown := rival.Lineage.Testify(own.Lineage.AskSince(), rival.Commit().Head.Certificate, cert.MaxChangeSize)
	if v := own.Lineage.Judge(shown); v == nil || v.Rival == nil || own.Lineage.Judge(v.Proof) == nil {
		t.Errorf("the verdict is %+v", v)
	}
	if v := own.Lineage.Judge(&pb.Testimony{Changes: chain.New(2, 1).Abandoned(chain.New(2, 1).Next(1, 1).Head.View).Since(1)}); v != nil {
		t.Errorf("an order that was never carried out: %v", v.Err)
	}
	order, _ := own.Order(own.Head.View, own.Head.View.Plan().NextRoster(), rival.Lineage)
	superseding := must.Get(own.Lineage.Follow(order))
	if _, lost := superseding.Outlived(shown); lost != nil || superseding.Judge(shown) != nil {
		t.Error("a rival counts against the order that supersedes it")
	}
}

func TestAnEarlierRivalThatRetiredKeysCouldForgeIsOnlyALoss(t *testing.T) {
	own, rival := twiceRecovered().Lineage, chain.New(2, 1)
	rival.Remove(7)
	shown := rival.Lineage.Testify(own.AskSince(), nil, cert.MaxChangeSize)
	if _, lost := own.Outlived(shown); lost == nil || own.Judge(shown) != nil {
		t.Errorf("the loss is %v, and the verdict %v", lost, own.Judge(shown))
	}
}

func FuzzAStrangersStanding(f *testing.F) {
	known, seed := chain.New(2, 1).Lineage, twiceRecovered().Lineage
	f.Add(must.Get(seed.Standing().MarshalVT()))
	f.Add(must.Get(seed.BeforeOrder().Standing().MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var theirs pb.Meeting
		if theirs.UnmarshalVT(raw) != nil {
			return
		}
		if shared := known.Shared(&theirs); known.Regard([32]byte{1}, &theirs) != cert.Stranger || shared != 1 && shared != theirs.Epoch {
			t.Fatal("a stranger passes for a member, or an epoch is made up")
		}
	})
}
