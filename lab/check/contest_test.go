package check_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (d *drill) contest(signer, sw ident.Switch) []byte {
	return evidence.SignContest(d.Plan.Cluster(), d.Switches[signer], sw, 1)
}

func TestCheckerAgreesOnContestedSwitches(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.w.Faults = []workload.Fault{{Lie: workload.Lie{Stolen: d.w.Network.Switches[0].Name}}}
	d.commit(d.contest(0, 0), d.report(0))
	d.ask(d.w.Queries...)
	s, key := d.w.Network.Switches[0], keys.FromSeed[keys.Switch](ident.Sum([]byte("new")))
	d.commit(d.change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: s.Name, Region: s.Region, Role: string(s.Role), Key: key.Public().Bytes()}}}))
	d.ask(d.w.Queries...)
	surveyed := &pb.Observation{Kind: &pb.Observation_FlowsSurveyed{FlowsSurveyed: &pb.FlowsSurveyed{}}}
	d.Switches[0] = key
	boot := &pb.Report{Generation: 2, Boot: d.positions[0].Boot + 1, Nonce: make([]byte, evidence.NonceSize)}
	d.commit(d.sign(boot))
	d.ask(d.w.Queries...)
	d.commit(d.sign(&pb.Report{Generation: 2, Boot: boot.Boot, Seq: 1, Observations: []*pb.Observation{surveyed}}))
	d.ask(d.w.Queries...)
	d.expectClean(d.checkIn(d.write()))
}
