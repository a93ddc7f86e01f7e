package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestALinkThatIsWiredAgainHasItsNewNumberProved(t *testing.T) {
	o := newOffice(t, 3)
	change := func(edit *pb.PlanEdit) {
		must.Pass(t, o.Change(edit))
		o.run(2 * tick)
	}
	wire := &pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "p", B: 1, BPort: "p", Floor: 7}}}
	change(wire)
	var digest receipt.WiringDigest
	digest.Add(o.View().Adjacencies(1).Wires[0].Wire, o.View().Plan().Switch(0).Generation, false)
	change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: "p"}}})
	change(wire)

	o.send(1, &pb.SwitchMessage{Holds: &pb.Holdings{Wiring: digest[:], Adjacencies: true}})
	numbers := o.facts(o.only(1).Records[0]).Adjacencies
	if numbers == nil || numbers.Wires[0].Own != 2 {
		t.Fatalf("it is proved %v", numbers)
	}
	digest.AddNumbers(numbers.Record())
	o.run(time.Second)
	clear(o.sent)
	o.send(1, &pb.SwitchMessage{Holds: &pb.Holdings{Wiring: digest[:], Adjacencies: true}, Probe: &pb.SwitchProbe{Sent: 1}})
	if records := o.only(1).Records; len(records) > 0 {
		t.Errorf("it is sent %v again", records)
	}
}
