package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAMirrorCannotPassOffAbandonedWorkAsKept(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	final := cluster.Commit()
	rival := cluster.Pause(time.Second)
	cluster.Head = final.Head
	folded, last := cluster.Commit(), cluster.Commit()
	lost := cluster.Commit()
	locked := last.Head
	locked.View = locked.View.At(final.Head.Header.Version(), locked.View.Time())
	cluster.RecoverFrom(locked)
	own, kept, ordered := cluster.Head.Header.Version(), final.Head.Header.Version(), cert.Ordered(last.Head.Header)

	accepted := func(l *cert.Lineage, s chain.Step, version uint64, c *pb.Certificate, ancestors ...chain.Step) bool {
		event := &LinkEvent{Version: version, Time: timestamppb.New(time.UnixMicro(s.Head.Header.Time)), Proof: &pb.VersionProof{Certificate: c}}
		for _, a := range ancestors {
			event.Proof.Ancestors = append(event.Proof.Ancestors, a.Block.Header)
		}
		return checkEvent(l, event) == nil
	}
	l := cluster.Lineage
	if !accepted(l, last, own, ordered) || !accepted(l, folded, own, ordered, folded) || !accepted(l, final, kept, ordered, folded, final) {
		t.Error("a block that the recovery kept is refused")
	}
	cluster.Recover(cluster.Head.View.At(kept, cluster.Head.Header.Time))
	for lie, believed := range map[string]bool{
		"a kept block under its old number":       accepted(l, last, last.Head.Header.Version(), ordered),
		"an earlier block as the recovery's":      accepted(l, final, own, ordered, folded, final),
		"a block after the last":                  accepted(l, lost, own, lost.Head.Certificate),
		"the same with no votes":                  accepted(l, lost, own, cert.Ordered(lost.Head.Header)),
		"a certified block of the same number":    accepted(l, rival, own, rival.Head.Certificate),
		"the same as an ancestor of the last":     accepted(l, rival, own, ordered, rival),
		"a block that a later recovery took back": accepted(cluster.Lineage, last, own, ordered),
	} {
		if believed {
			t.Errorf("it believes %s", lie)
		}
	}
}
