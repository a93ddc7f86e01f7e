package linux

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forward asks the kernel by which interface it would send on a packet that came in by another.
func forward(conn *netlink.Conn, in uint32, src, dst netip.Addr) (out uint32) {
	header := [unix.SizeofRtMsg]byte{unix.AF_INET, byte(dst.BitLen()), byte(src.BitLen())}
	if dst.Is6() {
		header[0] = unix.AF_INET6
	}
	question := netlink.NewAttributeEncoder()
	question.Bytes(unix.RTA_DST, dst.AsSlice())
	question.Bytes(unix.RTA_SRC, src.AsSlice())
	question.Uint32(unix.RTA_IIF, in)
	answer, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.RTM_GETROUTE, Flags: netlink.Request}, Data: append(header[:], must.Get(question.Encode())...)})
	if err != nil || answer[0].Data[7] != unix.RTN_UNICAST {
		return 0
	}
	for list := must.Get(attributes(answer[0].Data, unix.SizeofRtMsg)); list.Next(); {
		if list.Type() == unix.RTA_OIF {
			out = list.Uint32()
		}
	}
	return out
}

func randomPolicy(random *rand.Rand, six, rules bool) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	n := pick("1", "2")
	prefix, via, source := pick("0.0.0.0/0", "10.9.0.0/16", "10.9.9.0/24", "10.8.0.0/15"), " via 10.0."+n+".2", " from 10.7.0.0/16"
	some := pick(" tos 0x10", "", "", "")
	if six {
		prefix, via, source = pick("::/0", "fd09::/16", "fd09:9::/32", "fd08::/15", "fe80::/1"), " via fd00:"+n+"::2", " from fd07::/16"
		some = pick(source, "", "", "")
	}
	table := pick(" table main", " table main", " table 7")
	if random.IntN(16) == 0 {
		return "route add local " + prefix + " dev lo"
	}
	if rules && random.IntN(3) == 0 {
		return "rule add pref " + pick("5", "6", "40000") + pick(" not", "", "", "") + pick(" to "+prefix, source, "") +
			pick(" iif e1", " iif lo", " oif e1", " iif second", "", "") + pick(table, table, table, " blackhole", " nop", table+" suppress_prefixlength 15")
	}
	return "route " + pick("add ", "append ") + pick(prefix+some+via, prefix+some+via, prefix+some+" dev e"+n, "blackhole "+prefix+some) + pick(" metric 5", " metric 6") + table
}

func TestATraceTakesEveryWayThatTheKernelTakes(t *testing.T) {
	forwarded, surprises := 0, map[uint64][]string{
		0: {"route add local 10.8.0.0/15 dev lo", "route add 10.9.9.0/24 via 10.0.1.2"},
		1: {"route add default via fd00:2::2", "route add fd09::/16 via fd00:1::2", "route add fd09::/16 from fd07::/16 via fd00:1::2"},
		2: {"route add default via 10.0.1.2 table 7", "rule add iif second table 7"},
	}
	for seed := range uint64(60) {
		r, random, six := newRouter(t), rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
		for _, setting := range []string{"ipv4/ip_forward", "ipv6/conf/all/forwarding"} {
			r.sysctl(setting, "1")
		}
		for _, name := range []string{"all", "e1", "e2"} {
			r.sysctl("ipv4/conf/"+name+"/rp_filter", "0")
		}
		must.Pass(t, r.ip("link property add dev e2 altname second"))
		family, addresses := "-4", "10.7.0.1 10.6.0.1 10.9.9.1 10.9.1.1 10.8.0.1"
		if six {
			family, addresses = "-6", "fd07::1 fd06::1 fd09:9::1 fd09:1::1 fd08::1"
		}
		commands := surprises[seed]
		for surprises[seed] == nil && len(commands) < 12 {
			commands = append(commands, randomPolicy(random, six, seed%3 > 0))
		}
		_ = r.ip(strings.Join(commands, "\n"), family, "-force") // The kernel refuses those that clash.

		f, _ := r.read()
		view, conn := trace.NewSnapshot(), must.Get(r.dial(unix.NETLINK_ROUTE, nil))
		for flow := range f.Flows() {
			view.AddFlow("r", flow)
		}
		for _, d := range f.devices {
			view.AddLink(&pb.LinkInfo{A: "r", APort: d.name, B: d.name, Up: true})
		}
		for index, in := range f.devices {
			for i, words := 0, strings.Fields(addresses); i < 2*len(words) && in.name[0] == 'e'; i++ {
				src, dst := netip.MustParseAddr(words[i%2]), netip.MustParseAddr(words[i/2])
				out := f.devices[forward(conn, index, src, dst)].name
				if out == "" {
					continue
				}
				ways := trace.Follow(view, trace.Packet{End: trace.End{Switch: "r", Port: in.name}, Dst: dst})
				if forwarded++; !slices.ContainsFunc(ways, func(w trace.Way) bool { return w.Last() == out }) {
					t.Fatalf("after\n%s\na packet from %s by %s to %s goes to %s, and no trace does", strings.Join(commands, "\n"), src, in.name, dst, out)
				}
			}
		}
		must.Pass(t, conn.Close())
	}
	if forwarded < 200 {
		t.Errorf("the kernel forwarded only %d packets", forwarded)
	}
}
