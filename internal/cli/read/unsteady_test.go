package read

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestLinkSaysThatItIsUnsteadyAndRouteTakesNoNotice(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.Certify(evidence.CurrentRules.Entry().Raw)
	for range 2 {
		cluster.PortDown("w", "1")
		cluster.LinkUp("w", "1", "hub", "1", 1)
	}
	want(t, cluster, "link hub 1", "usable, but unsteady: it is flapping or lossy")
	want(t, cluster, "links", "5 of 5 links are usable", "w 1 hub 1 1 1 usable, but unsteady")
	want(t, cluster, "link w 1 --json", `"usable": true`, `"unsteady_until"`)
	want(t, cluster, "route w hub --json", `"cost": 1,`)
}
