package comet

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestValidatorsVoteOnlyForEvidence(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 1))
	p := newPool(n.View)
	go p.verify(t.Context())
	a := newApp(p, nil)
	boot, first, second := n.S[0].Boot().Raw, n.S[0].Report(n.S[0].Down("e0")).Raw, n.S[0].Report().Raw
	n.S[1].Key = keys.Generate[keys.Switch]()
	forged := n.S[1].Boot().Raw

	for name, block := range map[string][][]byte{
		"good": {boot, first, second}, "gap": {boot, second}, "replay": {boot, first, first}, "forged": {forged}, "junk": {{9}},
	} {
		tx, _ := (&pb.Block{Entries: block}).MarshalVT()
		r, err := a.ProcessProposal(t.Context(), &abci.ProcessProposalRequest{Hash: []byte(name), Txs: [][]byte{tx}, Height: 1, Time: time.Now()})
		if err != nil || r.IsAccepted() != (name == "good") {
			t.Errorf("%s: got %v, %v", name, r, err)
		}
	}
	if got := p.propose(); !slices.EqualFunc(got, [][]byte{boot, first, second}, slices.Equal) {
		t.Errorf("proposed %d reports; want the three that are true, in order", len(got))
	}
}
