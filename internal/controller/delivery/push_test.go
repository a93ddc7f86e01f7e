package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (o *office) decide(sw ident.Switch, version uint64) {
	o.gather(func(out *delivery.Output) {
		o.core.Decide(o.now, sw, version, func() *pb.Decision { return &pb.Decision{Seal: &pb.DecisionSeal{Version: version}} }, out)
	})
}

func TestADecisionGoesByDatagramsThoughAStreamSpokeLastAndOnceToAStreamThatAsks(t *testing.T) {
	o := newOffice(t, 3)
	stream := delivery.Path{Way: "stream", Stream: true}
	o.send(0, &pb.SwitchMessage{Decided: new(uint64)})
	o.sendBy(0, stream, &pb.SwitchMessage{Decided: new(uint64)})
	o.send(1, new(pb.SwitchMessage))
	o.decide(0, 5)
	o.decide(1, 5)
	if o.wantNothing(1); o.only(0).Decision == nil || len(o.heardBy(stream)) > 0 {
		t.Fatal("the decision went the wrong way")
	}
	for range 2 {
		o.sendBy(0, stream, &pb.SwitchMessage{Decided: new(uint64)})
	}
	if all := o.heardBy(stream); len(all) != 1 || all[0].Decision == nil {
		t.Fatalf("the stream was sent %v", all)
	}
}

func TestARestartedControllerPushesToASwitchThatHasNotSpokenSince(t *testing.T) {
	o := newOffice(t, 3)
	o.send(0, &pb.SwitchMessage{Decided: new(uint64)})
	moves := o.core.Moves()
	if o.send(0, &pb.SwitchMessage{Decided: new(uint64(3))}); moves == 0 || o.core.Moves() != moves {
		t.Fatal("the first message should change what is saved, and the second not")
	}
	var saved []delivery.Contact
	o.core.Contacts(o.now, func(c delivery.Contact) { saved = append(saved, c) })
	o.restart()
	for _, c := range saved {
		said := new(pb.SwitchMessage)
		c.Describe(said)
		o.core.Restore(o.now, c.Switch, c.Path, said)
	}
	o.run(tick)
	if o.decide(0, 5); o.only(0).Decision == nil {
		t.Fatal("it is sent no decision")
	}
}

func TestNewsIsPushedUntilTheSwitchHoldsItButNotForEver(t *testing.T) {
	o := newOffice(t, 3)
	o.send(0, new(pb.SwitchMessage))
	o.send(1, new(pb.SwitchMessage))
	must.Pass(t, o.Convict(4))
	o.run(2 * tick)
	for range 2 {
		if convicted := o.facts(o.only(0).Records[0]).Convicted; len(convicted) != 1 {
			t.Fatalf("it is told of the convictions %v", convicted)
		}
		o.run(time.Second)
	}
	o.heard(0)
	o.send(0, &pb.SwitchMessage{Holds: &pb.Holdings{Convicted: []uint32{4}}})
	o.run(8 * time.Second)
	if o.wantNothing(0); len(o.heard(1)) != 4 {
		t.Fatal("a switch that never answers is not told four times")
	}
}

func TestAPlanChangeIsPushedOnlyToTheSwitchesThatItConcerns(t *testing.T) {
	o := newOffice(t, 3)
	for sw := range ident.Switch(3) {
		o.send(sw, &pb.SwitchMessage{Holds: &pb.Holdings{Wiring: make([]byte, len(ident.Hash{}))}})
	}
	must.Pass(t, o.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "p", B: 1, BPort: "p", Floor: 7}}}))
	o.run(2 * tick)
	if records := o.only(1).Records; len(records) != 2 || len(o.facts(records[0]).Wires) != 1 || o.facts(records[1]).Keys[0].Switch != 0 {
		t.Fatalf("it is sent %v", records)
	}
	o.wantNothing(2)
}

func TestASwitchIsToldOfAnotherHoldersBootAndMayContestItsKey(t *testing.T) {
	o := newOffice(t, 3)
	for sw := range ident.Switch(2) {
		o.report(sw, 0)
		o.save(1)
		o.wantReceipt(sw)
		o.send(sw, &pb.SwitchMessage{Holds: &pb.Holdings{Boot: 1}})
	}
	// One thief speaks to this controller, and the other only to others.
	o.sendBy(0, delivery.Path{Way: "thief"}, &pb.SwitchMessage{Reports: [][]byte{o.sign(0, 0, 2, 0)}})
	must.Pass(t, o.Submit(o.sign(1, 1, 2, 0)))
	o.save(1)
	for sw := range ident.Switch(2) {
		if boot := o.facts(o.only(sw).Records[0]).Stream.Boot; boot != 2 {
			t.Fatalf("switch %d is told of boot %d", sw, boot)
		}
		o.send(sw, &pb.SwitchMessage{Contest: evidence.SignContest(o.Plan.Cluster(), o.Switches[0], 0, 1)})
	}
	o.wantSubmitted(1)
}

func TestWhatOnlyAnotherHomeToldOfIsUndone(t *testing.T) {
	o := newOffice(t, 3)
	none, other := ident.Hash{}, ident.Hash{1}
	o.send(2, &pb.SwitchMessage{Holds: &pb.Holdings{Wiring: none[:]}})
	o.wantNothing(2)
	o.send(2, &pb.SwitchMessage{Holds: &pb.Holdings{Wiring: other[:]}})
	if wires := o.facts(o.only(2).Records[0]).Wires; wires == nil || len(wires) > 0 {
		t.Fatalf("a switch that holds a link which has left the plan is told %v", wires)
	}
	if o.send(2, &pb.SwitchMessage{Holds: &pb.Holdings{Convicted: []uint32{3}}}); !o.only(2).Records[0].Scope.Standings {
		t.Fatal("a switch keeps a conviction which no longer stands")
	}
}

// It was left out of whatever was saved meanwhile.
func TestASwitchThatReturnsAfterALongSilenceIsSavedAgain(t *testing.T) {
	o := newOffice(t, 3)
	o.send(0, new(pb.SwitchMessage))
	moves := o.core.Moves()
	o.now = o.now.Add(time.Hour)
	if o.send(0, new(pb.SwitchMessage)); o.core.Moves() == moves {
		t.Fatal("nothing calls for the contacts to be saved")
	}
}
