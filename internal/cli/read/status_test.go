package read

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestStatusListsTheDrainsInForceByTheirEnds(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		want(t, cluster, "status --json", `"drains": []`)
		now := time.UnixMicro(cluster.Head.Header.Time)
		soon, late := now.Add(10*time.Minute+30*time.Second), now.Add(4*time.Hour+30*time.Second)
		cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{
			{Target: &pb.PlanPort{Switch: 0, Port: "2"}, Until: late.UnixMicro(), Reason: "new optics"},
			{Target: &pb.PlanPort{Switch: 4}, Until: soon.UnixMicro()},
		}})
		text := func(at time.Time) string { return at.UTC().Format(time.RFC3339) }
		want(t, cluster, "status", "REASON far all "+text(soon)+" 0h10m - w 2 "+text(late)+" 4h00m new optics")
		cluster.Publish(cluster.Pause(time.Hour))
		want(t, cluster, "status", "REASON w 2 "+text(late)+" 3h00m")
		want(t, cluster, "status --json", `"drains": [ { "switch": "w", "port": "2", "until": "`, `"remaining_seconds": 108`, `"reason": "new optics" } ]`)
	})
}

func TestStatusNamesTheSilentSwitchesWhateverTwoLiarsSay(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:2] {
			s.Behave(standin.Tamper(pbconnect.ViewServiceStatusProcedure, func(s *pb.ServerStatus) {
				s.SilentSwitches, s.SilentSwitchNames = 3, []string{"hub", "w", "hub"}
			}))
		}
		want(t, cluster, "status --json", `"silent_switches": 0, "silent_switch_names": []`)
		cluster.Publish(cluster.Pause(time.Hour))
		for _, name := range []string{"w", "hub", "e"} {
			cluster.Heartbeat(name)
		}
		want(t, cluster, "status", "SILENT switches: 2 (far, fw)")
		want(t, cluster, "status --json", `"silent_switches": 2, "silent_switch_names": [ "far", "fw" ]`)
	})
}

func TestStatusShowsEachControllersRelease(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Servers[1].Behave(standin.Tamper(pbconnect.ViewServiceStatusProcedure, func(s *pb.ServerStatus) { s.Release = "v1.2.3" }))
		want(t, cluster, "status", "c1 dc1 - 1", "c2 dc1 v1.2.3 1")
		want(t, cluster, "status --json", `"release": "v1.2.3"`)
	})
}

func TestStatusNamesTheRecoveryOnceNoRejoinCanCommit(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			if out, _ := run(t, cluster, "status"); strings.Contains(out, "RECOVERY") {
				t.Errorf("five can still commit a rejoin:\n%s", out)
			}
			s.Behave(standin.Tamper(pbconnect.ViewServiceStatusProcedure, func(s *pb.ServerStatus) { s.Phase = string(replica.Rejoining) }))
		}
		want(t, cluster, "status", "RECOVERY NEEDED: ", "its volume mounted", "'cairnctl recover draft recovery --remove c1,c2,c3'")
	})
}

func TestAContestedSwitchIsNamedWhereverItShows(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.AddFlows("hub", 1)
	hub, _ := cluster.Plan.Named("hub")
	cluster.Certify(evidence.SignContest(cluster.Plan.Cluster(), cluster.Switches[hub], hub, 1))
	want(t, cluster, "status", "CONTESTED switches, whose keys two agents hold: 1 (hub)")
	want(t, cluster, "switch hub", "CONTESTED: ")
	want(t, cluster, "flows hub", "CONTESTED: ")
	want(t, cluster, "link w 1", "an end's key is contested: hub")
	want(t, cluster, "links", "an end's key is contested: hub")
	want(t, cluster, "trace hub 10.0.0.0", "may be another agent's: hub")
	if out, _ := run(t, cluster, "audit"); !strings.Contains(out, "may be another agent's: hub") {
		t.Errorf("audit gives:\n%s", out)
	}
}
