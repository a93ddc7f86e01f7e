package ovs

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// awaitHidden waits until audit and a trace from c both tell of packets that they cannot follow, or neither does.
func (w *worksite) awaitHidden(text string, shown bool) {
	w.t.Helper()
	must.Pass(w.t, testbed.Until(w.t.Context(), func() error {
		audit, _ := w.cairnctl("audit") // A link that is down makes black holes.
		trace, err := w.cairnctl("trace", "c", "192.0.2.1")
		if strings.Contains(audit, "could not be followed") != shown || strings.Contains(trace, text) != shown {
			return errors.Join(err, errors.New(audit+trace))
		}
		return err
	}))
}

func TestWhatABridgeHidesFromOpenFlowIsInTheView(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	configure := func(setting string) { must.Pass(t, w.Bridges["c"].Configure(t.Context(), "%s", setting)) }
	const inBand = "in-band control"

	configure("set Bridge br0 other_config:disable-in-band=false -- set-controller br0 tcp:127.0.0.1:6653")
	w.awaitHidden(inBand, true)
	configure("set Controller br0 connection_mode=out-of-band")
	w.awaitHidden(inBand, false)

	configure("-- --id=@p get Port " + ovs.HandoverPort + " -- --id=@m create Mirror name=tap select_dst_port=@p output_vlan=7 -- set Bridge br0 mirrors=@m")
	w.awaitHidden("mirror", true)
	configure("clear Bridge br0 mirrors")
	w.awaitHidden("mirror", false)

	configure("clear Controller br0 connection_mode")
	w.letOnlyReport("c")
	w.awaitHidden(inBand, true)
	awaitUsable(t, w.Fleet, "c", "b", true)
}
