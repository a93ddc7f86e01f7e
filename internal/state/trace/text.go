package trace

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The Ethernet types, as a flow's further conditions name them.
const typeIPv4, typeARP, typeIPv6, typeMPLS, typeLinkFrame = "0x0800", "0x0806", "0x86dd", "0x8847", "0x88b5"

// These are the types of a frame with two VLAN tags, whatever is under them: a bridge reads only one.
const typeVLAN, typeOuterVLAN = "0x8100", "0x88a8"

const pushVLAN, popVLAN = "push_vlan", "pop_vlan"

// outputInPort is the text of the action that sends a packet back the way it came.
const outputInPort = "output:in_port"

// harmless has the names of the actions that send a packet nowhere, and change nothing that a trace follows.
var harmless = []string{
	"dec_nw_ttl", "set_nw_ttl", "dec_mpls_ttl", "set_mpls_ttl", "copy_ttl_in", "copy_ttl_out",
	"set_queue", "meter", "write_metadata", "clear_actions", foreign.OnLink,
}

// unfollowedFields has the header fields of which the same holds when they are set. A flow that matches on
// one is followed both ways, whatever its value.
var unfollowedFields = []string{
	"vlan_pcp", "ip_dscp", "ip_ecn", "ipv4_src", "ipv6_src", "ipv6_flabel", "mpls_tc", "metadata", "tunnel_id",
	"tcp_src", "tcp_dst", "udp_src", "udp_dst", "sctp_src", "sctp_dst",
}

// cairnsMark is the second hex digit of the destination MAC address of Cairn's frames.
const cairnsMark = '7'

// undergo carries out an action that is only text and sends the packet nowhere. It reports whether it knows the action for one.
func (c *carriage) undergo(action string, p *Packet) bool {
	name, argument, _ := strings.Cut(action, ":")
	switch field, value, _ := strings.Cut(argument, "="); {
	case name == popVLAN:
		// A frame with two tags is a kind of its own.
		c.unknown, c.tag = c.unknown || p.hasTwoTags(), Tag{Known: c.tag.Known && !c.tagged && c.innerTags == 0}
		c.tagged, c.innerTags = false, max(c.innerTags, 1)-1
	case name == pushVLAN:
		if c.tag.VLAN != 0 {
			c.innerTags++
		}
		c.tagged, c.tag = true, Tag{}
	case name != "set_field":
		return slices.Contains(harmless, name)
	case field == "vlan_vid":
		c.tag.VLAN, c.tag.Known = vlanOf(argument)
	case field == "eth_src":
		c.spent = false
	case field == "eth_dst":
		if c.readdressed = true; !strings.Contains(value, "/") {
			c.gateways, c.broadcast, c.marked = nil, false, len(value) > 1 && value[1] == cairnsMark
		}
	default:
		return slices.Contains(unfollowedFields, field)
	}
	return true
}

// vlanOf returns the one VLAN that a field's text names, which is 0 for no tag.
func vlanOf(field string) (vlan uint16, ok bool) {
	const tagPresent = 0x1000
	digits, ok := strings.CutPrefix(field, "vlan_vid=0x")
	if !ok {
		return 0, false
	}
	n, err := strconv.ParseUint(digits, 16, 13)
	return uint16(n &^ tagPresent), err == nil && (n == 0 || n > tagPresent)
}

// does reports whether the flow has an action.
func (e *entry) does(action string) bool {
	return slices.ContainsFunc(e.actions, func(a *pb.Action) bool { return a.GetOther() == action })
}

// ethType returns the Ethernet type that the flow's further conditions ask for, if any.
func (e *entry) ethType() string {
	for condition := range strings.SplitSeq(e.other, ",") {
		if named, ok := strings.CutPrefix(condition, "eth_type="); ok && len(named) == len(typeIPv4) && strings.HasPrefix(named, "0x") {
			return strings.ToLower(named)
		}
	}
	return ""
}

// mayMeet reports whether a packet of an Ethernet type may meet a flow's further conditions.
func (s *Step) mayMeet(e *entry, ethType string) bool {
	if e.other == "" {
		return true
	}
	for condition := range strings.SplitSeq(e.other, ",") {
		if met, known := s.meets(condition); known && !met {
			return false
		}
	}
	named := e.ethType()
	return named == "" || named == ethType
}

// meetsAll reports whether a packet that may meet them is known to.
func (s *Step) meetsAll(e *entry) bool {
	if e.other == "" {
		return true
	}
	for condition := range strings.SplitSeq(e.other, ",") {
		if _, known := s.meets(condition); !known && condition != "eth_type="+e.ethType() {
			return false
		}
	}
	return true
}

func (s *Step) meets(condition string) (met, known bool) {
	if state, asks := strings.CutPrefix(condition, trackingState); asks {
		return s.hasState(state)
	}
	vlan, known := vlanOf(condition)
	return vlan == s.tag.VLAN, known && s.tag.Known
}

// hasState judges a condition on what a ct has found. Of a packet that has been tracked, only that is known.
func (s *Step) hasState(condition string) (met, known bool) {
	const trackedBit = 0x20
	value, mask := uint32(0), uint32(math.MaxUint32)
	if n, _ := fmt.Sscanf(condition, "0x%x/0x%x", &value, &mask); n == 0 {
		return false, false
	}
	if !s.tracked {
		return value == 0, true
	}
	met = value&trackedBit == mask&trackedBit
	return met, !met || mask == trackedBit
}
