package desk

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADeskKnowsWhichOfItsChangesCameAfterTheLossThatAnOrderAccepts(t *testing.T) {
	c, f := chain.New(2, 1), Folder(t.TempDir())
	keep := func(rate uint32) {
		certificate, change := certified(c, rate)
		must.Pass(t, f.Keep(c.Lineage.Bytes(), certificate, change))
	}
	keep(1)
	kept := c.Head.View
	keep(2)
	accepted := c.Head.Header
	keep(3)
	keep(4)
	lost := f.Lost(c.Drafted(kept, accepted.Time))
	if len(lost) != 2 || lost[0].Header.Height != accepted.Height+1 {
		t.Errorf("%d are lost", len(lost))
	}
	if len(f.Lost(c.Lineage))+len(f.Lost(c.Drafted(kept, math.MaxInt64))) > 0 {
		t.Error("changes are lost with no order, or with one that accepts their loss")
	}
}

func TestAChangeThatTheOrderKeepsIsNotLostByBeingAppliedAgain(t *testing.T) {
	c, f := chain.New(2, 1), Folder(t.TempDir())
	certificate, change := certified(c, 1)
	must.Pass(t, f.Keep(c.Lineage.Bytes(), certificate, change))
	known := c.Drafted(c.Head.View, c.Head.Header.Time)
	must.Pass(t, f.Keep(c.Lineage.Bytes(), c.Commit().Head.Certificate, change))
	if lost := f.Lost(known); len(lost) > 0 {
		t.Errorf("%d are lost", len(lost))
	}
}

func TestALaterChangeHidesNoLoss(t *testing.T) {
	removed, cluster, f := chain.New(2, 1), chain.New(2, 1), Folder(t.TempDir())
	removed.Commit()
	kept := cluster.Commit().Head
	certificate, change := certified(removed, 1)
	must.Pass(t, f.Keep(removed.Lineage.Bytes(), certificate, change))
	next := kept.View.Plan().NextRoster()
	next.Terms = &pb.RecoveryTerms{LossUntil: kept.Header.Time}
	order, v := cluster.Order(kept.View, next)
	cluster.Lineage = must.Get(cluster.Lineage.Follow(order))
	cluster.Head.View, cluster.Head.Header = v, cluster.Lineage.AnchorOf(cluster.Lineage.Roster().Epoch)
	certificate, change = certified(cluster, 2)
	must.Pass(t, f.Keep(cluster.Lineage.Bytes(), certificate, change))
	if lost := f.Lost(cluster.Lineage); len(lost) != 1 || lost[0].Path != f.Paths()[0] {
		t.Errorf("%d are lost", len(lost))
	}
}

func TestADeskKnowsTheLossOfAnEpochThatTheOrderNeverHeardOf(t *testing.T) {
	c, f := chain.New(2, 1), Folder(t.TempDir())
	c.Commit()
	known := c.Drafted(c.Head.View, c.Head.Header.Time)
	roster := c.Head.View.Plan().NextRoster()
	roster.Members[0].PeerAddress = "192.0.2.1:1"
	c.Commit(must.Get(c.Sign(c.Head.View.Plan(), &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
	parted := c.NextEpoch().GetCertificate()
	certificate, change := certified(c, 1)
	must.Pass(t, f.Keep(c.Lineage.Bytes(), certificate, change))
	if len(f.Lost(known)) != 1 || !proto.Equal(f.Newest(known), parted) || !known.Misses(parted) {
		t.Error("the loss is not named, or the cluster is shown nothing that it can verify")
	}
	if behind := c.Lineage.Until(1); !proto.Equal(f.Newest(behind), certificate) {
		t.Error("an old trust file is taken for a rival's")
	}
}
