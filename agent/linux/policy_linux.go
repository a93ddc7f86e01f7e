package linux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"unique"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rankStep is above every prefix's length, and keeps a priority easy to read.
const rankStep = 1000

// policy is one of the kernel's routing rules. Each gives a flow for each route of its table, so that one look-up
// in table 0 does what the kernel does in several.
type policy struct {
	// rank counts the later rules of its family. It is from the end, so that a new rule seldom moves the main table's flows.
	rank uint32
	// to is all of the family's addresses unless the rule names some.
	to     netip.Prefix
	inPort string
	// condition names the rule if it asks for more than that.
	condition string
	// table is 0 if it looks in none. It then drops, or takes an action that no trace can follow.
	table  uint32
	action string
}

// labels stands for the look-up of MPLS packets, which has no rules.
var labels = policy{condition: "eth_type=0x8847", table: unix.RT_TABLE_MAIN}

// unread outranks all rules while the kernel refuses to list its routes.
var unread = policy{rank: math.MaxUint32 / rankStep, action: "routes that cannot be read"}

// parsePolicy returns false for a rule that no forwarded packet meets.
func parsePolicy(message []byte) (p policy, forwards bool, _ error) {
	list, err := attributes(message, unix.SizeofRtMsg)
	if err != nil {
		return p, false, err
	}
	everywhere := netip.PrefixFrom(unspecified(message[0]), 0)
	number, flags := uint32(0), binary.NativeEndian.Uint32(message[8:])
	picky, vrf := message[3] != 0, false // That is the type of service.
	unmet := flags&unix.FIB_RULE_IIF_DETACHED != 0
	for p.to = everywhere; list.Next(); {
		switch list.Type() {
		case unix.FRA_PRIORITY:
			number = list.Uint32()
		case unix.FRA_TABLE:
			p.table = list.Uint32()
		case unix.FRA_DST:
			dst, _ := netip.AddrFromSlice(list.Bytes())
			p.to = netip.PrefixFrom(dst, int(message[1])).Masked()
		case unix.FRA_IIFNAME:
			p.inPort = portName(list.String())
			unmet = unmet || p.inPort == "lo"
		case unix.FRA_OIFNAME:
			unmet = true
		case unix.FRA_L3MDEV:
			picky, vrf = true, true
		case unix.FRA_SUPPRESS_PREFIXLEN:
			picky = picky || list.Uint32() != math.MaxUint32
		case unix.FRA_PROTOCOL, unix.FRA_GOTO, unix.FRA_PAD:
		default:
			picky = true
		}
	}
	if flags&unix.FIB_RULE_INVERT != 0 {
		p.to, p.inPort, picky, unmet = everywhere, "", true, false
	}
	if picky {
		p.condition = fmt.Sprint("ip rule ", number)
	}
	switch action := message[7]; {
	case vrf:
		p.table, p.action = 0, "vrf"
	case action == unix.FR_ACT_GOTO:
		p.table, p.action = 0, "goto"
	case action != unix.FR_ACT_TO_TBL:
		p.table = 0
	}
	return p, p.to.IsValid() && !unmet && message[7] != unix.FR_ACT_NOP, list.Err()
}

// policiesIn returns a family's rules, from the dump of them. A kernel with no policy routing refuses that, and looks in two tables.
func policiesIn(family uint8, dump func(each func(netlink.Message) error) error) (all []policy, _ error) {
	err := dump(func(m netlink.Message) error {
		p, forwards, err := parsePolicy(m.Data)
		if forwards {
			all = append(all, p)
		}
		return err
	})
	if errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EOPNOTSUPP) {
		everywhere := netip.PrefixFrom(unspecified(family), 0)
		return []policy{{to: everywhere, table: unix.RT_TABLE_LOCAL}, {to: everywhere, table: unix.RT_TABLE_MAIN}}, nil
	}
	return all, err
}

func (k kernel) policies(devices map[uint32]device) (all []policy, _ error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		some, err := policiesIn(family, k.rulesOf(family))
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	later, plain := map[int]uint32{}, map[string]bool{}
	for _, d := range devices {
		plain[d.name] = d.plain
	}
	for i, p := range slices.Backward(all) {
		all[i].rank = later[p.to.Addr().BitLen()]
		later[p.to.Addr().BitLen()]++
		if p.inPort != "" && !plain[p.inPort] { // A VRF stands for all of its ports, and a port may have further names.
			all[i].inPort, all[i].condition = "", "from "+p.inPort
		}
	}
	return append(all, labels), nil
}

func (k kernel) rulesOf(family uint8) func(each func(netlink.Message) error) error {
	header := [unix.SizeofRtMsg]byte{family}
	return func(each func(netlink.Message) error) error {
		return k.dumpBy(unix.NETLINK_ROUTE, unix.RTM_GETRULE, header[:], each)
	}
}

func (p policy) flow(prefix netip.Prefix, actions []*pb.Action) *pb.Flow {
	match := &pb.Match{Prefix: agent.PrefixBytes(prefix), InPort: p.inPort, Other: p.condition}
	return &pb.Flow{Priority: p.rank * rankStep, Match: match, Actions: actions}
}

// ownFlow is the flow of a rule that looks in no table.
func (p policy) ownFlow() *pb.Flow {
	if p.action == "" {
		return p.flow(p.to, nil)
	}
	return p.flow(p.to, []*pb.Action{text(p.action)})
}

// routeFlow returns nil if the rule leads no packet to the route.
func (p policy) routeFlow(t target, r route) *pb.Flow {
	if p.table != t.table || !r.works() || r.ways.Value()[:1] == ownOnLink || p.to != t.prefix && !p.to.Overlaps(t.prefix) {
		return nil
	}
	narrower := t.prefix
	if p.to.Bits() > narrower.Bits() {
		narrower = p.to
	}
	f := p.flow(narrower, r.actions())
	if f.Priority += uint32(max(t.prefix.Bits(), 0)); t.condition != (unique.Handle[string]{}) {
		f.Match.Other = strings.TrimPrefix(p.condition+","+t.condition.Value(), ",")
	}
	return f
}
