package read

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARevokedSwitchIsUnfollowedUntilItsLinksAreDown(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.AddFlows("w", 1)
	cluster.AddFlows("hub", 1)
	cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "hub", Region: "west", Role: "core", Revoke: true}}})
	audit := func(texts ...string) {
		t.Helper()
		out, _ := run(t, cluster, "audit", "--json") // The flows have black holes.
		for _, text := range texts {
			if !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
				t.Errorf("no %q in:\n%s", text, out)
			}
		}
	}
	audit(`"unfollowed": 1,`, `"unheard_switches": [ "hub" ]`)
	want(t, cluster, "trace w 10.0.0.0", "may not be as reported: hub")
	for _, end := range [][2]string{{"w", "1"}, {"w", "2"}, {"fw", "1"}, {"e", "1"}} {
		cluster.PortDown(end[0], end[1])
	}
	audit(`"unfollowed": 0,`)
	if out := must.Get(run(t, cluster, "trace", "w", "10.0.0.0")); strings.Contains(out, "as reported") {
		t.Errorf("a packet that stops at w gives:\n%s", out)
	}
}

func TestASilentOrRestoredSwitchIsUnheard(t *testing.T) {
	var u caveats
	if u.note(time.Unix(0, 0), []*client.Switch{{Name: "a"}, {Name: "b", Silent: true}, {Name: "c", Restored: true}}, nil); strings.Join(u.Unheard, " ") != "b c" {
		t.Errorf("the unheard are %q", u.Unheard)
	}
}

// On the real clock, a busy machine can take longer over these proofs than a client waits.
func TestASwitchPastTheLimitOnFlowsIsNamed(t *testing.T) { standin.Simulate(t, pastTheLimitOnFlows) }

func pastTheLimitOnFlows(t *testing.T, cluster *standin.Cluster) {
	cluster.AddFlows("w", 1)
	bulk := slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: strings.Repeat("x", evidence.MaxText)}}}, evidence.MaxActions)
	for i := range uint32(fact.MaxFlowBytes / (evidence.MaxText * evidence.MaxActions)) {
		cluster.SetFlow("hub", &pb.Flow{Table: 9, Priority: i, Match: &pb.Match{}, Actions: bulk})
	}
	cluster.AddFlows("hub", 1) // The view has no room for it.
	for _, name := range []string{"w", "fw", "e", "far"} {
		cluster.Heartbeat(name)
	}
	const warning = "hub has reached the view's limit on flows"
	want(t, cluster, "trace w 10.0.0.0", "no flow matches at hub", warning)
	want(t, cluster, "trace w 10.0.0.0 --json", `"full_switches"`)
	want(t, cluster, "flows hub", "FULL: ")
	want(t, cluster, "flows hub --json", `"flows_full": true`)
	dir := t.TempDir()
	want(t, cluster, "export csv "+dir)
	if rows := string(must.Get(os.ReadFile(filepath.Join(dir, netfile.SwitchesFile)))); !strings.Contains(rows, ",flows_full\n") || strings.Count(rows, ",true\n") != 1 {
		t.Errorf("the export has the switches:\n%s", rows)
	}
	if out := must.Get(run(t, cluster, "trace", "w", "10.9.0.0")); strings.Contains(out, warning) {
		t.Errorf("a packet that stops at w gives:\n%s", out)
	}
	if out, _ := run(t, cluster, "audit"); !strings.Contains(out, warning) || !strings.Contains(out, "\n1 could not be followed") {
		t.Errorf("audit gives:\n%s", out)
	}
}

func TestASwitchIsUnheardOnceItOwesAReport(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		pass := func(d time.Duration, heard ...string) string {
			cluster.Publish(cluster.Pause(d))
			for _, name := range heard {
				cluster.Heartbeat(name)
			}
			out, _ := run(t, cluster, "audit")
			_, unheard, _ := strings.Cut(out, "may not be as reported: ")
			return strings.TrimSpace(unheard)
		}
		cluster.PortDown("e", "xe-0/0/1 <a&b>")
		if got := pass(2 * time.Second); got != "far" {
			t.Errorf("2 s after a neighbour has lost it, the unheard are %q", got)
		}
		if got := pass(0, "far"); got != "" {
			t.Errorf("once it has reported, the unheard are %q", got)
		}
		if got := pass(16*time.Second, "w", "fw", "e", "far"); got != "hub" {
			t.Errorf("after a missed heartbeat, the unheard are %q", got)
		}
	})
}

func TestAuditNamesWhatItCannotSee(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.LayServices()
	want(t, cluster, "audit", "0 bypasses")
	cluster.SetFlow("hub", &pb.Flow{Priority: 60200, Cookie: 0xca12<<48 | 7}, &pb.Flow{Priority: 65533, Cookie: 0xca12<<48 | 2<<32})
	cluster.SetFlow("e", foreign.Fact{Trait: foreign.IsBridge}.Flow(), foreign.Fact{Trait: foreign.Mirrors, Bridge: foreign.WaypointFilter}.Flow())
	cluster.SetFlow("far", &pb.Flow{Table: evidence.MaxTable})
	for command, texts := range map[string][]string{
		"audit":        {"3 could not be followed", "where they carry services): hub (2)", "cairn-waypoint has a mirror, so", "reports again within seconds): far"},
		"audit --json": {`"old_rules": { "hub": 2 }`, `"hidden": { "e": [`, `"unrecorded_switches": [ "far" ]`, `"missing_fences": 0`},
	} {
		out, err := run(t, cluster, strings.Fields(command)...)
		for _, text := range texts {
			if !errors.Is(err, ErrInDoubt) || !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
				t.Errorf("no %q in:\n%s\n%v", text, out, err)
			}
		}
	}
	want(t, cluster, "trace hub 10.0.0.1", "hub (2)", "cannot be followed at hub")
}
