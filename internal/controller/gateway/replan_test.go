package gateway_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestSwitchIsToldUnaskedOfThePlanChangesThatConcernIt(t *testing.T) {
	homes := serve(t)
	wire := func(a, b uint32, port string) {
		before := homes.View().Plan()
		must.Pass(t, homes.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: a, APort: port, B: b, BPort: port, Floor: 7}}}))
		must.Await(t, "the change commits", func() bool { return homes.View().Plan() != before })
	}
	plain := call(t, homes, 0)
	wire(1, 2, "far")
	wire(0, 1, "near")
	if wires := plain.facts().Wires; len(wires) != 1 || wires["near"].Floor != 7 {
		t.Fatalf("the first news is %v", wires)
	}

	fencer := &caller{t, homes, dial(t, homes, homes.Switches[2]), 2}
	fencer.send(transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Hello{Hello: &pb.SwitchHello{Epoch: 1, Fences: true}}}))
	fencer.facts()
	if wires, keys := fencer.facts().Wires, fencer.facts().Keys; len(wires) != 1 || len(keys) != 1 || keys[0].Revoked {
		t.Fatalf("a switch that fences is welcomed with %v and %v", wires, keys)
	}
	must.Pass(t, homes.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Revoke: true}}}))
	if keys := fencer.facts().Keys; len(keys) != 1 || !keys[0].Revoked {
		t.Fatalf("after a neighbour is revoked it is told %v", keys)
	}
	must.Pass(t, homes.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 2, Port: "far"}}}))
	if wires := fencer.facts().Wires; wires == nil || len(wires) > 0 {
		t.Fatalf("after its link is unwired it is told %v", wires)
	}
}
