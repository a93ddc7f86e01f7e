package delivery_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// parcel returns a poll that one switch has signed in the name of another, or in its own.
func (o *office) parcel(signer, named ident.Switch, m *pb.SwitchMessage) *pb.RelayParcel {
	m.Epoch, m.Probe = 1, &pb.SwitchProbe{Sent: uint64(o.now.UnixMicro())}
	body := must.Get(m.MarshalVT())
	signed := &pb.SignedPoll{Key: o.Switches[named].Public().Bytes(), Signature: o.Switches[signer].Sign(keys.Poll, o.Plan.Cluster(), ident.Sum(body)), Poll: body}
	return &pb.RelayParcel{Path: []uint32{7}, Content: must.Get(signed.MarshalVT())}
}

// poll returns the answer to a poll that a neighbour hands on, or nil.
func (o *office) poll(neighbour ident.Switch, parcel *pb.RelayParcel) *pb.HomeMessage {
	o.send(neighbour, &pb.SwitchMessage{Relayed: parcel})
	for _, m := range o.heard(neighbour) {
		if answer := new(pb.HomeMessage); m.Relayed != nil && answer.UnmarshalVT(m.Relayed.Content) == nil {
			return answer
		}
	}
	return nil
}

func TestANeighbourCanPutNothingInASwitchsPlace(t *testing.T) {
	o := newOffice(t, 3)
	const victim, liar = 0, 1
	boot, forged := o.sign(victim, victim, 1, 0), o.sign(liar, victim, 1, 0)
	honest := o.parcel(victim, victim, &pb.SwitchMessage{Reports: [][]byte{boot}})
	altered := &pb.RelayParcel{Content: bytes.Replace(honest.Content, boot, forged, 1)}
	for _, lie := range []*pb.RelayParcel{altered, o.parcel(liar, victim, &pb.SwitchMessage{Reports: [][]byte{forged}, Unenrolled: true}), {}} {
		if answer := o.poll(liar, lie); answer != nil || o.core.Relayed(o.now) > 0 {
			t.Fatalf("a false poll is answered with %v", answer)
		}
	}
	o.poll(liar, o.parcel(liar, liar, &pb.SwitchMessage{Reports: [][]byte{forged}}))
	o.wantSubmitted(0)
	if answer := o.poll(liar, honest); answer == nil || answer.Receipt != nil || len(o.submitted) != 1 {
		t.Fatalf("the true poll gave %v, and %d reports", answer, len(o.submitted))
	}
	o.save(1)
	if answer := o.poll(2, honest); answer.GetReceipt() == nil || len(o.submitted)+len(o.offences) > 0 {
		t.Fatalf("its repeat gave %v, %d reports and the offences %v", answer, len(o.submitted), o.offences)
	}
}

func TestAReplayedPollMakesNoSwitchCountAsRelayed(t *testing.T) {
	o := newOffice(t, 3)
	old := o.parcel(0, 0, new(pb.SwitchMessage))
	if o.poll(1, old); o.core.Relayed(o.now) != 1 {
		t.Fatal("the switch's own poll does not count")
	}
	o.now = o.now.Add(2 * time.Minute)
	for range 2 {
		o.run(tick)
		if o.poll(1, old); o.core.Relayed(o.now) != 0 {
			t.Fatal("its replay counts")
		}
		o.restart()
	}
}

func TestRevokedSwitchAndStaleControllerGetNowhere(t *testing.T) {
	o := newOffice(t, 3)
	must.Pass(t, o.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Revoke: true}}}))
	if o.run(tick); o.poll(2, o.parcel(0, 0, new(pb.SwitchMessage))) != nil || o.poll(2, o.parcel(1, 1, new(pb.SwitchMessage))) == nil {
		t.Fatal("only the switch that is not revoked should be answered")
	}
	o.stale = true
	if o.run(tick); o.poll(2, o.parcel(1, 1, new(pb.SwitchMessage))) != nil {
		t.Fatal("a stale controller answers")
	}
}

func TestANeighbourThatFloodsSpendsOnlyItsOwnAllowance(t *testing.T) {
	o := newOffice(t, 3)
	costly, served := o.parcel(0, 0, &pb.SwitchMessage{Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}}}), 0
	for range 1000 {
		if o.poll(1, costly) != nil {
			served++
		}
	}
	other := o.poll(2, costly)
	if o.run(time.Second); served == 0 || served > 20 || other == nil || o.poll(1, costly) == nil {
		t.Fatalf("%d were served at once, or none by another neighbour, or none later", served)
	}
}

// A switch in the reference network has 30 neighbours, and each carries whatever it is given.
func TestLiarThatFloodsThroughEveryNeighbourSpoilsNoOther(t *testing.T) {
	const neighbours, honest = 30, 99
	page := &pb.RecordQuery{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}
	o := newOffice(t, 100)
	costly, plain := o.parcel(0, 0, &pb.SwitchMessage{Queries: slices.Repeat([]*pb.RecordQuery{page}, 8)}), o.parcel(1, 1, new(pb.SwitchMessage))
	sent, served, flooded := 0, 0, 0
	for passed := time.Duration(0); passed < 30*time.Second; passed += tick {
		o.now = o.now.Add(tick)
		for neighbour := range ident.Switch(neighbours) {
			if o.poll(neighbour, costly) != nil {
				flooded++
			}
		}
		if passed >= 2*time.Second && passed%(100*time.Millisecond) == 0 {
			if sent++; o.poll(honest, plain) != nil {
				served++
			}
		}
	}
	if served < sent*95/100 || flooded > 31*200_000/12_000 {
		t.Fatalf("%d of %d honest polls were served, and %d of the liar's", served, sent, flooded)
	}
}

func TestPollFetchesTheNewestDecisionOnce(t *testing.T) {
	o := newOffice(t, 3)
	fetch := func(after uint64) uint64 {
		return o.poll(1, o.parcel(0, 0, &pb.SwitchMessage{Decided: &after})).GetDecision().GetSeal().GetVersion()
	}
	for version, sw := range []ident.Switch{0, 0, 0, 2} {
		o.decide(sw, uint64(version))
	}
	if first, again := fetch(0), fetch(2); first != 2 || again != 0 {
		t.Fatalf("it got the decisions of versions %d and %d", first, again)
	}
	if o.run(2300 * time.Millisecond); fetch(0) != 0 {
		t.Fatal("it got a decision that is out of date")
	}
}
