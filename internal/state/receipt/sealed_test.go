package receipt_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func clusterOf(controllers int, seed uint64) *bootstrap.Cluster {
	return must.Get(bootstrap.New(vt.Ring(3, 1), bootstrap.Options{N: controllers, Seed: seed}))
}

func sealedPoll(s *receipt.Sealer, c *bootstrap.Cluster, report string) *pb.SwitchMessage {
	poll := &pb.SwitchMessage{Reports: [][]byte{[]byte(report)}, Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: &pb.FlowSpan{From: []byte(report)}}}}}
	s.Seal(poll, c.Plan.Roster())
	return poll
}

func opens(poll *pb.SwitchMessage, sender keys.Private[keys.Switch], own cert.Signer) bool {
	poll = proto.CloneOf(poll)
	receipt.Unseal(poll, sender.Public(), own.ID, own.Key)
	return len(poll.Reports)+len(poll.Queries) > 0
}

func TestOnlyTheControllersOfTheNewestRosterOpenAPoll(t *testing.T) {
	const secret = "a report with a tag"
	one, other := clusterOf(7, 1), clusterOf(4, 2)
	sender := one.Switches[0]
	s := receipt.NewSealer(sender.Public(), [32]byte{1})
	for _, c := range []*bootstrap.Cluster{one, other} {
		poll := sealedPoll(s, c, secret)
		if bytes.Contains(must.Get(poll.MarshalVT()), []byte(secret)) {
			t.Fatal("the poll shows its report or its query")
		}
		for _, of := range []*bootstrap.Cluster{one, other} {
			for _, m := range of.Plan.Roster().Members {
				if got := opens(poll, sender, of.Signer(m.ID)); got != (of == c) {
					t.Errorf("%v opens it: %t", m.Key.Public(), got)
				}
			}
		}
		if opens(poll, one.Switches[1], c.Signer(1)) {
			t.Error("a neighbour can have it opened as its own")
		}
		if bytes.Equal(poll.Sealed.Content[:24], sealedPoll(s, c, "another").Sealed.Content[:24]) {
			t.Error("two contents share a nonce")
		}
		receipt.Unseal(poll, sender.Public(), 1, c.Controllers[0])
		if len(poll.Reports) != 1 || string(poll.Reports[0]) != secret || string(poll.Queries[0].Scope.Flows.From) != secret {
			t.Errorf("it opens as %v", poll)
		}
	}
}

func TestTheFullestPollFitsTheLargestRoster(t *testing.T) {
	c := clusterOf(cert.MaxMembers, 1)
	query := &pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: slices.Repeat([]uint32{1<<32 - 1}, receipt.MaxEnrolments)}}
	poll := &pb.SwitchMessage{
		Reports: slices.Repeat([][]byte{make([]byte, evidence.MaxReportSize/evidence.Window)}, evidence.Window), Queries: slices.Repeat([]*pb.RecordQuery{query}, receipt.MaxPollQueries),
		Probe: &pb.SwitchProbe{Sent: 1, Roster: make([]byte, 32), Header: make([]byte, 248)}, Holds: &pb.Holdings{Wiring: make([]byte, 32), Convicted: make([]uint32, cert.MaxMembers)},
		Contest: evidence.SignContest(c.Plan.Cluster(), c.Switches[0], 1<<32-1, 1<<32-1),
	}
	receipt.NewSealer(c.Switches[0].Public(), [32]byte{}).Seal(poll, c.Plan.Roster())
	signed := &pb.SignedPoll{Key: make([]byte, keys.PublicSize), Signature: make([]byte, keys.SignatureSize), Poll: must.Get(poll.MarshalVT())}
	if size := signed.SizeVT(); size > receipt.MaxPoll-100 {
		t.Errorf("it has %d bytes of the %d, without its numbers", size, receipt.MaxPoll)
	}
}

func FuzzUnseal(f *testing.F) {
	c := clusterOf(4, 1)
	whole := sealedPoll(receipt.NewSealer(c.Switches[0].Public(), [32]byte{}), c, "report")
	f.Add(whole.AnswerKey, whole.Sealed.Keys[0].Box, whole.Sealed.Content)
	f.Add(whole.AnswerKey[1:], whole.Sealed.Keys[0].Box, whole.Sealed.Content)
	f.Add(make([]byte, 32), whole.Sealed.Keys[0].Box, whole.Sealed.Content)
	f.Add(whole.AnswerKey, whole.Sealed.Keys[0].Box, whole.Sealed.Content[:23])
	f.Add(whole.AnswerKey, whole.Sealed.Keys[0].Box, whole.Sealed.Content[:30])
	f.Fuzz(func(t *testing.T, answerKey, key, content []byte) {
		poll := &pb.SwitchMessage{AnswerKey: answerKey, Sealed: &pb.SealedPart{Keys: []*pb.SealedKey{{Member: 1, Box: key}}, Content: content}}
		if opens(poll, c.Switches[0], c.Signer(1)) && !proto.Equal(poll.Sealed, &pb.SealedPart{Keys: whole.Sealed.Keys[:1], Content: whole.Sealed.Content}) {
			t.Error("an altered part opens")
		}
	})
}

func BenchmarkUnseal(b *testing.B) {
	c := clusterOf(7, 1)
	poll := sealedPoll(receipt.NewSealer(c.Switches[0].Public(), [32]byte{}), c, "report")
	for b.Loop() {
		receipt.Unseal(poll, c.Switches[0].Public(), 7, c.Controllers[6])
	}
	b.ReportMetric(float64(poll.Sealed.SizeVT()), "sealed-bytes")
}
