package read

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestServiceStatus(t *testing.T) {
	want(t, standin.New(t, standin.Sample()), "service status --json", `"services": 0, "carrying": 0, "protected": 0`, `"down": 0`, `"listed": []`)

	cluster := standin.New(t, standin.SampleWithServices())
	want(t, cluster, "service status", "services 4: carrying 0, down 4")
	cluster.LayServices()
	want(t, cluster, "service status", "protected 1, unprotected 0, on spurs 1", "IN BREACH: 1",
		"WHY leak 10.0.0.0/16 hub e breach", "dark 10.3.0.0/16 far w down far", "tail 10.2.0.0/16 e far spur e xe-0/0/1")
	want(t, cluster, "service status --limit 1", "leak", "and 2 more")
	want(t, cluster, "service status --limit 0 --json", `"listed": [], "unlisted": 3`)
	want(t, cluster, "service status local", "local 10.1.0.0/16 w w protected - - -")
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
