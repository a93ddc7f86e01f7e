package linux

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func (h *heard) hasTrait(text string) bool { return h.flows[text] != "" }

func TestWhatNoRouteShowsIsReported(t *testing.T) {
	const route = "route add 10.9.0.0/16 via 10.0.1.2\n"
	for commands, want := range map[string]string{
		"link set f1 down":                    "e1 dark or blocked",
		"neighbour add proxy 10.9.0.1 dev e1": "e1 has proxy ARP",
		"neighbour add proxy 10.9.0.1 dev e2\nlink add twin link e2 type macvlan": "twin has proxy ARP",
		"neighbour add proxy fd09::1 dev e1":                                      "e1 has proxy NDP",
		"xfrm policy add dst 10.9.0.0/16 dir fwd action block":                    "has IPsec policies",
		"xfrm policy add dst fd09::/16 dir out tmpl proto esp":                    "has IPsec policies",
		"link set e1 arp off":                                            "e1 has ARP off",
		"link set e1 address 06:00:00:00:00:01":                          "e1 own address: 06:00:00:00:00:01",
		"address add fe80::7/64 dev e2 nodad":                            "e2 own address: fe80::7",
		"route add 10.9.0.0/16 via inet6 fe80::2 dev e1":                 "e1 gateway for IPv4: fe80::2",
		route + "neighbour add 10.0.1.2 dev e1 nud failed":               "e1 no answer from: 10.0.1.2",
		route + "neighbour add 10.0.1.2 dev e1 lladdr 06:00:00:00:00:09": "e1 gateway for IPv4: 06:00:00:00:00:09",
	} {
		r := newRouter(t)
		if _, h := r.read(); h.hasTrait(want) {
			t.Errorf("%q is there from the start", want)
		}
		must.Pass(t, r.ip(commands))
		must.Await(t, want, func() bool {
			_, h := r.read()
			return h.hasTrait(want)
		})
	}
}

func TestForwardingThatIsOffIsReported(t *testing.T) {
	r := newRouter(t)
	r.sysctl("ipv4/ip_forward", "1")
	r.sysctl("ipv4/conf/e1/forwarding", "0")
	r.sysctl("ipv6/conf/all/forwarding", "0")
	r.sysctl("ipv6/conf/e1/forwarding", "1")
	f, h := r.read()
	if !h.hasTrait("e1 forwards no IPv4") || h.hasTrait("e2 forwards no IPv4") || !h.hasTrait("forwards no IPv6") {
		t.Errorf("the flows are %v", h.flows)
	}
	r.sysctl("ipv6/conf/all/forwarding", "1")
	if f.survey(); h.hasTrait("forwards no IPv6") {
		t.Error("it stays off")
	}
}

func TestChecksOfSourcesAreReported(t *testing.T) {
	r := newRouter(t)
	for name, value := range map[string]string{"all": "0", "e1": "2", "e2": "0"} {
		r.sysctl("ipv4/conf/"+name+"/rp_filter", value)
	}
	f, h := r.read()
	if !h.hasTrait("e1 has rp_filter") || h.hasTrait("e2 has rp_filter") {
		t.Errorf("the flows are %v", h.flows)
	}
	r.sysctl("ipv4/conf/all/rp_filter", "1")
	if f.survey(); !h.hasTrait("e2 has rp_filter") {
		t.Error("the setting for all does not count")
	}
}

func TestAPortWithNoIPv6IsReported(t *testing.T) {
	r := newRouter(t)
	r.sysctl("ipv6/conf/e1/disable_ipv6", "1")
	if _, h := r.read(); !h.hasTrait("e1 has IPv6 disabled") || h.hasTrait("e2 has IPv6 disabled") {
		t.Errorf("the flows are %v", h.flows)
	}
}

func TestOnlyChainsThatCanStopAPacketAreReported(t *testing.T) {
	tools.Need(t, "nft")
	for chain, want := range map[string][]foreign.Trait{
		"inet t { chain c { type filter hook forward priority 0; policy drop; }; }":              {foreign.Netfilter},
		"ip6 t { chain c { type filter hook prerouting priority 0; udp dport 7 drop; }; }":       {foreign.Netfilter},
		"ip t { chain c { type filter hook input priority 0; policy drop; }; }":                  {foreign.NetfilterAtInput},
		"ip t { chain c { type filter hook output priority 0; policy drop; }; }":                 nil,
		"inet t { chain c { type filter hook forward priority 0; }; chain uncalled { drop; }; }": nil,
	} {
		r := newRouter(t)
		must.Get(r.Run(exec.Command("nft", "table "+chain)))
		if got := must.Get(r.nftables()); !slices.Equal(got, want) {
			t.Errorf("%s gives %q", chain, got)
		}
	}
}

func TestAHookCountsForEveryInterfaceWhosePacketsMeetIt(t *testing.T) {
	tools.Need(t, "tc")
	for commands, want := range map[string]string{
		"qdisc add dev e1 root pfifo":    "",
		"qdisc add dev e1 root htb":      "out of e1",
		"qdisc add dev f1 clsact":        "f1 hub",
		"qdisc add dev e2 ingress":       "e2 twin",
		"qdisc add dev e1 root fq_codel": "",
		"qdisc add dev e1 root handle 1: fq_codel\nfilter add dev e1 parent 1: protocol ip u32 match u32 0 0": "out of e1",
	} {
		r, tc := newRouter(t), exec.Command("tc", "-batch", "-")
		must.Pass(t, r.ip("link add hub type bridge\nlink set f1 master hub\nlink add twin link e2 type macvlan"))
		tc.Stdin = strings.NewReader(commands)
		if _, err := r.Run(tc); err != nil {
			t.Logf("this kernel cannot do %q: %v", commands, err)
			continue
		}
		var got []string
		for _, found := range must.Get(r.qdiscs(must.Get(r.devices(nil)))) {
			got = append(got, map[foreign.Trait]string{foreign.Shaped: "out of "}[found.Trait]+found.Port)
		}
		if slices.Sort(got); strings.Join(got, " ") != want {
			t.Errorf("%q hooks %v", commands, got)
		}
	}
}

func TestAProgramForXDPIsAHook(t *testing.T) {
	for mode := range byte(2) {
		list := netlink.NewAttributeEncoder()
		list.Nested(unix.IFLA_XDP, func(xdp *netlink.AttributeEncoder) error {
			xdp.Uint8(unix.IFLA_XDP_ATTACHED, mode)
			return nil
		})
		d := must.Get(parseDevice(append(make([]byte, unix.SizeofIfInfomsg), must.Get(list.Encode())...)))
		if hooked, err := newRouter(t).qdiscs(map[uint32]device{0: d}); err != nil || len(hooked) != int(mode) {
			t.Errorf("in the mode %d, %v are hooked: %v", mode, hooked, err)
		}
	}
}

func TestANewChainIsHeardOf(t *testing.T) {
	tools.Need(t, "nft")
	r, ended := newRouter(t), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	var calls atomic.Int64
	go func() { ended <- r.watchNftables(ctx, func() { calls.Add(1) }) }()
	must.Await(t, "the watch begins", func() bool { return calls.Load() == 1 })
	must.Get(r.Run(exec.Command("nft", "table inet t { chain c { type filter hook forward priority 0; policy drop; }; }")))
	must.Await(t, "the chain is heard of", func() bool { return calls.Load() > 1 })
	stop()
	must.Pass(t, <-ended)
}

func TestOlderTablesAreReported(t *testing.T) {
	r := newRouter(t)
	r.procNet = fstest.MapFS{"ip6_tables_names": {Data: []byte("filter\n")}}
	if _, h := r.read(); !h.hasTrait(foreign.Netfilter.String()) {
		t.Errorf("the flows are %v", h.flows)
	}
}

func TestARouteToADummyDrops(t *testing.T) {
	header, list := make([]byte, unix.SizeofIfInfomsg), netlink.NewAttributeEncoder()
	binary.NativeEndian.PutUint16(header[2:], unix.ARPHRD_ETHER)
	binary.NativeEndian.PutUint32(header[4:], 7)
	list.Nested(unix.IFLA_LINKINFO, func(info *netlink.AttributeEncoder) error {
		info.String(unix.IFLA_INFO_KIND, "dummy")
		return nil
	})
	if way := (hop{index: 7}).way(must.Get(parseDevice(append(header, must.Get(list.Encode())...)))); way != dropped {
		t.Errorf("its way is %q", way)
	}
}

func TestARouteWithVeryManyNextHopsIsReadOrDoubted(t *testing.T) {
	for _, count := range []int{120, 2000} {
		r, commands, ids := newRouter(t), new(strings.Builder), []string{}
		for i := 1; i <= count; i++ {
			fmt.Fprintf(commands, "nexthop add id %d via fe80::%[1]d dev e1\n", i)
			ids = append(ids, fmt.Sprint(i))
		}
		must.Pass(t, r.ip(commands.String()))
		f, h := r.read()
		group := netlink.NewAttributeEncoder()
		var members []byte
		for i := range ids {
			members = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(members, uint32(i+1)), 0)
		}
		group.Uint32(unix.NHA_ID, 9999)
		group.Bytes(unix.NHA_GROUP, members)
		header := append(make([]byte, 8), must.Get(group.Encode())...)
		must.Pass(t, r.ask(unix.RTM_NEWNEXTHOP, netlink.Create|netlink.Acknowledge, header, func(netlink.Message) error { return nil }))
		must.Pass(t, r.ip("route add default nhid 9999"))
		f.survey()
		read, doubted := h.flows["1000 0.0.0.0/0"] == "[e1]", h.flows[keyOf(unread.ownFlow())] != ""
		if read == doubted || count == 120 && doubted {
			t.Errorf("with %d, it is read: %v, and doubted: %v", count, read, doubted)
		}
		must.Pass(t, r.ip("route del default"))
		f.survey()
		if h.list(f); h.flows[keyOf(unread.ownFlow())] != "" {
			t.Error("the doubt outlives the route")
		}
	}
}

func TestARouteGoesWhenItsLifetimeEnds(t *testing.T) {
	r := newRouter(t)
	must.Pass(t, r.ip("route add fd09::/16 via fd00:2::2 metric 2000 expires 9999\nroute add fd09::/16 via fd00:1::2 expires 1"))
	f, h := r.read()
	if f.expiry.IsZero() {
		t.Error("no survey is due for it")
	}
	conn := must.Get(r.dial(unix.NETLINK_ROUTE, []uint32{unix.RTNLGRP_IPV6_ROUTE}))
	defer conn.Close()
	must.Await(t, "the dearer route is reported", func() bool {
		f.survey()
		return h.flows["16 fd09::/16"] == "[e2]"
	})
	for waiting(conn) {
		if must.Get(conn.Receive())[0].Header.Type == unix.RTM_DELROUTE {
			t.Skip("the kernel removed the route first")
		}
	}
}

func TestARouteThatOneDumpSkipsStays(t *testing.T) {
	r := newRouter(t)
	must.Pass(t, r.ip("route add fd09::/16 via fd00:2::2\nroute add fd08::/17 via fd00:2::2"))
	f, h := r.read()
	without := func(bits ...int) map[target]route {
		routes := maps.Clone(f.routes)
		for _, n := range bits {
			maps.DeleteFunc(routes, func(t target, _ route) bool { return t.prefix.Bits() == n })
		}
		return routes
	}
	found, readings := without(16, 17), 0
	must.Pass(t, f.confirm(found, func() (map[target]route, error) {
		if readings++; readings == 1 {
			return without(16, 17), nil
		}
		return without(17), nil
	}))
	if f.adopt(found, f.policies); h.flows["16 fd09::/16"] == "" || h.flows["17 fd08::/17"] != "" {
		t.Errorf("the flows are %v", h.flows)
	}
}

func TestAListingLeavesASocketWhereverLinkFramesComeIn(t *testing.T) {
	r, aside, cluster := newRouter(t), newRouter(t), viewtest.New(t, viewtest.Ring(3, 1))
	must.Pass(t, r.ip("link add cable index 70 type veth peer name far index 71\nlink add hub up type bridge\nlink set far master hub"))
	ps := newPorts(r.kernel, nil)
	ps.agent = must.Get(agent.New(agent.Config{Key: cluster.S[0].Key, Trust: cluster.Lineage(), Driver: driver{ports: ps}}))
	defer ps.closeAll()
	must.Pass(t, r.Do(ps.list))
	must.Pass(t, r.ip("link set cable netns "+aside.Path()))
	must.Pass(t, aside.ip("link set cable netns "+r.Path()))
	must.Pass(t, r.Do(ps.list))
	for index, port := range map[int]string{70: "cable", 71: "hub"} {
		if s := ps.sockets[uint32(index)]; s == nil || s.port != port || must.Get(unix.Getsockname(s.fd)).(*unix.SockaddrLinklayer).Ifindex != index {
			t.Errorf("%s hears nothing on the interface %d", port, index)
		}
	}
}
