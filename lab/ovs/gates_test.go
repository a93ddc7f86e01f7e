//go:build unported

package ovs

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The host listens to all that the bridge goes on sending, and tries each source address that it has heard.
func TestAHostThatTakesADeadAgentsLinkGetsNothingIn(t *testing.T) {
	w, ctx := newWorksite(t, 0, ""), t.Context()
	b := w.Bridges["b"]
	address, label := w.clearedLabel()
	must.Pass(t, errors.Join(w.StopAgent("b"), w.StopAgent(firewall)))
	sent := must.Get(b.Trace(ctx, "in_port=host,ip,nw_dst="+w.Hosts["a"].Address.String()))
	_, actions, _ := strings.Cut(sent, "Datapath actions:")
	heard := regexp.MustCompile(`src=([0-9a-f:]{17})`).FindStringSubmatch(actions)
	if heard == nil || heard[1] != tokenAt(t, w.Bridges[firewall], "b") {
		t.Fatalf("b does not send the firewall's token:\n%s", sent)
	}
	forge := func(source string) string {
		return must.Get(b.Trace(ctx, fmt.Sprintf("in_port=%s,dl_src=%s,dl_dst=%s,mpls,mpls_label=%s,mpls_bos=1", firewall, source, address, label)))
	}
	for _, source := range []string{heard[1], noToken, "02:ca:12:00:00:00", "00:00:00:00:00:00"} {
		if way := forge(source); strings.Contains(way, "pop_mpls") {
			t.Errorf("a label from %s goes this way:\n%s", source, way)
		}
	}
	if way := forge(w.token(firewall)); !strings.Contains(way, "set(eth(src=02:ca:12:00:00:00") {
		t.Errorf("the neighbour's frame keeps its token, or is dropped:\n%s", way)
	}
}

func TestBridgesGoOnForwardingWithNoAgents(t *testing.T) {
	w, ctx := newWorksite(t, 0, ""), t.Context()
	w.losslessStep("stop all agents, and start them with no controller", direct, func() {
		must.Pass(t, w.StopControllers())
		for sw := range w.Bridges {
			must.Pass(t, w.StopAgent(sw))
		}
		for _, b := range w.Bridges {
			awaitFlows(t, b, "", func(listing string) bool { return !strings.Contains(listing, "timeout") })
		}
		must.Pass(t, w.taking(ctx, "b", direct))
		for sw := range w.Bridges {
			must.Pass(t, w.StartAgent(sw))
		}
		must.Pass(t, clock.Sleep(ctx, 5*w.KeepAlive)) // A gate that is not proved shuts after four.
	})
}

func TestNoTokenIsInTheView(t *testing.T) {
	w := newWorksite(t, 0, "")
	var view strings.Builder
	for sw := range w.Bridges {
		view.WriteString(certain(t, func() (string, error) { return w.cairnctl("flows", sw, "--json") }))
	}
	for _, l := range w.Network.Links {
		for _, end := range l.Ends() {
			token := tokenAt(t, w.Bridges[end.Switch], end.Name)
			if text := view.String(); strings.Contains(text, token) || strings.Contains(text, strings.ReplaceAll(token, ":", "")) {
				t.Errorf("the token %q of %v is in:\n%s", token, end, text)
			}
		}
	}
}

func TestNoLabelIsTakenFromANeighbourThatOnlyReports(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitFence("c", false)
	w.losslessStep("let c only report", direct, func() {
		w.ReportOnly = true
		must.Pass(t, errors.Join(w.StopAgent("c"), w.StartAgent("c")))
		w.forge("c")
		awaitUsable(t, w.Testbed, "b", "c", true)
	})
}

func TestABridgeThatCannotHaveItsFenceIsNotTrusted(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitFence("c", false)
	c := w.Bridges["c"]
	must.Pass(t, c.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t"))
	must.Pass(t, c.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 del-flows br0 cookie=0xca12000200000000/-1"))
	w.forge("c")
}
