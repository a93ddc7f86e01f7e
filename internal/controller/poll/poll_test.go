package poll_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type office struct {
	*notary.Notary
	*poll.Desk
	now       time.Time
	decided   poll.Recent
	submitted []*evidence.Entry
}

func newOffice() *office {
	network := new(netfile.Network)
	for i := range 3 {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
	}
	o := &office{now: time.Now()}
	o.Notary = notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1})), o.now)
	o.Ring.SetFreshUntil(o.now.Add(24 * time.Hour))
	o.Desk = poll.NewDesk(poll.Config{Ring: o.Ring, Log: slog.New(slog.DiscardHandler), Decision: o.decided.Newest, Submit: func(e *evidence.Entry) bool {
		o.submitted = append(o.submitted, e)
		return true
	}})
	return o
}

// boot returns the first report of switch 0.
func (o *office) boot(signer ident.Switch) []byte {
	return evidence.SignReport(o.Plan.Cluster(), o.Switches[signer], &pb.Report{Generation: 1, Boot: 1, Nonce: make([]byte, evidence.NonceSize)})
}

// parcel returns a poll that one switch has signed in the name of another, or in its own.
func (o *office) parcel(signer, named ident.Switch, p *pb.Poll) *pb.RelayParcel {
	p.Epoch = 1
	body := must.Get(p.MarshalVT())
	signed := &pb.SignedPoll{Key: o.Switches[named].Public().Bytes(), Signature: o.Switches[signer].Sign(keys.Poll, o.Plan.Cluster(), ident.Sum(body)), Poll: body}
	return &pb.RelayParcel{Path: []uint32{7}, Content: must.Get(signed.MarshalVT())}
}

func messagesOf(t *testing.T, parcel *pb.RelayParcel) []*pb.HomeMessage {
	t.Helper()
	var answer pb.PollAnswer
	if parcel == nil || answer.UnmarshalVT(parcel.Content) != nil {
		t.Fatalf("the answer is %v", parcel)
	}
	return answer.Messages
}

func TestCarrierCanPutNothingInASwitchsPlace(t *testing.T) {
	o := newOffice()
	const victim, liar = 0, 1
	honest := o.parcel(victim, victim, &pb.Poll{Entries: [][]byte{o.boot(victim)}})
	altered := &pb.RelayParcel{Content: bytes.Replace(honest.Content, o.boot(victim), o.boot(liar), 1)}
	for _, lie := range []*pb.RelayParcel{altered, o.parcel(liar, victim, &pb.Poll{Entries: [][]byte{o.boot(liar)}, Unenrolled: true}), {}} {
		if answer := o.Answer(o.now, liar, lie); answer != nil || o.Relayed(o.now) > 0 {
			t.Fatalf("a false poll is answered with %v", answer)
		}
	}
	if o.Answer(o.now, liar, o.parcel(liar, liar, &pb.Poll{Entries: [][]byte{o.boot(liar)}})); len(o.submitted) > 0 {
		t.Fatal("a report was taken from another than its switch")
	}
	if news := messagesOf(t, o.Answer(o.now, liar, honest)); len(news) > 0 || len(o.submitted) != 1 {
		t.Fatalf("the true poll gave %v, and %d reports", news, len(o.submitted))
	}
	must.Pass(t, o.Submit(o.submitted[0].Raw))
	o.Commit(o.now)
	if news := messagesOf(t, o.Answer(o.now, 2, honest)); len(news) != 1 || news[0].GetRecord() == nil || len(o.submitted) != 1 {
		t.Fatalf("its repeat gave %v, and %d reports", news, len(o.submitted))
	}
}

func TestRevokedSwitchAndStaleControllerGetNowhere(t *testing.T) {
	o := newOffice()
	must.Pass(t, o.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Revoke: true}}}))
	if o.Commit(o.now); o.Answer(o.now, 2, o.parcel(0, 0, new(pb.Poll))) != nil || o.Answer(o.now, 2, o.parcel(1, 1, new(pb.Poll))) == nil {
		t.Fatal("only the switch that is not revoked should be answered")
	}
	if o.Ring.SetFreshUntil(time.Time{}); o.Answer(o.now, 2, o.parcel(1, 1, new(pb.Poll))) != nil {
		t.Fatal("a stale controller answers")
	}
}

func TestCarrierThatFloodsSpendsOnlyItsOwnAllowance(t *testing.T) {
	o := newOffice()
	costly, served := o.parcel(0, 0, &pb.Poll{Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}}}), 0
	for range 1000 {
		if o.Answer(o.now, 1, costly) != nil {
			served++
		}
	}
	if served == 0 || served > 20 || o.Answer(o.now, 2, costly) == nil || o.Answer(o.now.Add(time.Second), 1, costly) == nil {
		t.Fatalf("%d were served at once, or none by another carrier, or none later", served)
	}
}

// A switch in the reference network has 30 neighbours, and each carries whatever it is given.
func TestLiarThatFloodsThroughEveryNeighbourSpoilsNoOtherCarrier(t *testing.T) {
	const neighbours, honest, step = 30, 99, 10 * time.Millisecond
	page := &pb.RecordQuery{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}
	o := newOffice()
	costly, plain := o.parcel(0, 0, &pb.Poll{Queries: slices.Repeat([]*pb.RecordQuery{page}, 8)}), o.parcel(1, 1, new(pb.Poll))
	sent, served, flooded := 0, 0, 0
	for passed := time.Duration(0); passed < 30*time.Second; passed += step {
		o.now = o.now.Add(step)
		for carrier := range ident.Switch(neighbours) {
			if o.Answer(o.now, carrier, costly) != nil {
				flooded++
			}
		}
		if passed >= 2*time.Second && passed%(100*time.Millisecond) == 0 {
			if sent++; o.Answer(o.now, honest, plain) != nil {
				served++
			}
		}
	}
	if served < sent*95/100 || flooded > 31*200_000/12_000 {
		t.Fatalf("%d of %d honest polls were served, and %d of the liar's", served, sent, flooded)
	}
}

func TestPollFetchesTheNewestDecisionOnce(t *testing.T) {
	o := newOffice()
	fetch := func(after uint64) uint64 {
		for _, m := range messagesOf(t, o.Answer(o.now, 1, o.parcel(0, 0, &pb.Poll{Decided: &after}))) {
			return m.GetDecision().GetSeal().GetVersion()
		}
		return 0
	}
	fetch(0)
	for version, sw := range []ident.Switch{0, 0, 0, 2} {
		o.decided.Add(o.now, decision.NewSet(map[ident.Switch]*pb.RuleChange{sw: {Boot: 1}}), &pb.DecisionSeal{Version: uint64(version)})
	}
	if first, again := fetch(0), fetch(2); first != 2 || again != 0 {
		t.Fatalf("it got the decisions of versions %d and %d", first, again)
	}
	if o.now = o.now.Add(2 * time.Second); fetch(0) != 0 {
		t.Fatal("it got a decision that is out of date")
	}
}

func FuzzSignedPoll(f *testing.F) {
	o := newOffice()
	f.Add(must.Get((&pb.Poll{
		Entries: [][]byte{o.boot(0)}, Holds: &pb.Holdings{Wiring: []byte{0}, Convicted: []uint32{9}}, Unenrolled: true,
		Queries: []*pb.RecordQuery{{Neighbours: true}, {Scope: &pb.RecordScope{Ports: new(pb.PortSpan), Enrolments: []uint32{99}}}},
	}).MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		o.now, o.submitted = o.now.Add(time.Second), nil
		o.Answer(o.now, 1, &pb.RelayParcel{Content: raw})
		if p := new(pb.Poll); p.UnmarshalVT(raw) == nil {
			o.Answer(o.now, 1, o.parcel(0, 0, p))
		}
		for _, e := range o.submitted {
			if e.Report != nil && e.Report.Switch != 0 {
				t.Fatalf("it took a report of switch %d", e.Report.Switch)
			}
		}
	})
}
