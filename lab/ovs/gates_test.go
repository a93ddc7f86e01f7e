package ovs

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// opened and shut are what a gate can be.
const opened, shut = true, false

// noToken is a source address that no gate admits.
const noToken = "06:00:00:00:00:03"

// sorting selects the flows that admit a link's frames.
func sorting(port string) string { return fmt.Sprintf("table=%d,in_port=%s", pipeline.Sort, port) }

// tokenAt returns the source address that a port's gate admits, if it has one.
func tokenAt(t *testing.T, b *testbed.Bridge, port string) string {
	listing := ofctl(t, b, "dump-flows %s %s", ovs.Bridge, sorting(port))
	_, token, _ := strings.Cut(regexp.MustCompile(`dl_src=[0-9a-f:]+`).FindString(listing), "=")
	return token
}

// from returns a copy of a frame with another source address.
func from(frame []byte, source string) []byte {
	return slices.Concat(frame[:6], must.Get(net.ParseMAC(source)), frame[12:])
}

// way returns a bridge's own account of what it does with a frame from a port, and whether it reads the frame's path.
func way(t *testing.T, b *testbed.Bridge, port string, frame []byte) (account string, read bool) {
	account = must.Get(b.Ask(t.Context(), fmt.Sprintf("ofproto/trace %s in_port=%s %x", ovs.Bridge, port, frame)))
	return account, strings.Contains(account, fmt.Sprintf(" %d. ", pipeline.Read))
}

// awaitShut waits until a bridge's own account is that it reads no header from a port, whichever token that has.
func awaitShut(t *testing.T, b *testbed.Bridge, port string) {
	t.Helper()
	headed := outside.Ethernet(openflow.TypeNSH, slices.Concat(outside.Words(0x0fc6, 0x0101), outside.Payload(60))).Addressed([6]byte{pipeline.Mark}, outside.SenderMAC)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if account, read := way(t, b, port, from(headed, cmp.Or(tokenAt(t, b, port), noToken))); read {
			return fmt.Errorf("a header from port %s goes this way:\n%s", port, account)
		}
		return nil
	}))
}

// endsLeg reports whether a frame is a probe on the last link of its leg.
func endsLeg(frame []byte) bool {
	const protocol = 9
	h, packet := census.Unwrap(frame)
	return h.Wrapped && !h.Backup && h.Left == 0 && packet[protocol] == outside.UDP
}

// overhear keeps the latest probe that has passed the firewall, as it comes to b.
func (w *worksite) overhear() {
	stop := must.Get(w.Bridges["b"].Tap(false, func(s netns.Sighting) {
		if endsLeg(s.Head) {
			w.arrival.Store(new(slices.Clone(s.Head)))
		}
	}))
	w.t.Cleanup(func() { must.Get(stop()) })
	must.Await(w.t, "a probe at b", func() bool { return w.arrival.Load() != nil })
}

func (w *worksite) token(port string) string {
	w.tokens[port] = cmp.Or(tokenAt(w.t, w.Bridges["b"], port), w.tokens[port], noToken)
	return w.tokens[port]
}

// delivers is in a bridge's account of a frame whose leg ends there.
const delivers = "decap("

// awaitGate waits until b's own account is that it takes such a probe from a port, or that it does not.
func (w *worksite) awaitGate(port string, open bool) {
	w.t.Helper()
	must.Pass(w.t, testbed.Until(w.t.Context(), func() error {
		// A frame whose rule has just been removed is dropped too, though the gate is open.
		if account, read := way(w.t, w.Bridges["b"], port, from(*w.arrival.Load(), w.token(port))); read != open || open && !strings.Contains(account, delivers) {
			return fmt.Errorf("a header from port %s goes this way:\n%s", port, account)
		}
		return nil
	}))
}

// inject hands b such a probe, as if from a port. If it reaches the host, the census counts a bypass.
func (w *worksite) inject(port, token string) {
	w.t.Helper()
	frame := from(*w.arrival.Load(), token)
	w.forged++
	frame[len(frame)-8] = byte(w.forged) // The highest byte of the probe's number.
	ofctl(w.t, w.Bridges["b"], "packet-out %s in_port=%s,packet=%x,actions=resubmit(,0)", ovs.Bridge, port, frame)
}

// forge is inject for a port that is to be shut.
func (w *worksite) forge(port string) {
	w.t.Helper()
	w.awaitGate(port, shut)
	w.inject(port, w.token(port))
}

// shutBy changes the plan, and demands that b's gate at a port shuts in time. Only a look that began late and found it
// open counts, so slow looks fail nothing.
func (w *worksite) shutBy(port string, flags ...string) {
	w.t.Helper()
	w.awaitGate(port, opened)
	file, _ := w.draft(flags...)
	_, err := w.cairnctl("plan", "apply", file)
	certified := time.Now()
	lastOpen := certified
	must.Pass(w.t, cmp.Or(err, testbed.Until(w.t.Context(), func() error {
		if began := time.Now(); tokenAt(w.t, w.Bridges["b"], port) != "" {
			lastOpen = began
			return errors.New("the gate is open")
		}
		return nil
	})))
	w.inTime("shutting the gate", certified, lastOpen, gateShuts)
	w.forge(port)
}

// letOnlyReport gives a switch's ports back to the operator's bridge, and starts an agent that only reports.
func (w *worksite) letOnlyReport(sw string) {
	ctx := w.t.Context()
	must.Pass(w.t, w.StopAgent(sw))
	for port := range w.Planned(sw) {
		must.Pass(w.t, cmp.Or(w.Switch(sw).Release(ctx, port), w.Bridges[sw].Change(ctx, "add-port br0 "+port)))
	}
	w.SetReporting(sw)
	must.Pass(w.t, w.StartAgent(sw))
}

func TestHostCannotBringItsOwnHeader(t *testing.T) {
	s, err := newScene(t.Context(), small(t), [][2]string{{"a", "b"}})
	must.Pass(t, err)
	defer func() { must.Pass(t, s.close()) }()
	awaitReady(t, s)
	w := &worksite{scene: s, t: t, tokens: map[string]string{}}
	w.overhear()
	w.inject(testbed.HostPort, w.token(firewall))
	// From a link the same frame is delivered, and the census sees that it skipped the firewall.
	w.inject(firewall, w.token(firewall))
	must.Pass(t, errors.Join(s.taking(t.Context(), "b", direct), s.census.Stop()))
	if c := census.Count(s.census.Journeys(), firewall); c.Bypassed != 1 {
		t.Errorf("only the frame from the link was to be delivered: %+v", c)
	}
}

func TestEveryPortWithoutALinkIsShut(t *testing.T) {
	w := newWorksite(t, 0, "")
	b := w.Bridges["b"]
	add := func(name string, number int) {
		must.Pass(t, b.Configure(t.Context(), "add-port %s %s -- set Interface %[2]s type=patch options:peer=none ofport_request=%d", ovs.Bridge, name, number))
	}
	t.Log("OpenFlow cuts two names to one, and the tables are full when the third port comes")
	add("customer-tunnel-1", 50)
	add("customer-tunnel-2", 51)
	fill(t, b, pipeline.Admit, pipeline.Sort)
	add("late", 52)
	for _, port := range []string{testbed.HostPort, "50", "51", "52"} {
		w.tokens[port] = w.token(firewall)
		w.forge(port)
	}
	must.Pass(t, w.taking(t.Context(), "b", direct))
}

// The host listens to all that the bridge goes on sending, and tries each source address that it has heard.
func TestAHostThatTakesADeadAgentsLinkGetsNothingIn(t *testing.T) {
	w := newWorksite(t, 0, "")
	b := w.Bridges["b"]
	must.Pass(t, errors.Join(w.StopAgent("b"), w.StopAgent(firewall)))
	heard, delivered := map[string]bool{noToken: true, "02:ca:12:00:00:00": true, "00:00:00:00:00:00": true}, map[string]bool{}
	stop := must.Get(b.Tap(true, func(s netns.Sighting) {
		if s.Outgoing {
			map[bool]map[string]bool{true: heard, false: delivered}[s.Interface == firewall][net.HardwareAddr(s.Head[6:12]).String()] = true
		}
	}))
	must.Pass(t, errors.Join(w.taking(t.Context(), "a", back), w.taking(t.Context(), "b", direct)))
	if must.Get(stop()); !heard[tokenAt(t, w.Bridges[firewall], "b")] {
		t.Fatalf("b does not send the firewall's token, but %v", heard)
	}
	for source := range heard {
		if account, read := way(t, b, firewall, from(*w.arrival.Load(), source)); read {
			t.Errorf("a header from %s goes this way:\n%s", source, account)
		}
	}
	if w.awaitGate(firewall, opened); len(delivered) != 1 || !delivered["02:ca:12:00:00:00"] {
		t.Errorf("b's own host hears %v", delivered)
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

func TestNoHeaderIsTakenFromANeighbourThatOnlyReports(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	w.losslessStep("let c only report", direct, func() {
		w.letOnlyReport("c")
		w.forge("c")
		awaitUsable(t, w.Fleet, "b", "c", true)
	})
}

func TestABridgeThatCannotHaveItsFlowsIsNotTrusted(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	c := w.Bridges["c"]
	fill(t, c, pipeline.Sort)
	ofctl(t, c, "del-flows %s table=%d", ovs.Bridge, pipeline.Sort)
	w.forge("c")
}
