package ovs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The paths of the small network, from a to b and back.
var (
	back   = []string{"b", firewall, "a"}
	direct = []string{"a", firewall, "b"}
	detour = []string{"a", "c", firewall, "b"}
)

// seats bounds the testbeds that run at once. All their controllers and agents share this process.
var seats = make(chan struct{}, 4)

// small returns the small network, for a test that runs beside others.
func small(t *testing.T) fleet.Options {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
	return smallAlone(t)
}

func smallAlone(t *testing.T) fleet.Options {
	testbed.Require(t)
	n := &netfile.Network{Policies: network().Policies}
	addSwitches(n, "west", netfile.Edge, "a c")
	addSwitches(n, "west", netfile.Firewall, firewall)
	addSwitches(n, "east", netfile.Edge, "b")
	addLinks(n, 10, "a-fw fw-b a-c c-fw")
	addServices(n, "a", "b")
	logs := t.TempDir()
	// The test's context ends before its testbed is taken down, which fills the logs with complaints.
	troubles := make(chan string)
	context.AfterFunc(t.Context(), func() { troubles <- testbed.Troubles(logs) })
	t.Cleanup(func() {
		if text := <-troubles; t.Failed() {
			t.Logf("from the logs:\n%s", text)
		}
	})
	// Keep-alives are as slow as they can be, and there is no BFD, so that a busy machine is not taken for a broken link.
	return fleet.Options{Options: testbed.Options{Network: n, Controllers: 4, Logs: logs, KeepAlive: agent.MaxKeepAlive}, BFD: ovs.NoBFD}
}

func portless(o fleet.Options) fleet.Options {
	dropPorts(o.Network)
	return o
}

// busy starts traffic on the small network. At the test's end none of it may have gone astray.
func busy(t *testing.T) *scene { return busyWith(t, small(t)) }

func busyWith(t *testing.T, o fleet.Options) *scene {
	s, err := newScene(t.Context(), o, [][2]string{{"a", "b"}})
	must.Pass(t, err)
	t.Cleanup(func() {
		must.Pass(t, s.close())
		if c := census.Count(s.census.Journeys(), firewall); c.Bypassed+c.Looped > 0 || c.Delivered == 0 {
			t.Errorf("packets: %+v", c)
		}
	})
	awaitReady(t, s)
	return s
}

// awaitReady waits until the start is over: every link can carry a service's packets, and both ways are on their routes.
func awaitReady(t *testing.T, s *scene) {
	t.Helper()
	ctx := t.Context()
	awaitGates(t, s.Fleet)
	must.Pass(t, errors.Join(s.AwaitLinks(ctx), s.taking(ctx, "a", back), s.taking(ctx, "b", direct)))
}

func awaitGates(t *testing.T, bed *fleet.Fleet) {
	t.Helper()
	for _, l := range bed.Network.Links {
		for _, end := range l.Ends() {
			awaitFlows(t, bed.Bridges[end.Switch], sorting(end.Name), has("dl_src="))
		}
	}
}

// certain returns what a read gives once the controllers can answer it. On a busy machine they may not at first.
func certain[T any](t *testing.T, read func() (T, error)) (answer T) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() (err error) {
		answer, err = read()
		return err
	}))
	return answer
}

// awaitUsable waits until the certified view says so of a port's link.
func awaitUsable(t *testing.T, bed *fleet.Fleet, sw, port string, usable bool) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		link, _, err := bed.Client.Link(t.Context(), sw, port)
		if err == nil && link.Usable != usable {
			err = fmt.Errorf("the link is %v", link)
		}
		return err
	}))
}

// awaitFlows waits until Cairn's bridge's own listing of the flows that a filter selects is as wanted.
func awaitFlows(t *testing.T, b *testbed.Bridge, filter string, wanted func(listing string) bool) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		listing, err := b.Flows(t.Context(), "--no-stats dump-flows %s %s", ovs.Bridge, filter)
		if err == nil && !wanted(listing) {
			err = errors.New("the flows are:\n" + listing)
		}
		return err
	}))
}

func ofctl(t *testing.T, b *testbed.Bridge, format string, args ...any) string {
	t.Helper()
	text, err := b.Flows(t.Context(), format, args...)
	must.Pass(t, err)
	return text
}

// fill gives some tables of Cairn's bridge no room for another flow.
func fill(t *testing.T, b *testbed.Bridge, stages ...pipeline.Stage) {
	for _, stage := range stages {
		must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=0 overflow_policy=refuse -- set Bridge %s flow_tables:%d=@t", ovs.Bridge, stage))
	}
}

func unfill(t *testing.T, b *testbed.Bridge) {
	must.Pass(t, b.Configure(t.Context(), "clear Bridge %s flow_tables", ovs.Bridge))
}

// purge returns once a bridge's packets follow its flows.
func purge(t *testing.T, b *testbed.Bridge) {
	must.Get(b.Ask(t.Context(), "revalidator/wait"))
	must.Get(b.Ask(t.Context(), "revalidator/purge"))
}

func adopt(t *testing.T, f *fleet.Fleet, sw, port string, use ovs.Use) {
	t.Helper()
	must.Pass(t, f.Adopt(t.Context(), sw, map[string]ovs.Use{port: use}))
}

func has(text string) func(string) bool {
	return func(listing string) bool { return strings.Contains(listing, text) }
}

func empty(listing string) bool { return listing == "" }

func TestOneWayFailureCarriesNoRoute(t *testing.T) {
	s, ctx := busy(t), t.Context()
	// The second failure is against the watched traffic, which could still cross.
	for _, port := range []netfile.Port{{Switch: "a", Name: firewall}, {Switch: firewall, Name: "a"}} {
		repair, err := s.Cut(ctx, port, testbed.OneWay)
		must.Pass(t, err)
		awaitUsable(t, s.Fleet, "a", firewall, false)
		must.Pass(t, s.taking(ctx, "b", detour))
		must.Pass(t, s.talking(ctx))
		for _, end := range []netfile.Port{port, {Switch: port.Name, Name: port.Switch}} {
			if state, err := s.Bridges[end.Switch].Output(ctx, "ip link show dev %s", end.Name); !strings.Contains(state, "LOWER_UP") {
				t.Fatalf("the carrier was lost: %s %v", state, err)
			}
		}
		route := certain(t, func() (client.Route, error) { return s.Client.Route(ctx, "a", "b", client.Linearizable()) })
		if !slices.Equal(route.Path, detour) {
			t.Fatalf("the route is %v", route.Path)
		}
		must.Pass(t, repair())
		must.Pass(t, s.taking(ctx, "b", direct))
	}
}

// A link must fail sooner than a restart may take, so this test has quicker keep-alives than the others, and runs alone.
func TestAgentRestartLosesNoPacket(t *testing.T) {
	o := smallAlone(t)
	o.KeepAlive = time.Second
	s, ctx := busyWith(t, o), t.Context()
	began := time.Now()
	for _, sw := range direct {
		before := certain(t, func() (uint64, error) {
			info, _, err := s.Client.Switch(ctx, sw)
			return info.GetBoot(), err
		})
		must.Pass(t, s.StopAgent(sw))
		if sw == firewall {
			// Its neighbours miss more keep-alives than a failure takes.
			must.Pass(t, clock.Sleep(ctx, 5*s.KeepAlive))
		}
		must.Pass(t, s.StartAgent(sw))
		must.Pass(t, testbed.Until(ctx, func() error {
			after, _, err := s.Client.Switch(ctx, sw)
			if err == nil && (after.Boot == before || after.Seq == 0) {
				err = errors.New("the new agent has not reported")
			}
			return err
		}))
	}
	must.Pass(t, clock.Sleep(ctx, 5*s.KeepAlive))
	ended := time.Now()
	must.Pass(t, s.taking(ctx, "b", direct))
	_, err := s.flowing(ctx, "a")
	must.Pass(t, errors.Join(err, s.census.Stop()))
	journeys := census.Between(s.census.Journeys(), began, ended)
	if c := census.Count(journeys, firewall); c.Delivered != c.Sent || c.TCP == 0 {
		t.Errorf("while the agents restarted: %+v; lost: %v", c, census.Losses(journeys))
	}
}

func TestSwitchRestartBringsRulesBack(t *testing.T) {
	s, ctx := busy(t), t.Context()
	for _, sw := range []string{firewall, "a"} {
		s.Bridges[sw].Crash()
		awaitUsable(t, s.Fleet, "a", firewall, false)
		must.Pass(t, s.Reboot(ctx, sw))
		must.Pass(t, s.taking(ctx, "b", direct))
	}
	must.Pass(t, s.talking(ctx))
	awaitShut(t, s.Bridges["a"], testbed.HostPort)

	// Another controller that clears the tables takes all of the agent's flows.
	ofctl(t, s.Bridges[firewall], "del-flows %s", ovs.Bridge)
	purge(t, s.Bridges[firewall])
	awaitFlows(t, s.Bridges[firewall], "", has("controller("))
	must.Pass(t, s.taking(ctx, "b", direct))
}

func numberOf(t *testing.T, b *testbed.Bridge, port string) int {
	return must.Get(strconv.Atoi(strings.TrimSpace(must.Get(b.Output(t.Context(), "ovs-vsctl get Interface %s ofport", port)))))
}

// sending selects the flows that send out of a port.
func sending(port int) string { return fmt.Sprint("out_port=", port) }

func TestReusedPortNumberInheritsNothing(t *testing.T) {
	for name, agentAway := range map[string]bool{"watched": false, "while the agent is away": true} {
		t.Run(name, func(t *testing.T) {
			s, ctx := busy(t), t.Context()
			a, b := s.Bridges["a"], s.Bridges["b"]
			number := numberOf(t, a, firewall)
			awaitFlows(t, a, sending(number), has("output"))
			if agentAway {
				must.Pass(t, s.StopAgent("a"))
			}

			// The number of the link to the firewall passes to a new cable, straight to b.
			must.Pass(t, testbed.Wire(ctx, a.Space, "b", b.Space, "a"))
			must.Pass(t, errors.Join(b.Plug(ctx, "a"), a.Exec(ctx, "ip link set dev b up")))
			adopt(t, s.Fleet, "b", "a", ovs.Use{Role: ovs.Link})
			must.Pass(t, a.Configure(ctx, "del-port fw -- add-port %s b -- set Interface b ofport_request=%d", ovs.Bridge, number))
			if reused := numberOf(t, a, "b"); reused != number {
				t.Fatalf("the new port has number %d, not %d", reused, number)
			}
			if agentAway {
				must.Pass(t, s.StartAgent("a"))
			}

			awaitUsable(t, s.Fleet, "a", firewall, false)
			must.Pass(t, s.taking(ctx, "b", detour))
			awaitFlows(t, a, sending(number), empty)
			awaitShut(t, a, "b")
			adopt(t, s.Fleet, "a", "b", ovs.Use{Role: ovs.Link})
			must.Pass(t, testbed.Until(ctx, func() error {
				link, _, err := s.Client.Link(ctx, "a", "b")
				if err == nil && (!link.Quarantined || link.Usable) {
					err = fmt.Errorf("the new link is %v", link)
				}
				return err
			}))
		})
	}
}

func TestRulesOutliveTheControllersButNotTheirPort(t *testing.T) {
	s, ctx := busy(t), t.Context()
	must.Pass(t, s.StopControllers())
	must.Pass(t, clock.Sleep(ctx, 5*s.KeepAlive))
	must.Pass(t, s.taking(ctx, "b", direct))
	must.Pass(t, s.talking(ctx))

	number := numberOf(t, s.Bridges["a"], firewall)
	must.Pass(t, s.Bridges["a"].Configure(ctx, "del-port fw"))
	awaitFlows(t, s.Bridges["a"], sending(number), empty)
}
