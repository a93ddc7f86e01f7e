package carrier

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var routers = []string{"w", "fw", "e"}

// address gives router i the address 10.255.0.i+1, which its links borrow.
func (s *site) address(i int) {
	m := s.switches[routers[i]]
	m.ip("address replace 10.255.0.%d/32 dev lo", i+1)
	for _, far := range routers {
		if far != routers[i] {
			m.ip("address replace 10.255.0.%d/32 dev to-%s", i+1, far)
		}
	}
}

func (s *site) startOSPF(i int) (zebra, ospfd daemon) {
	m := s.switches[routers[i]]
	conf := fmt.Sprintf("router ospf\n ospf router-id 10.255.0.%d\n network 10.0.0.0/8 area 0\n timers throttle lsa all 0\n timers lsa min-arrival 0\n", i+1)
	for _, l := range network.Links[:3] {
		for _, end := range l.Ends() {
			if end.Switch == routers[i] {
				conf += fmt.Sprintf("interface %s\n ip ospf network point-to-point\n ip ospf hello-interval 1\n ip ospf dead-interval 40\n ip ospf cost %d\n", end.Name, l.Cost)
			}
		}
	}
	const line = "%s -f %s -i %[1]s.pid -u root -g root -P 0 -z %[3]s/zserv --vty_socket %[3]s --log stdout"
	zebra = m.start(line, "zebra", m.write("zebra.conf", ""), m.dir)
	zebra.awaitLog(s.tb, "starting")
	return zebra, m.start(line, "ospfd", m.write("ospfd.conf", "%s", conf), m.dir)
}

// kernelRoutes asks iproute2 for the ports of each prefix. The tests' routers have at most one route for a prefix in each table.
func (m machine) kernelRoutes() map[netip.Prefix][]string {
	type hop struct{ Dev string }
	var routes []struct {
		hop
		Type, Dst string
		Nexthops  []hop
	}
	must.Pass(m.tb, json.Unmarshal(m.run("ip -json route show table all"), &routes))
	ports := map[netip.Prefix][]string{}
	for _, r := range routes {
		prefix, err := netip.ParsePrefix(r.Dst)
		if err != nil {
			host := netip.MustParseAddr(r.Dst)
			prefix = netip.PrefixFrom(host, host.BitLen())
		}
		if r.Type != "" {
			r.Dev = "lo"
		}
		for _, h := range append(r.Nexthops, r.hop) {
			if h.Dev != "" && !prefix.Addr().IsLinkLocalUnicast() && r.Type != "multicast" {
				ports[prefix] = append(ports[prefix], h.Dev)
			}
		}
	}
	return ports
}

// viewIsKernel compares a router's certified flows with its routes.
func (s *site) viewIsKernel(name string) error {
	view, kernel := map[netip.Prefix][]string{}, s.switches[name].kernelRoutes()
	_, err := s.client.FlowEntries(s.tb.Context(), name, func(_ string, f *pb.Flow) error {
		prefix, err := evidence.ParsePrefix(f.Match.Prefix)
		for _, a := range f.Actions {
			if a.GetOutput() != "" {
				view[prefix] = append(view[prefix], a.GetOutput())
			}
		}
		return err
	})
	set := func(ports []string) []string { return slices.Compact(slices.Sorted(slices.Values(ports))) }
	for prefix, ports := range kernel {
		if !slices.Equal(set(ports), set(view[prefix])) {
			return cmp.Or(err, fmt.Errorf("%s sends %s to %v, and the view says %v", name, prefix, ports, view[prefix]))
		}
	}
	if len(view) != len(kernel) {
		return fmt.Errorf("%s has %d prefixes, and the view %d", name, len(kernel), len(view))
	}
	return err
}

// awaitRoute waits until w's kernel sends e's hosts' packets by those ports, and the view is level with every kernel.
func (s *site) awaitRoute(ports ...string) {
	s.tb.Helper()
	must.Eventually(s.tb, func() error {
		if got := s.switches["w"].kernelRoutes()[netip.MustParsePrefix("10.3.0.0/16")]; !slices.Equal(got, ports) {
			return fmt.Errorf("the route is by %v", got)
		}
		return errors.Join(s.viewIsKernel("w"), s.viewIsKernel("fw"), s.viewIsKernel("e"))
	})
}

func (s *site) awaitCommand(line string, status int, text string) {
	s.tb.Helper()
	must.Eventually(s.tb, func() error {
		cmd := s.command("cairnctl %s", line)
		out, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), text) {
			return fmt.Errorf("%s: %v\n%s", line, cmd.ProcessState, out)
		}
		s.tb.Logf("%s\n%s", line, out)
		return nil
	})
}

func manyRoutes(n int, port string) string {
	var lines strings.Builder
	for i := range n {
		fmt.Fprintf(&lines, "route add %d.%d.%d.0/24 via 10.255.0.9 dev %s onlink\n", 20+i>>16, i>>8&255, i&255, port)
	}
	return lines.String()
}

func TestTheViewFollowsRoutersThatRunOSPF(t *testing.T) {
	s := newSite(t)
	for i, name := range routers {
		s.switches[name].ip("link add hosts up type veth peer name host\nlink set host up\naddress add 10.%d.0.1/16 dev hosts", i+1)
		s.address(i)
	}
	zebra, ospfd := s.startOSPF(0)
	s.startOSPF(1)
	s.startOSPF(2)
	w, fw := s.switches["w"], s.switches["fw"]
	s.awaitRoute("to-fw")
	s.awaitCommand("trace w 10.3.0.7", 0, "delivered")
	s.awaitCommand("audit", 0, "")

	t.Log("a link is cut, and OSPF goes round the firewall")
	fw.ip("link set to-w down")
	s.awaitLinks(0)
	s.awaitRoute("to-e")
	s.awaitCommand("audit", 1, "10.3.0.0")
	s.awaitCommand("trace w 10.3.0.7", 0, "BYPASS")

	t.Log("its interfaces are replaced")
	fw.ip("link del to-w")
	s.cable(0)
	s.address(0)
	s.address(1)
	s.awaitLinks()
	s.awaitRoute("to-fw")

	t.Log("FRR restarts")
	ospfd.stop(syscall.SIGTERM)
	zebra.stop(syscall.SIGTERM)
	s.awaitRoute()
	s.startOSPF(0)
	s.awaitRoute("to-fw")

	t.Log("the netlink socket overflows")
	must.Pass(t, s.agents["w"].Process.Signal(syscall.SIGSTOP))
	w.ip("%s", manyRoutes(50_000, "to-e"))
	must.Pass(t, s.agents["w"].Process.Signal(syscall.SIGCONT))
	s.agents["w"].awaitLog(t, "the kernel has dropped events")
	s.awaitRoute("to-fw")

	t.Log("those routes go with their link, and with no event")
	w.ip("link set to-e down")
	s.awaitLinks(2)
	s.awaitRoute("to-fw")

	t.Log("the routes change while the agent is dead")
	s.agents["w"].stop(syscall.SIGKILL)
	w.ip("link set to-e up\nlink set to-fw down")
	s.startAgent("w")
	s.awaitLinks(0)
	s.awaitRoute("to-e")
}

func TestAnAuditDoubtsALANByWhichPacketsGoRoundTheFirewall(t *testing.T) {
	s := newSite(t)
	w, e := s.switches["w"], s.switches["e"]
	e.ip("address add 10.3.0.1/32 dev lo")
	w.ip("link add lan up type veth peer name lan netns %s\naddress add 10.9.0.1/24 dev lan\nroute add 10.3.0.0/16 via 10.9.0.3", e.Path())
	e.ip("link set lan up\naddress add 10.9.0.3/24 dev lan")
	must.Await(t, "e answers", func() bool {
		return errors.Is(w.Do(func() error {
			_, err := net.DialTimeout("tcp", "10.3.0.1:9", 5*time.Second)
			return err
		}), syscall.ECONNREFUSED)
	})
	s.awaitRoute("lan")
	s.awaitCommand("trace w 10.3.0.1", 0, "passed to a next hop outside the view at w")
	s.awaitCommand("audit", 3, "could not be followed")
}

// BenchmarkHalfAMillionRoutes adds them to one router and flushes them, and meanwhile cuts and mends another link. A link's return
// is timed since that needs both agents, whereas the far one alone can report a cut. Run it with -benchtime 1x.
func BenchmarkHalfAMillionRoutes(b *testing.B) {
	const routes = 500_000
	s := newSite(b)
	w := s.switches["w"]
	mend := func() float64 {
		s.switches["fw"].ip("link set to-w down")
		s.awaitLink(0, false)
		start := time.Now()
		s.switches["fw"].ip("link set to-w up")
		s.awaitLink(0, true)
		return time.Since(start).Seconds() * 1000
	}
	b.ReportMetric(mend(), "idle-link-ms")
	during := func(phase, command string, loaded bool) {
		changer, start := w.start("ip %s", command), time.Now()
		var mends []float64
		for done := false; !done; {
			time.Sleep(300 * time.Millisecond)
			mends = append(mends, mend())
			sw, _, err := s.client.Switch(b.Context(), "w")
			done = err == nil && (loaded && sw.FlowCount > routes || !loaded && sw.FlowCount < 100)
		}
		b.ReportMetric(time.Since(start).Seconds(), phase+"-s")
		must.Pass(b, changer.Wait())
		must.Eventually(b, func() error { return s.viewIsKernel("w") })
		slices.Sort(mends)
		b.ReportMetric(float64(len(mends)), phase+"-links")
		b.ReportMetric(mends[len(mends)/2], phase+"-median-link-ms")
		b.ReportMetric(mends[len(mends)-1], phase+"-worst-link-ms")
	}
	during("add", "-batch "+w.write("routes", "%s", manyRoutes(routes, "to-e")), true)
	during("flush", "link set to-e down", false)
	agent := must.Get(procfs.NewProc(s.agents["w"].Process.Pid))
	b.ReportMetric(float64(must.Get(agent.NewStatus()).VmHWM>>20), "peak-MiB")
	b.ReportMetric(must.Get(agent.Stat()).CPUTime(), "cpu-s")
}
