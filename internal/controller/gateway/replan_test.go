package gateway_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// holding returns what switch 2 holds once it has been proved its links in a plan.
func holding(p *plan.Plan) *pb.Holdings {
	const sw = 2
	var digest receipt.WiringDigest
	for _, id := range p.LinksOf(sw) {
		wire := p.Link(id).From(sw)
		digest.Add(wire, p.Switch(wire.Peer).Generation, p.Switch(wire.Peer).Revoked)
	}
	return &pb.Holdings{Wiring: digest[:]}
}

func (c *caller) holds(h *pb.Holdings) {
	c.send(transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Holds{Holds: h}}))
}

// expectNoNews demands that the answer to a query be the next message.
func (c *caller) expectNoNews() {
	c.Helper()
	c.send(query(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: []uint32{0, 1, 2}}}))
	if facts := c.facts(); len(facts.Keys) != 3 {
		c.Fatalf("it is told %+v", facts)
	}
}

func replan(t *testing.T, homes *notary.Homes, edit *pb.PlanEdit) *plan.Plan {
	before := homes.View().Plan()
	must.Pass(t, homes.Change(edit))
	must.Await(t, "the change commits", func() bool { return homes.View().Plan() != before })
	return homes.View().Plan()
}

func wiring(a, b uint32, port string) *pb.PlanEdit {
	return &pb.PlanEdit{Wire: []*pb.PlanLink{{A: a, APort: port, B: b, BPort: port, Floor: 7}}}
}

func TestSwitchIsToldUnaskedOfThePlanChangesThatConcernIt(t *testing.T) {
	homes := serve(t)
	plain, fencer := call(t, homes, 1), call(t, homes, 2)
	fencer.holds(holding(homes.View().Plan()))
	replan(t, homes, wiring(0, 1, "far"))
	fencer.expectNoNews()
	p := replan(t, homes, wiring(1, 2, "near"))
	if wires, keys := fencer.facts().Wires, fencer.facts().Keys; len(wires) != 1 || wires["near"].Floor != 7 || len(keys) != 1 || keys[0].Revoked {
		t.Fatalf("of a new link it is told %v and %v", wires, keys)
	}
	plain.expectNoNews()
	fencer.holds(holding(p))
	fencer.expectNoNews()

	p = replan(t, homes, &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Revoke: true}}})
	if _, keys := fencer.facts(), fencer.facts().Keys; len(keys) != 1 || !keys[0].Revoked {
		t.Fatalf("after a neighbour is revoked it is told %v", keys)
	}
	fencer.holds(holding(p))
	fencer.expectNoNews()
	replan(t, homes, &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 2, Port: "near"}}})
	if wires := fencer.facts().Wires; wires == nil || len(wires) > 0 {
		t.Fatalf("after its link is unwired it is told %v", wires)
	}
}

// A home that misses a change and its undoing sees no difference between its own two versions.
func TestWhatOnlyAnotherHomeToldOfIsUndone(t *testing.T) {
	homes := serve(t)
	wired := replan(t, homes, wiring(1, 2, "near"))
	unwired := replan(t, homes, &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 2, Port: "near"}}})
	c := call(t, homes, 2)
	c.holds(holding(unwired))
	c.expectNoNews()
	c.holds(holding(wired))
	if wires := c.facts().Wires; wires == nil || len(wires) > 0 {
		t.Fatalf("a switch that holds a link which has left the plan is told %v", wires)
	}
	c.holds(&pb.Holdings{Convicted: []uint32{3}})
	if scope := c.next().GetRecord().GetScope(); !scope.GetStandings() {
		t.Fatalf("a switch that holds a conviction which no longer stands is told %v", scope)
	}
}

// A quiet agent would otherwise learn of its twin only at its next heartbeat.
func TestSwitchIsToldOfAnotherHoldersBootAndMayContestItsKey(t *testing.T) {
	homes := serve(t)
	own, twin := call(t, homes, 1), call(t, homes, 1)
	own.report(0)
	own.expectReceipt(0)
	own.holds(&pb.Holdings{Boot: 1})
	own.expectNoNews()
	cluster := homes.Plan.Cluster()
	twin.send(entry(evidence.SignReport(cluster, homes.Switches[1], &pb.Report{Switch: 1, Generation: 1, Boot: 2, Nonce: make([]byte, evidence.NonceSize)})))
	if at := own.facts().Stream.Position; at.Boot != 2 {
		t.Fatalf("it is told of %v", at)
	}
	own.send(transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Contest{Contest: evidence.SignContest(cluster, homes.Switches[1], 1, 1)}}))
	must.Await(t, "the switch is contested", func() bool { return homes.View().IsContested(1) })
}
