package linux

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// heard is what an agent would know: each flow's actions, by its priority and match.
type heard struct {
	flows map[string]string
	// outdated says that it would list the flows again.
	outdated bool
}

func keyOf(f *pb.Flow) string {
	if e, isEntry := segment.EntryOf(f); isEntry {
		fact, _ := foreign.FactOf(e)
		return strings.TrimSpace(fact.Port + " " + fact.String())
	}
	prefix := must.Get(evidence.ParsePrefix(f.Match.Prefix))
	return strings.Join(strings.Fields(fmt.Sprintln(f.Priority, prefix, f.Match.InPort, f.Match.Other)), " ")
}

func (h *heard) SetFlow(f *pb.Flow, _ agent.Tag) error {
	var actions []string
	for _, a := range f.Actions {
		actions = append(actions, a.GetOutput()+a.GetOther())
	}
	h.flows[keyOf(f)] = fmt.Sprint(actions)
	return nil
}

func (h *heard) DeleteFlow(f *pb.Flow, _ agent.Tag) error { delete(h.flows, keyOf(f)); return nil }
func (h *heard) Reconcile(agent.Tag)                      { h.outdated = true }

func (h *heard) list(f *fib) {
	*h = heard{flows: map[string]string{}}
	for flow := range f.Flows() {
		_ = h.SetFlow(flow, 0)
	}
}

// router is a namespace whose interfaces e1 and e2 face f1 and f2, in the subnets 10.0.N.0/24 and fd00:N::/64.
type router struct {
	*netns.Space
	kernel
	tb testing.TB
}

func newRouter(tb testing.TB) *router {
	space, err := netns.New()
	if err != nil {
		tb.Skip("skipped:", err)
	}
	file := must.Get(os.Open(space.Path()))
	tb.Cleanup(func() { _, _ = file.Close(), space.Close() })
	tcx := func(index, hook uint32) (count uint32, err error) {
		must.Pass(tb, space.Do(func() error { count, err = countPrograms(index, hook); return nil }))
		return count, err
	}
	r := &router{space, kernel{int(file.Fd()), fstest.MapFS{}, tcx, slog.New(slog.DiscardHandler)}, tb}
	for _, n := range []string{"1", "2"} {
		must.Pass(tb, r.ip(strings.ReplaceAll(`link add eN type veth peer name fN
			link set eN addrgenmode none
			link set fN addrgenmode none
			link set eN up
			link set fN up
			link set lo up
			address add 10.0.N.1/24 dev eN
			address add fd00:N::1/64 dev eN nodad`, "N", n)))
	}
	return r
}

func (r *router) ip(commands string, options ...string) error {
	cmd := exec.Command("ip", append(options, "-batch", "-")...)
	cmd.Stdin = strings.NewReader(commands)
	_, err := r.Run(cmd)
	return err
}

func (r *router) sysctl(name, value string) {
	must.Pass(r.tb, r.Do(func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) }))
}

func (r *router) read() (*fib, *heard) {
	f, h := newFIB(r.kernel), new(heard)
	f.agent, h.flows = h, map[string]string{}
	r.survey(f)
	h.list(f)
	return f, h
}

// survey fails the test where the agent would report that it cannot read the routes, or anything else that every kernel shows.
func (r *router) survey(f *fib) {
	r.tb.Helper()
	if _, err := f.trySurvey(); err != nil || f.unreadable["neighbours"] || f.unreadable["settings"] || f.unreadable["tc"] {
		r.tb.Fatalf("the survey gives %v, and cannot read %v", err, f.unreadable)
	}
}

func TestRoutesAndRulesBecomeFlows(t *testing.T) {
	for commands, want := range map[string]map[string]string{
		"": {"1024 10.0.1.0/24": "[on_link e1]", "2032 10.0.1.1/32": "[lo]", "64 fd00:2::/64": "[on_link e2]"},
		"route add 10.9.0.0/16 nexthop via 10.0.1.2 nexthop via 10.0.1.3 nexthop dev e2":        {"1016 10.9.0.0/16": "[e1 on_link e2]"},
		"route add fd09::/16 via fd00:1::2\nroute append fd09::/16 via fd00:2::2":               {"16 fd09::/16": "[e1 e2]"},
		"route add default via 10.0.1.2 metric 9\nroute add default via 10.0.2.2 metric 8":      {"1000 0.0.0.0/0": "[e2]"},
		"route add 10.9.0.0/16 via 10.0.1.2\nroute prepend 10.9.0.0/16 via inet6 fd00:2::2":     {"1016 10.9.0.0/16": "[e2]"},
		"nexthop add id 1 via 10.0.2.2 dev e2\nroute add 10.9.0.0/16 nhid 1":                    {"1016 10.9.0.0/16": "[e2]"},
		"route add blackhole 10.9.0.0/16\nroute add throw 10.8.0.0/16":                          {"1016 10.9.0.0/16": "[]", "1016 10.8.0.0/16": "[throw]"},
		"link add vx up type vxlan id 1 dstport 4789\nroute add 10.9.0.0/16 dev vx":             {"1016 10.9.0.0/16": "[tunnel:vx]"},
		"route add 10.9.0.0/16 encap ip id 1 dst 10.0.2.2 dev e1":                               {"1016 10.9.0.0/16": "[encap:e1]"},
		"route add default via 10.0.2.2 table 1000\nrule add iif e1 to 10.9.0.0/16 lookup 1000": {"2000 10.9.0.0/16 e1": "[e2]", "1024 10.0.1.0/24": "[on_link e1]"},
		"route add default via 10.0.2.2 table 7\nrule add pref 5 from 10.0.1.0/24 lookup 7":     {"2000 0.0.0.0/0 ip rule 5": "[e2]"},
		"route add default via 10.0.2.2 table 7\nrule add pref 5 not to 10.9.0.0/16 lookup 7":   {"2000 0.0.0.0/0 ip rule 5": "[e2]"},
		"rule add pref 5 tos 0x10 goto 32766\nrule add pref 6 to 10.9.0.0/16 prohibit":          {"3000 0.0.0.0/0 ip rule 5": "[goto]", "2000 10.9.0.0/16": "[]"},
		"route add 10.9.0.0/16 tos 0x10 via 10.0.1.2\nroute add 10.9.0.0/16 tos 8 via 10.0.2.2": {"1016 10.9.0.0/16 tos=0x10": "[e1]", "1016 10.9.0.0/16 tos=0x8": "[e2]"},
		"route add fd09::/16 via fd00:1::2\nroute add prohibit fd09::/16 from fd07::/16":        {"16 fd09::/16": "[e1]", "16 fd09::/16 ipv6_src=fd07::/16": "[]"},
		"route add 10.9.0.0/16 nexthop via 10.0.1.2 nexthop dev lo":                             {"1016 10.9.0.0/16": "[e1 drop_some]"},
	} {
		r := newRouter(t)
		must.Pass(t, r.ip(commands))
		_, h := r.read()
		for key, actions := range want {
			if h.flows[key] != actions {
				t.Errorf("after %q, want %s for %s among %v", commands, actions, key, h.flows)
			}
		}
	}
}

func randomCommand(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	n, verb, metric := pick("1", "2"), pick("add", "replace", "append", "prepend", "del", "del"), pick(" metric 5", " metric 6")
	switch random.IntN(12) {
	case 0:
		return "link set " + pick("e", "f") + n + pick(" down", " up", " up", " up", " up")
	case 1:
		return "address " + pick("del", "add", "add", "add") + pick(" 10.0."+n+".1/24", " fd00:"+n+"::1/64 nodad") + " dev e" + n
	case 2:
		return pick("nexthop del id 1", "nexthop replace id 1 via 10.0."+n+".2 dev e"+n, "rule "+pick("add", "del")+" pref 9 iif e1 lookup main")
	case 3, 4, 5, 6:
		return "route " + verb + " fd09::/16" + pick("", "", " from fd07::/16", " from fd06::/16") + metric + pick(" via fd00:"+n+"::2", " via fd00:"+n+"::3", " dev e"+n, " nexthop via fd00:1::2 nexthop via fd00:"+n+"::3", "")
	}
	return "route " + verb + " 10.9.0.0/16" + metric + pick(" via 10.0."+n+".2", " via 10.0."+n+".3", " nhid 1", " nexthop via 10.0.1.2 nexthop via 10.0.2.2", "", "")
}

// After a few commands the copy has its events, and one survey if they leave a doubt. None follows to mend a mistake.
func TestTheCopyEqualsTheKernelAfterAnyCommands(t *testing.T) {
	routed := func(h *heard) map[string]string { // The kernel adds an interface's own routes in its own time.
		flows := maps.Clone(h.flows)
		maps.DeleteFunc(flows, func(key, _ string) bool { return !strings.Contains(key, "/16") })
		return flows
	}
	for seed := range uint64(12) {
		r, random := newRouter(t), rand.New(rand.NewPCG(seed, 0))
		events := must.Get(r.dial(unix.NETLINK_ROUTE, fibGroups))
		f, h := r.read()
		var done []string
		for range 40 {
			for range 1 + random.IntN(4) {
				if command := randomCommand(random); r.ip(command) == nil {
					done = append(done, command)
				}
			}
			must.Pass(t, r.ip("route add throw 10.1.0.0/24 table 99\nroute del throw 10.1.0.0/24 table 99"))
			for last := false; !last; {
				for _, m := range must.Get(events.Receive()) {
					f.hear(m)
					last = m.Header.Type == unix.RTM_DELROUTE && m.Data[4] == 99
				}
			}
			if len(f.doubted) > 0 {
				<-f.doubted
				r.survey(f)
			}
			if h.outdated {
				h.list(f)
			}
			// The loss of a carrier may be dealt with at any later time, but not without an event.
			_, want := r.read()
			if _ = netns.AwaitDeviceLock(); !maps.Equal(routed(h), routed(want)) && !waiting(events) {
				t.Fatalf("after\n%s\nthe agent has %v, want %v", strings.Join(done, "\n"), routed(h), routed(want))
			}
		}
		must.Pass(t, events.Close())
	}
}

func TestARouteThatIsMadeBeforeTheOldOneGoesLeavesNoGap(t *testing.T) {
	r := newRouter(t)
	must.Pass(t, r.ip("route add default via 10.0.1.2 metric 1"))
	f, h := r.read()
	events := must.Get(r.dial(unix.NETLINK_ROUTE, []uint32{unix.RTNLGRP_IPV4_ROUTE}))
	defer events.Close()
	must.Pass(t, r.ip("route add default via 10.0.2.2 metric 2\nroute del default metric 1"))
	for range 2 {
		if f.hear(must.Get(events.Receive())[0]); h.flows["1000 0.0.0.0/0"] == "" {
			t.Fatal("the agent was told that there is no route")
		}
	}
}

func waiting(events *netlink.Conn) (some bool) {
	_ = must.Get(events.SyscallConn()).Control(func(fd uintptr) {
		_, _, err := unix.Recvfrom(int(fd), nil, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		some = err == nil
	})
	return some
}

func TestABackupRouteIsReportedWhileTheKernelUsesIt(t *testing.T) {
	r := newRouter(t)
	r.sysctl("ipv4/conf/all/ignore_routes_with_linkdown", "1")
	must.Pass(t, r.ip("route add default via 10.0.1.2 metric 1\nroute add default via 10.0.2.2 metric 2\nlink set f1 down"))
	must.Await(t, "the backup is reported", func() bool {
		_, h := r.read()
		return h.flows["1000 0.0.0.0/0"] == "[e2]"
	})
}

func TestANextHopThatTheKernelHidesIsNotFollowed(t *testing.T) {
	r := newRouter(t)
	r.sysctl("ipv4/nexthop_compat_mode", "0")
	must.Pass(t, r.ip("nexthop add id 1 via 10.0.2.2 dev e2\nroute add default nhid 1"))
	if _, h := r.read(); h.flows["1000 0.0.0.0/0"] != "[unknown next hop]" {
		t.Errorf("the flows are %v", h.flows)
	}
}

func FuzzKernelsMessages(f *testing.F) {
	f.Add(slices.Concat([]byte{unix.AF_INET, 8, 0, 0, unix.RT_TABLE_MAIN, 0, 0, unix.RTN_UNICAST, 0, 0, 0, 0}, must.Get(netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.RTA_DST, Data: []byte{10, 0, 0, 0}}, {Type: unix.RTA_MULTIPATH, Data: []byte{8, 0, 0, 0, 1, 0, 0, 0}},
	}))))
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = parseDevice(message)
		_, _, _ = parseTreatment(message)
		_, _ = noteNeighbour(map[neighbour]foreign.Station{}, nil, netlink.Message{Data: message})
		if p, forwards, err := parsePolicy(message); err == nil && forwards {
			must.Pass(t, evidence.CheckFlow(p.ownFlow()))
		}
		to, r, _, err := parseRoute(message, map[uint32]device{1: {index: 1, name: "e1", plain: true}})
		if flow := (policy{to: to.prefix, table: to.table}).routeFlow(to, r); err == nil && flow != nil {
			must.Pass(t, evidence.CheckFlow(flow))
		}
	})
}

// The backup's event was lost. A better route comes during the survey that would find it, and goes during the next.
func TestAPrefixThatChangesDuringEachSurveyIsReadAgain(t *testing.T) {
	r := newRouter(t)
	f, h := r.read()
	must.Pass(t, r.ip("route add default via 10.0.2.2 metric 2"))
	events := must.Get(r.dial(unix.NETLINK_ROUTE, []uint32{unix.RTNLGRP_IPV4_ROUTE}))
	defer events.Close()
	again := false
	for _, verb := range []string{"add", "del"} {
		f.newer = map[target]route{}
		must.Pass(t, r.ip("route "+verb+" default via 10.0.1.2 metric 1"))
		f.hear(must.Get(events.Receive())[0])
		found := must.Get(f.read(unix.AF_UNSPEC, f.devices, 0))
		maps.DeleteFunc(found, func(t target, _ route) bool { return t.prefix.Bits() > 0 }) // The kernel adds some in its own time.
		again = f.adopt(found, f.policies)
	}
	if !again && h.flows["1000 0.0.0.0/0"] != "[e2]" {
		t.Errorf("the surveys end with %v", h.flows)
	}
}
