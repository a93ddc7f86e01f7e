package delivery_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sealed returns switch 0's poll with its boot report, and what opens the answer.
func (o *office) sealed(roster *cert.Roster) (*pb.RelayParcel, *receipt.Sealer) {
	poll, sealer := &pb.SwitchMessage{Reports: [][]byte{o.sign(0, 0, 1, 0)}}, receipt.NewSealer(o.Switches[0].Public(), [32]byte{1})
	sealer.Seal(poll, roster)
	return o.parcel(0, 0, poll), sealer
}

func TestAControllerThatCannotOpenAPollStillTellsOfTheNewEpoch(t *testing.T) {
	o := newOffice(t, 3)
	roster := o.Plan.NextRoster()
	roster.Members[0].ApiAddress = "moved.example:1"
	must.Pass(t, o.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
	o.run(2 * tick)

	strangers := must.Get(bootstrap.New(viewtest.Ring(3, 1), bootstrap.Options{N: 7, Seed: 2}))
	poll, sealer := o.sealed(strangers.Plan.Roster())
	o.send(1, &pb.SwitchMessage{Epoch: 2, Relayed: poll})
	opened, _ := sealer.OpenAnswer(o.only(1).Relayed.Content)
	if answer := new(pb.HomeMessage); answer.UnmarshalVT(opened) != nil || len(answer.EpochNews.GetChanges()) != 1 || len(o.offences) > 0 {
		t.Fatalf("the answer is %v, and the offences are %v", answer, o.offences)
	}
	o.wantSubmitted(0)

	poll, _ = o.sealed(o.View().Plan().Roster())
	o.send(1, &pb.SwitchMessage{Epoch: 2, Relayed: poll})
	o.wantSubmitted(1)
}

// A poll takes 100 µs to open and as long to answer, and a neighbour may spend 25 ms at once.
func TestOpeningAPollIsChargedToItsNeighbour(t *testing.T) {
	o := newOffice(t, 3)
	poll, _ := o.sealed(o.Plan.Roster())
	for range 1000 {
		o.send(1, &pb.SwitchMessage{Relayed: poll})
	}
	if opened := len(o.submitted); opened == 0 || opened > 25_000/(2*100+40) {
		t.Errorf("%d polls were opened at once", opened)
	}
}
