package read

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestServiceStatus(t *testing.T) {
	want(t, standin.New(t, standin.Sample()), "service status --json", `"services": 0, "carrying": 0, "protected": 0`, `"down": 0`, `"listed": []`)

	cluster := standin.New(t, standin.SampleWithServices())
	want(t, cluster, "service status --json", `"carrying": 0`, `"down": 0`, `"unknown": 4`, `"reason": "not_finalized"`)
	want(t, cluster, "service status", "services 4: the upgrade is not finalized")
	cluster.Certify(evidence.CurrentRules.Entry().Raw)
	want(t, cluster, "service status", "services 4: carrying 0, down 4", "cairn-agent move")
	cluster = standin.New(t, standin.SampleWithServices())
	cluster.LayServices()
	want(t, cluster, "service status", "protected 1, unprotected 0, on spurs 1", "IN BREACH: 1",
		"WHY leak 10.0.0.0/16 hub e breach", "dark 10.3.0.0/16 far w down far", "tail 10.2.0.0/16 e far spur e xe-0/0/1")
	want(t, cluster, "service status --limit 1", "leak", "and 2 more")
	want(t, cluster, "service status --limit 0 --json", `"listed": [], "unlisted": 3`)
	want(t, cluster, "service status local", "local 10.1.0.0/16 w w protected - - -")
	want(t, cluster, "service status tail", "path: e far")
	cluster.PortDown("far", "=1+1")
	for _, s := range cluster.Servers {
		s.SetFresh(false)
	}
	want(t, cluster, "service status tail --json", `"stale": true`, `"state": "down"`, `"switch": "e"`)
	for command, text := range map[string]string{
		"service status nosuch": "no service named", "service status --limit 10001": "at most 10000", "service stats": "unknown command",
	} {
		if _, err := run(t, cluster, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestEntriesAndConditionsAreShownAsWhatTheyAre(t *testing.T) {
	cluster, dir := standin.New(t, standin.SampleWithServices()), t.TempDir()
	cluster.LayServices()
	cluster.AddFlows("hub", 1)
	cluster.SetFlow("w", segment.Condition{Kind: segment.NoRoom, Port: "1"}.Entry().Flow(), segment.Condition{Kind: segment.ForeignFlows}.Entry().Flow())
	cluster.SetFlow("hub", segment.Backup{Failed: 1, Hops: segment.Hops{2, 3}}.Entry().Flow(), segment.Entry{Key: "\x09"}.Flow())
	want(t, cluster, "flows hub", "TABLE PRIORITY", "ENTRY SERVICE MATCH ACTIONS", "condition - forwards", "backup - failed=1,next=0,class=0x0 hops:2/3",
		"from=hand-over,prefix=10.0.0.0/16 leg:0,", "malformed - key=09")
	want(t, cluster, "flows e --json", `"entry": "arrival"`, `"deliver:hand-over"`)
	want(t, cluster, "switch w", "FAULT at w:1: a link has no room", "MTU of 1678")
	want(t, cluster, "switch w --json", `"forwards": true`, `"kind": "no_room"`)
	want(t, cluster, "link w 1", "no services at w:1: a link has no room")
	want(t, cluster, "links", "FAULT at w: another program", "no services at w:1: a link has no room")
	want(t, cluster, "export csv "+dir)
	read := func(name string) string { return string(must.Get(os.ReadFile(filepath.Join(dir, name)))) }
	if paths := read("paths.csv"); paths != "name,path\ndark,\nleak,hub e\nlocal,w\ntail,e far\n" {
		t.Errorf("the paths are:\n%s", paths)
	}
	if flows, entries := read("flows.csv"), read("entries.csv"); strings.Count(flows, "\n") != 2 || !strings.Contains(entries, "hub,backup,") {
		t.Errorf("the flows are:\n%s\nand the entries:\n%s", flows, entries)
	}
}

func TestPutWaitsInVainForASwitchThatHasNotBeenMoved(t *testing.T) {
	cluster, dir := standin.New(t, standin.Sample()), t.TempDir()
	key, rows := filepath.Join(dir, "key"), filepath.Join(dir, "services.csv")
	must.Pass(t, os.WriteFile(key, []byte(cluster.Grant("shop").Secret()), 0o600))
	must.Pass(t, os.WriteFile(rows, []byte("name,prefix,from,to\nweb,10.0.0.0/8,w,w\n"), 0o600))
	cluster.SaveWrites()
	out, err := run(t, cluster, "service", "put", rows, "--key", key, "--wait", "--timeout", "2s")
	if !strings.Contains(out, "saved at version") || err == nil || !strings.Contains(err.Error(), "it is saved, but web is not in force: at w, the switch takes no services") {
		t.Errorf("got %q, and %v", out, err)
	}
	if _, err := run(t, cluster, "service", "put", rows, "--key", key, "--timeout", "2s"); err == nil {
		t.Error("--timeout passes without --wait")
	}
}

func TestServicesAreListedByWhatTheyCross(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	refused := func(command, text string) {
		t.Helper()
		if _, err := run(t, cluster, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%s: %v", command, err)
		}
	}
	refused("service list --via e", "until the upgrade is finalized")
	cluster.LayServices()
	key, rows := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "services.csv")
	must.Pass(t, os.WriteFile(key, []byte(cluster.Grant("shop").Secret()), 0o600))
	must.Pass(t, os.WriteFile(rows, []byte("name,prefix,from,to,to_port\nweb,10.9.0.0/16,e,e,eth9\n"), 0o600))
	stop := cluster.SaveWrites()
	must.Get(run(t, cluster, "service", "put", rows, "--key", key))
	stop()
	want(t, cluster, "service list --via e", "services via e: 3", "REVISION leak", "shop/web", "tail")
	want(t, cluster, "service list --via e:1", "services via e:1: 1", "leak")
	want(t, cluster, "service list --via e:eth9 --json", `"application": "shop"`)
	want(t, cluster, "service list --via hub:3 --json", `"services": []`)
	refused("service list --via nosuch", "no switch named")
	refused("service list --via e:eth8", "eth8")
	refused("service list --via e:", "SWITCH:PORT")
	refused("service list shop --via e", "name none")
	refused("service list", "name one application")
}
