package linux

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// target is the packets that a route is for. All MPLS routes share one, which has no prefix.
type target struct {
	prefix netip.Prefix
	table  uint32
	// condition names the sources or the type of service, or for a link-local address the port. Most have none.
	condition unique.Handle[string]
}

// route is what the kernel does with a target's packets.
type route struct {
	// ways has the way of each next hop that works, in order, with a line for each. A route with none is passed over.
	ways   unique.Handle[string]
	metric uint32
	// rivals says that the target has further routes. An event does not always show which one it is about.
	rivals bool
	// lifetime is what was left of it when the route was read, in ticks, or 0 if it has none.
	lifetime int32
}

// tick is the kernel's unit of time for programs.
const tick = 10 * time.Millisecond

// A way is one of these signs, and then an action's text, or a port's name and perhaps a space and an address.
// A flow's actions are in the signs' order.
const (
	toGateway  = "1"
	toHost     = "2"
	unfollowed = "3"
	dropped    = "4"
	// ownOnLink is the router's own link-local address, for which no packet is forwarded.
	ownOnLink = "5"
)

// parseRoute gives a route whose table is 0 if it is not one by which packets are forwarded. Whole is false if it
// leaves by an interface that is not among the devices.
func parseRoute(message []byte, devices map[uint32]device) (t target, r route, whole bool, _ error) {
	list, err := attributes(message, unix.SizeofRtMsg)
	if err != nil {
		return t, r, false, err
	}
	family, bits, kind, flags := message[0], int(message[1]), message[7], binary.NativeEndian.Uint32(message[8:])
	if t.table = uint32(message[4]); message[3] != 0 {
		t.condition = unique.Make(fmt.Sprintf("tos=%#x", message[3]))
	}
	dst, hops := unspecified(family), []hop{{flags: uint8(flags)}}
	for list.Next() {
		switch list.Type() {
		case unix.RTA_DST:
			dst, _ = netip.AddrFromSlice(list.Bytes())
		case unix.RTA_SRC:
			src, _ := netip.AddrFromSlice(list.Bytes())
			t.condition = unique.Make(foreign.FromSources + netip.PrefixFrom(src, int(message[2])).String())
		case unix.RTA_CACHEINFO:
			if info := list.Bytes(); len(info) >= 12 {
				r.lifetime = int32(binary.NativeEndian.Uint32(info[8:]))
			}
		case unix.RTA_TABLE:
			t.table = list.Uint32()
		case unix.RTA_PRIORITY:
			r.metric = list.Uint32()
		case unix.RTA_OIF:
			hops[0].index = list.Uint32()
		case unix.RTA_MULTIPATH:
			if hops, err = parseHops(list.Bytes()); err != nil {
				return t, r, false, err
			}
		default:
			hops[0].note(list)
		}
	}
	var ways []string
	switch t.prefix, whole = netip.PrefixFrom(dst, bits).Masked(), true; {
	case family == unix.AF_MPLS:
		t, ways = target{table: unix.RT_TABLE_MAIN}, []string{unfollowed + "mpls routes"}
	case dst.Is6() && dst.IsLinkLocalUnicast() && kind == unix.RTN_LOCAL:
		d, known := devices[hops[0].index]
		t.condition, ways, whole = unique.Make(d.name), []string{ownOnLink + d.name + " " + dst.String()}, known
	case !unspecified(family).IsValid(), flags&unix.RTM_F_CLONED != 0, kind == unix.RTN_MULTICAST, dst.Is6() && dst.IsLinkLocalUnicast():
		t = target{}
	case r.lifetime < 0: // The kernel passes it over long before it removes it.
	case kind == unix.RTN_LOCAL, kind == unix.RTN_BROADCAST, kind == unix.RTN_ANYCAST:
		ways = []string{toGateway + foreign.OwnPort}
	case kind == unix.RTN_BLACKHOLE, kind == unix.RTN_UNREACHABLE, kind == unix.RTN_PROHIBIT:
		ways = []string{dropped}
	case kind != unix.RTN_UNICAST:
		ways = []string{unfollowed + "throw"}
	default:
		for _, h := range hops {
			d, known := devices[h.index]
			if whole = whole && (known || h.index == 0); h.flags&unix.RTNH_F_DEAD == 0 {
				ways = append(ways, h.way(d))
			}
		}
	}
	r.ways = join(ways)
	return t, r, whole, list.Err()
}

func unspecified(family uint8) netip.Addr {
	switch family {
	case unix.AF_INET:
		return netip.IPv4Unspecified()
	case unix.AF_INET6:
		return netip.IPv6Unspecified()
	}
	return netip.Addr{}
}

type hop struct {
	index   uint32
	flags   uint8
	gateway netip.Addr
	encap   bool
}

func (h *hop) note(attribute *netlink.AttributeDecoder) {
	switch attribute.Type() {
	case unix.RTA_GATEWAY:
		h.gateway, _ = netip.AddrFromSlice(attribute.Bytes())
	case unix.RTA_VIA:
		b := attribute.Bytes()
		h.gateway, _ = netip.AddrFromSlice(b[min(len(b), 2):]) // The family comes first.
	case unix.RTA_ENCAP:
		h.encap = true
	}
}

// parseHops returns one hop at least.
func parseHops(b []byte) (hops []hop, _ error) {
	for len(b) > 0 || hops == nil {
		if len(b) < unix.SizeofRtNexthop {
			return nil, errShort
		}
		size := min(int(binary.NativeEndian.Uint16(b)), len(b))
		list, err := attributes(b[:size], unix.SizeofRtNexthop)
		if err != nil {
			return nil, err
		}
		h := hop{flags: b[2], index: binary.NativeEndian.Uint32(b[4:])}
		for list.Next() {
			h.note(list)
		}
		hops, b = append(hops, h), b[size:]
	}
	return hops, nil
}

func (h hop) way(d device) string {
	switch {
	case d.index == 0:
		return unfollowed + "unknown next hop"
	case h.encap:
		return unfollowed + "encap:" + d.name
	case d.sink:
		return dropped
	case !d.plain: // An output would pass for a delivery, and hide where the packet goes.
		return unfollowed + "tunnel:" + d.name
	case h.gateway.IsValid():
		return toGateway + d.name + " " + h.gateway.String()
	}
	return toHost + d.name
}

func join(ways []string) unique.Handle[string] {
	slices.Sort(ways)
	return unique.Make(strings.Join(ways, "\n"))
}

func (r route) split() []string { return slices.Compact(strings.Split(r.ways.Value(), "\n")) }

// works is false for the zero route too.
func (r route) works() bool { return r.ways != unique.Handle[string]{} && r.ways.Value() != "" }

// then returns what becomes of a target's packets if the kernel lists next after r.
func (r route) then(next route, t target) route {
	switch {
	case !next.works():
	case !r.works(), next.metric < r.metric:
		r = next
	case next.metric == r.metric && t.prefix.Addr().Is6(): // IPv6 picks among equals by its neighbours' state.
		r.ways = join(append(r.split(), next.split()...))
	}
	r.rivals = true
	return r
}

func (r route) actions() (actions []*pb.Action) {
	onLink, ways := false, r.split()
	for i, way := range ways {
		if way[:1] == toGateway {
			ways[i], _, _ = strings.Cut(way, " ")
		}
	}
	for _, way := range slices.Compact(ways) {
		sign, rest := way[:1], way[1:]
		if sign == toHost && !onLink {
			actions, onLink = append(actions, text(foreign.OnLink)), true
		}
		switch sign {
		case toGateway, toHost:
			actions = append(actions, &pb.Action{Kind: &pb.Action_Output{Output: rest}})
		case unfollowed:
			actions = append(actions, text(rest))
		case dropped:
			if len(actions) > 0 {
				actions = append(actions, text(foreign.DropSome))
			}
		}
	}
	if len(actions) > evidence.MaxActions {
		actions = append(actions[:evidence.MaxActions-1], text("more next hops"))
	}
	return actions
}

func text(action string) *pb.Action { return &pb.Action{Kind: &pb.Action_Other{Other: action}} }
