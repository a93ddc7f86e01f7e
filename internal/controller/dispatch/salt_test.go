package dispatch

import (
	"bytes"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADecisionsProofConfirmsNoGuessOfAnotherSwitchsTag(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 1)).Boot()
	d := New(Config{Ring: versions.NewRing(n.Plan, n.Lineage()), Signer: n.Signer(1), Share: func(*pb.DecisionSeal) {}})
	change := func(tag uint64, salt []byte) *pb.RuleChange {
		rule := segment.Rule{Service: 1, Arrival: &segment.Leg{Service: 1, Tag: tag}, Deliver: new(segment.Delivery)}
		return &pb.RuleChange{Boot: 1, Set: []*pb.Flow{rule.Entry().Flow()}, Expect: []uint32{0}, Salt: salt}
	}
	d.sign(paths.Round{View: n.View}, map[ident.Switch]*pb.RuleChange{0: change(11, nil), 1: change(22, nil)})

	set := d.open[0].set
	confirms := func(guess []byte) bool {
		hash := ident.Sum(guess)
		return bytes.Contains(set.Prove(0, nil).Proof, hash[:])
	}
	var own pb.RuleChange
	if must.Pass(t, own.UnmarshalVT(set.Changes()[0])); !confirms(set.Changes()[1]) {
		t.Fatal("switch 0's proof does not have the other's hash, so this shows nothing")
	}
	for _, salt := range [][]byte{nil, own.Salt} {
		if confirms(must.Get(change(22, salt).MarshalVT())) {
			t.Errorf("with the salt %x, switch 0 can tell the right tag", salt)
		}
	}
}
