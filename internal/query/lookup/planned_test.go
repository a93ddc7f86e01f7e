package lookup_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each release's controllers prove what they know of: the seventh's no ducts, and the eighth's no capacities.
func TestAProofMayLackOnlyWhatItsRulesLetAControllerNotKnow(t *testing.T) {
	n := viewtest.Of(t, must.Get(bootstrap.New(viewtest.Ring(4, 1), bootstrap.Options{Seed: 1, Rules: evidence.Rules3})))
	verify := func(given lookup.Detail) (*pb.LinkInfo, error) {
		query := lookup.Link("s0", "z")
		_, proof := fact.Prove(n.View.Tree(), lookup.Detailed(query, given)(n.View.Time()))
		found, err := fact.Verify(n.View.Root(), proof, lookup.Detailed(query, lookup.Provable)(n.View.Time()))
		return found.Value, err
	}
	isLie := func(_ *pb.LinkInfo, err error) bool { return err != nil && !errors.Is(err, fact.ErrEarlierRelease) }
	wire := &pb.PlanLink{A: 0, APort: "z", B: 1, BPort: "z", Floor: 1, Ducts: "north"}
	n.Commit(n.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{wire}}))
	if _, err := verify(lookup.Bare); !errors.Is(err, fact.ErrEarlierRelease) {
		t.Errorf("under rules %d a proof with no ducts gives %v", n.View.Rules(), err)
	}
	n.Commit(n.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules4)}))
	n.Rules = evidence.Rules4
	wire.Capacity = 1e9
	n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Port: "z"}}, Wire: []*pb.PlanLink{wire}}))
	if l, err := verify(lookup.Ducts); err != nil || l.Ducts != "north" || !isLie(verify(lookup.Bare)) {
		t.Errorf("under rules 4 the link is %v, %v, or a proof needs no ducts", l, err)
	}
	n.Commit(n.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules5)}))
	if l, err := verify(lookup.Provable); err != nil || l.Capacity != 1e9 || !isLie(verify(lookup.Ducts)) {
		t.Errorf("under rules 5 the link is %v, %v, or a proof needs no capacity", l, err)
	}
}

func TestFaultsAreCountedWithNoServiceButNotOnADrainedLink(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1)).Boot().Connect()
	l := n.View.Plan().Link(0)
	fault := func(kind segment.ConditionKind, port string) *pb.Observation {
		return viewtest.Set(segment.Condition{Kind: kind, Port: port}.Entry().Flow())
	}
	n.Commit(n.S[l.A].Report(fault(segment.ForeignFlows, ""), fault(segment.GateShut, l.APort)), n.S[l.B].Report(fault(segment.NoRoom, l.BPort)))
	if counts := lookup.CountFaults(n.View); counts["foreign_flows"] != 1 || counts["gate_shut"] != 1 || counts["no_room"] != 1 || len(counts) != len(lookup.FaultNames) {
		t.Errorf("it counts %v", counts)
	}
	n.Commit(n.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(l.A)}, Until: n.View.Time() + 60e6}}}))
	if counts := lookup.CountFaults(n.View); counts["foreign_flows"] != 1 || counts["gate_shut"]+counts["no_room"] != 0 {
		t.Errorf("with the link drained it counts %v", counts)
	}
}
