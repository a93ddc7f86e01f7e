package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestWordOfAStalledReportPutsOffOnlyThatHomesCopy(t *testing.T) {
	const seq = 5
	stalled := func(seq uint64) *pb.HomeMessage { return &pb.HomeMessage{Kind: &pb.HomeMessage_Stalled{Stalled: seq}} }
	silent := &pb.HomeMessage{Kind: &pb.HomeMessage_Silent{Silent: &pb.SilentPeers{Members: []uint32{1}}}}
	for name, test := range map[string]struct {
		says   []*pb.HomeMessage
		gone   bool
		waits  time.Duration
		copied bool
	}{
		"of this report":               {says: []*pb.HomeMessage{stalled(seq)}, waits: 2*reporter.HedgeAfter - 1},
		"after twice the wait":         {says: []*pb.HomeMessage{stalled(seq)}, waits: 2 * reporter.HedgeAfter, copied: true},
		"of an earlier report":         {says: []*pb.HomeMessage{stalled(seq - 1)}, waits: reporter.HedgeAfter, copied: true},
		"of an earlier boot":           {says: []*pb.HomeMessage{stalled(seq + evidence.Window)}, waits: reporter.HedgeAfter, copied: true},
		"when the favourite is silent": {says: []*pb.HomeMessage{stalled(seq), silent}, waits: reporter.HedgeAfter, copied: true},
		"when the favourite is gone":   {says: []*pb.HomeMessage{stalled(seq)}, gone: true, copied: true},
	} {
		var c reporter.Chooser
		c.SetFaults(2)
		for id := range ident.Member(3) {
			c.Connected(id + 1)
			c.Measured(id+1, time.Duration(id+1)*10*time.Millisecond)
		}
		offer := &reporter.Offer{Seq: seq, SignedAt: time.Unix(1, 0)}
		c.Won(offer.SignedAt, 1, offer)
		c.AskToMind(func(reporter.Envelope) {})
		for _, m := range test.says {
			c.Hear(2, m)
		}
		if test.gone {
			c.Disconnected(1)
		}
		var named []ident.Member
		next := c.Pick(offer.SignedAt.Add(test.waits), offer, func(ident.Member) reporter.Room { return reporter.RoomForAll }, func(id ident.Member) { named = append(named, id) })
		if slices.Contains(named, 2) != test.copied || !slices.Contains(named, 3) || next.IsZero() != test.copied {
			t.Errorf("%s: it went to %v, and goes to more at %v", name, named, next)
		}
	}
}
