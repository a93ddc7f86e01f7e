package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The test plays three controllers of a later release, which certify a block under later rules.
func TestAControllerThatIsTooOldHaltsAndAccusesNobody(t *testing.T) {
	c := newCluster(t, 4, 2)
	c.run(500 * ms)
	c.intercept = func(_, _ ident.Member, _ *pb.PeerMessage) *pb.PeerMessage { return nil }
	c.run(20 * ms)
	old := c.member(4)
	entries := [][]byte{(evidence.CurrentRules + 1).Entry().Raw, []byte("\xffa later kind of entry")}
	h := old.head.Header
	h.Term, h.Height, h.Parent, h.ParentRoot = h.Term+1, h.Height+1, h.Hash(), h.Root
	h.Proposer, h.Entries, h.Opening, h.Root = 2, cert.ListHash(cert.EntryIDs(entries)), ident.Hash{}, ident.Hash{1}
	hash, roster := h.Hash(), c.Plan.Roster()
	var votes []*pb.Vote
	for id := range ident.Member(3) {
		votes = append(votes, c.Signer(id+1).SignVote(&pb.Vote{
			Kind: cert.Commit, Epoch: h.Epoch, Roster: roster.Hash[:], Term: h.Term, Height: h.Height, Block: hash[:], Stamp: &pb.Stamp{},
		}))
	}
	c.step(old, Received{From: 1, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: cert.Certify(h.Bytes(), votes)}}})
	c.run(5 * ms)
	c.step(old, Received{From: 1, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: &pb.Block{Header: h.Bytes(), Entries: entries}}}})
	c.run(time.Second)
	if s := old.last; s.Phase != Halted || !strings.Contains(s.Why, fmt.Sprint("rules version ", evidence.CurrentRules+1)) || len(old.offences) > 0 {
		t.Errorf("it is %s (%s), and holds %v against its peers", s.Phase, s.Why, old.offences)
	}
}
