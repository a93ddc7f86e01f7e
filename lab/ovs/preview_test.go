package ovs

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// Without the link from the firewall to b, both services' only route is through c, which carries none.
func TestThePreviewKnowsThatNoServiceCrossesASwitchThatOnlyReports(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	w.letOnlyReport("c")
	w.awaitGate("c", shut)
	for _, neighbour := range []string{"a", firewall, "b"} {
		awaitUsable(t, w.Fleet, neighbour, "c", true)
	}

	text, err := w.cairnctl("drain", "b", firewall, "--dry-run", "--json")
	must.Pass(t, err)
	var preview struct{ Routes change.Effect }
	must.Pass(t, json.Unmarshal([]byte(text), &preview))
	services := preview.Routes.Services
	if services.Total == 0 || services.Moved+services.Lost != services.Total {
		t.Fatalf("the drain does not touch every service: %s", text)
	}
	if services.Moved > 0 {
		t.Errorf("the preview has %d services move, and %d lost", services.Moved, services.Lost)
	}
	must.Pass(t, testbed.Until(t.Context(), func() error {
		var complaints strings.Builder
		cli.Run(t.Context(), []string{"--config", w.ClientConfig, "drain", "b", firewall, "--dry-run"}, nil, io.Discard, &complaints)
		if !strings.Contains(complaints.String(), "would be refused: this would drop the traffic of") {
			return fmt.Errorf("the guard of drains says %q", &complaints)
		}
		return nil
	}))
}
