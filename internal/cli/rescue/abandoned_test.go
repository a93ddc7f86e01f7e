package rescue

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The order was drafted with no loss, and then abandoned. A new controller that has applied it shows it to its peers.
func TestARunningControllerKeepsWhatAnAbandonedOrderWouldLose(t *testing.T) {
	s := newSite(t)
	order, view := s.signed(s.gather(survivors...))
	for _, f := range s.folders {
		must.Pass(t, f.Unseal())
	}
	s.reach(s.Next(2, 2), committed, survivors...)
	if err := s.folders[4].Recover(order, view, false); !errors.Is(err, ErrLoss) {
		t.Fatalf("applying the order by hand: %v", err)
	}

	state := must.Get(s.folders[4].Backup()).State
	now := time.UnixMicro(state.Head.Header.Time)
	r := replica.New(now, replica.Config{Signer: s.Signer(4), Workers: 1}, state)
	r.Step(now, replica.Received{From: 5, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_EpochChange{EpochChange: order.Change}}})
	var symptom error
	if slices.ContainsFunc(r.Flush(now).Store, func(r *pb.Record) bool { return r.GetEpoch() != nil }) {
		symptom = fmt.Errorf("it holds version %d, and enters an epoch that keeps only up to %d", state.Head.Header.Version(), view.Head.Header.Version()-1)
	}
	known.Bug(t, "abandoned-order-erases-saved", symptom)
}
