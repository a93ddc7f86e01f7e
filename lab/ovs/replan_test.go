package ovs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/starved"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// worksite is a network with traffic from a to b, on which operators work with cairnctl.
type worksite struct {
	*scene
	t *testing.T
	// forged counts the frames that the test has made up.
	forged int
	// tokens has the last that b was seen to admit at each port, which the neighbour there knows.
	tokens map[string]string
	// arrival is the latest probe that has come to b, with its headers.
	arrival atomic.Pointer[[]byte]
	// paused says that the test itself holds packets up.
	paused bool
}

// newWorksite adds links to the small network. At the test's end no packet may have gone astray.
func newWorksite(t *testing.T, cost uint32, links string) *worksite {
	o := small(t)
	addLinks(o.Network, cost, links)
	return worksiteWith(t, o)
}

func worksiteWith(t *testing.T, o fleet.Options) *worksite {
	w := &worksite{scene: busyWith(t, o), t: t, tokens: map[string]string{}}
	w.overhear()
	for _, l := range o.Network.Links {
		for _, end := range l.Ends() {
			if end.Switch == "b" {
				w.token(end.Name)
			}
		}
	}
	return w
}

func (w *worksite) cairnctl(args ...string) (string, error) {
	return w.Cairnctl(w.t.Context(), args...)
}

func (w *worksite) routes() map[[2]string]*change.Path {
	var pairs []client.Pair
	for src := range w.Bridges {
		for dst := range w.Bridges {
			pairs = append(pairs, client.Pair{Src: src, Dst: dst})
		}
	}
	all := map[[2]string]*change.Path{}
	for i, route := range certain(w.t, func() ([]client.Route, error) { return w.Client.Routes(w.t.Context(), pairs, client.Linearizable()) }) {
		if p := pairs[i]; p.Src != p.Dst && route.Found {
			all[[2]string{p.Src, p.Dst}] = &change.Path{Cost: route.Cost, Switches: route.Path}
		}
	}
	return all
}

// draft returns the file of a signed change, and its preview.
func (w *worksite) draft(flags ...string) (string, change.Effect) {
	t, file := w.t, filepath.Join(w.t.TempDir(), "change")
	t.Helper()
	text, err := w.Draft(t.Context(), file, flags...)
	must.Pass(t, err)
	var preview struct{ Routes change.Effect }
	must.Pass(t, json.Unmarshal([]byte(text), &preview))
	return file, preview.Routes
}

// replan drafts, signs and applies a change, and fails unless the routes then differ just as the preview said.
func (w *worksite) replan(flags ...string) {
	t := w.t
	t.Helper()
	before := w.routes()
	file, preview := w.draft(flags...)
	_, err := w.cairnctl("plan", "apply", file)
	must.Pass(t, err)

	foretold, after := maps.Clone(before), w.routes()
	for _, c := range preview.Changes {
		ends := [2]string{c.Src, c.Dst}
		if !reflect.DeepEqual(c.Before, before[ends]) {
			t.Errorf("%v: the preview starts %v from %v, but the route was %v", flags, ends, c.Before, before[ends])
		}
		if foretold[ends] = c.After; c.After == nil {
			delete(foretold, ends)
		}
	}
	if !reflect.DeepEqual(foretold, after) {
		t.Fatalf("%v: the preview gave %s, and the routes are %s", flags, listRoutes(foretold), listRoutes(after))
	}
}

func listRoutes(routes map[[2]string]*change.Path) []string {
	var list []string
	for _, p := range routes {
		list = append(list, fmt.Sprint(*p))
	}
	slices.Sort(list)
	return list
}

// step does some work, waits until the traffic from a to b takes a path, and returns the packets that were lost.
func (w *worksite) step(name string, path []string, work func()) []census.Loss {
	t, ctx := w.t, w.t.Context()
	t.Helper()
	began := time.Now()
	work()
	must.Pass(t, w.taking(ctx, "b", path))
	ended := time.Now()
	// Later probes have arrived both ways, so the taps have seen all of the earlier ones.
	_, err := w.flowing(ctx, "a")
	must.Pass(t, errors.Join(err, w.taking(ctx, "b", path), w.talking(ctx)))
	// A bridge that the path has left may be stalled, and still hold some. Those are late, not lost.
	patience, cancel := w.Patience(ctx, time.Second)
	defer cancel()
	sent := func() []census.Journey { return census.Between(w.census.Journeys(), began, ended) }
	for census.Losses(sent()) != nil && patience.Err() == nil {
		_ = clock.Sleep(patience, 100*time.Millisecond)
	}
	journeys := sent()
	c := census.Count(journeys, firewall)
	t.Logf("%s: %d packets sent, %d lost, %d bypassed", name, c.Sent, c.Sent-c.Delivered, c.Bypassed)
	// Deep queues keep a bridge that stands still from losing packets, so it shows only in their delay.
	var slowest census.Journey
	for _, j := range journeys {
		if !w.paused && j.Arrived() && j.Delivered.Sub(j.Sent) > slowest.Delivered.Sub(slowest.Sent) {
			slowest = j
		}
	}
	w.inTime(name+": the slowest packet", slowest.Sent, slowest.Delivered, longestDelay)
	return census.Losses(journeys)
}

// A packet may take longestDelay, and a gate gateShuts after a change of the plan.
const longestDelay, gateShuts = 600 * time.Millisecond, time.Second

// inTime fails the test if a span is too long, or has it skipped if the machine may be to blame.
func (w *worksite) inTime(what string, from, to time.Time, limit time.Duration) {
	w.t.Helper()
	took := to.Sub(from)
	if took <= limit {
		return
	}
	withheld := w.starvation.Withheld(from, to)
	if text := fmt.Sprintf("%s took %v, of which the machine withheld %v", what, took, withheld); testbed.Judge(took, withheld, limit) == testbed.Late {
		w.t.Error(text)
	} else {
		starved.NotJudged(w.t, text)
	}
}

func (w *worksite) losslessStep(name string, path []string, work func()) {
	w.t.Helper()
	if lost := w.step(name, path, work); lost != nil {
		w.t.Errorf("%s: packets were lost: %v", name, lost)
	}
}

// cable adds a link that has room for the headers from the start. The agents would make that room too, but traffic does not wait for it.
func (w *worksite) cable(a, b string) {
	ctx := w.t.Context()
	must.Pass(w.t, testbed.Wire(ctx, w.Bridges[a].Space, b, w.Bridges[b].Space, a))
	for sw, port := range map[string]string{a: b, b: a} {
		must.Pass(w.t, cmp.Or(w.Bridges[sw].Exec(ctx, "ip link set dev %s mtu %d", port, pipeline.LinkMTU), w.Bridges[sw].Plug(ctx, port)))
		adopt(w.t, w.Fleet, sw, port, ovs.Use{Role: ovs.Link})
	}
}

// awaitAudit waits until audit passes or fails, and says some text.
func (w *worksite) awaitAudit(passes bool, text string) {
	w.t.Helper()
	must.Pass(w.t, testbed.Until(w.t.Context(), func() error {
		if out, err := w.cairnctl("audit"); (err == nil) != passes || !strings.Contains(out, text) {
			return errors.Join(err, errors.New("audit said:\n"+out))
		}
		return nil
	}))
}

// A pause of a bridge is the machine's doing, and must not read as a loss by the step that it falls in.
func TestAPausedBridgeLosesNoPacket(t *testing.T) {
	w := newWorksite(t, 0, "")
	w.paused = true
	w.losslessStep("pause the firewall", direct, func() {
		resume, err := w.Bridges[firewall].Pause()
		must.Pass(t, err)
		// A socket's default queue holds 256 probes.
		var socket *net.UDPConn
		must.Pass(t, w.Hosts["a"].Do(func() (err error) {
			socket, err = net.ListenUDP("udp4", nil)
			return err
		}))
		defer socket.Close()
		for n := range 1000 {
			_, err := socket.WriteToUDPAddrPort(fmt.Append(nil, n), netip.AddrPortFrom(w.Hosts["b"].Address, 9))
			must.Pass(t, err)
		}
		must.Pass(t, resume())
	})
}

func TestChangingACostLosesNoPacket(t *testing.T) {
	w := newWorksite(t, 0, "")
	for _, c := range []struct {
		name, floor string
		path        []string
	}{{"raise a cost a little", "11", direct}, {"raise it past the detour", "50", detour}, {"lower it", "5", direct}} {
		w.losslessStep(c.name, c.path, func() { w.replan("--wire", "a,fw,fw,a,"+c.floor) })
	}
}

func TestCablingAndPlanningALinkInEitherOrder(t *testing.T) {
	w := newWorksite(t, 0, "")
	w.losslessStep("cable, then plan", []string{"a", firewall, "c", "b"}, func() {
		w.cable("b", "c")
		must.Pass(t, testbed.Until(t.Context(), func() error {
			_, _, err := w.Client.Link(t.Context(), "b", "c")
			return err
		}))
		w.forge("c")
		w.replan("--wire", "b,c,c,b,5", "--wire", "fw,b,b,fw,90")
	})
	w.losslessStep("plan, then cable", []string{"a", firewall, "a", "b"}, func() {
		w.replan("--wire", "a,b,b,a,2")
		w.cable("a", "b")
	})
	w.awaitAudit(true, "0 bypasses")
}

func TestUnwiredPortIsShut(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	w.losslessStep("unwire an idle link", direct, func() { w.replan("--unwire", "b,c") })
	w.forge("c")
	w.losslessStep("wire it again", direct, func() { w.replan("--wire", "b,c,c,b,100") })
	w.awaitGate("c", opened)
	w.step("unwire a busy link", []string{"a", firewall, "c", "b"}, func() { w.replan("--unwire", "b,fw") })
	w.forge(firewall)
	w.awaitAudit(true, "0 bypasses")
}

func TestAGateShutsWithinASecondOfThePlan(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.shutBy("c", "--unwire", "b,c")
	w.replan("--wire", "b,c,c,b,100")
	w.shutBy("c", "--revoke", "c")
}

func TestPlannedPortIsShutUntilItFacesItsPlannedNeighbour(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	// The host on these two has no service, which a link on its port would stop.
	b, ports := w.Bridges["b"], map[string]ovs.Use{"guest": {Role: ovs.Tenant}, "mistaken": {Role: ovs.Link}}
	for port := range ports {
		must.Pass(t, cmp.Or(testbed.Wire(t.Context(), w.Hosts["b"].Space, port, b.Space, port), b.Plug(t.Context(), port)))
		must.Get(w.Hosts["b"].Run(exec.CommandContext(t.Context(), "ip", "link", "set", "dev", port, "up")))
	}
	must.Pass(t, w.Adopt(t.Context(), "b", ports))
	w.losslessStep("plan links on a host's ports", direct, func() { w.replan("--wire", "b,guest,a,spare,100", "--wire", "b,mistaken,a,idle,100") })
	w.losslessStep("rewire, and leave the cable", direct, func() { w.replan("--unwire", "b,c", "--wire", "b,c,a,other,100") })
	w.forge("c")
	w.forge("guest")
	w.forge("mistaken")
}

func TestRevokedNeighbourIsShut(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	w.losslessStep("revoke a switch", direct, func() { w.replan("--revoke", "c") })
	w.forge("c")
	// An agent that starts afresh must not take the link for a good one.
	must.Pass(t, errors.Join(w.StopAgent("b"), w.StartAgent("b")))
	w.losslessStep("change a cost", direct, func() { w.replan("--wire", "fw,b,b,fw,12") })
	w.forge("c")
	// The one doubt is of c's own flows, which it can no longer report.
	w.awaitAudit(false, "0 bypasses, 0 loops, 0 black holes\n")
	w.says("service status", true, "carrying 2,", "protected 0, unprotected 0") // No backup is left that crosses c.
	w.awaitAudit(false, "\n1 could not be followed")
}

func TestDrainingALinkFirstMakesUnwiringItLossless(t *testing.T) {
	w, around := newWorksite(t, 100, "c-b"), []string{"a", firewall, "c", "b"}
	w.losslessStep("drain", around, func() {
		_, err := w.cairnctl("drain", "b", firewall, "--key", install.OnCallKeyPath(w.Home()))
		must.Pass(t, errors.Join(err, w.taking(t.Context(), "a", []string{"b", "c", firewall, "a"})))
	})
	w.losslessStep("unwire", around, func() {
		w.replan("--unwire", "b,fw")
		w.awaitGate(firewall, shut)
	})
}

func TestChangingAPolicyMovesTrafficAsPreviewed(t *testing.T) {
	o := small(t)
	o.Network.Switches[slices.IndexFunc(o.Network.Switches, func(s netfile.Switch) bool { return s.Name == "c" })].Role = netfile.Core
	w := worksiteWith(t, o)
	w.step("ask for another waypoint", detour, func() { w.replan("--policy", "west,east,core") })
	w.step("ask for the firewall again", direct, func() { w.replan("--policy", "west,east,firewall") })
	w.awaitAudit(true, "0 bypasses")
}

func TestAuditSeesAGateThatAnAbsentAgentHasNotShut(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	w.awaitAudit(true, "0 bypasses")
	w.applyUnheard("b", "--unwire", "b,c")
	w.awaitMetric("cairn_wrong_gates 1")
	w.awaitAudit(false, "1 bypasses")
	must.Pass(t, w.StartAgent("b"))
	w.forge("c")
	w.awaitAudit(true, "0 bypasses")
}

func TestPortAddedWhileTheAgentIsAwayIsShut(t *testing.T) {
	w := newWorksite(t, 0, "")
	must.Pass(t, w.StopAgent("b"))
	w.cable("b", "c")
	w.forge("c")
}

func TestPortIsShutThoughTheTableIsFull(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.awaitGate("c", opened)
	fill(t, w.Bridges["b"], pipeline.Admit, pipeline.Sort, pipeline.Choose, pipeline.Send)
	w.replan("--unwire", "b,c")
	w.forge("c")
}
