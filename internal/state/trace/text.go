package trace

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The Ethernet types, as a flow's further conditions name them.
const typeIPv4, typeARP, typeIPv6, typeMPLS = "0x0800", "0x0806", "0x86dd", "0x8847"

// These are the types of a frame with two VLAN tags, whatever is under them: a bridge reads only one.
const typeVLAN, typeOuterVLAN = "0x8100", "0x88a8"

const pushVLAN, popVLAN = "push_vlan", "pop_vlan"

// outputInPort is the text of the action that sends a packet back the way it came.
const outputInPort = "output:in_port"

// harmless has the names of the actions that send a packet nowhere, and change nothing that a trace follows.
var harmless = []string{
	"dec_nw_ttl", "set_nw_ttl", "dec_mpls_ttl", "set_mpls_ttl", "copy_ttl_in", "copy_ttl_out",
	"set_queue", "meter", "write_metadata", "clear_actions", rule.OnLink,
}

// unfollowedFields has the header fields of which the same holds when they are set. A flow that matches on
// one is followed both ways, whatever its value.
var unfollowedFields = []string{
	"vlan_vid", "vlan_pcp", "ip_dscp", "ip_ecn", "ipv4_src", "ipv6_src", "ipv6_flabel", "mpls_tc", "metadata", "tunnel_id",
	"tcp_src", "tcp_dst", "udp_src", "udp_dst", "sctp_src", "sctp_dst",
}

// isHarmless reports whether an action that is only text is known to leave a packet's way as it is.
func isHarmless(action string, labelled bool) bool {
	name, argument, _ := strings.Cut(action, ":")
	if name != "set_field" {
		return slices.Contains(harmless, name)
	}
	// The destination address holds part of a label.
	field, _, _ := strings.Cut(argument, "=")
	return slices.Contains(unfollowedFields, field) || field == "eth_dst" && !labelled
}

// setsAddress reports whether an action writes the whole destination address.
func setsAddress(action string) bool {
	return setsPartOfAddress(action) && !strings.Contains(action, "/")
}

func setsSource(action string) bool { return strings.HasPrefix(action, "set_field:eth_src=") }

func setsPartOfAddress(action string) bool { return strings.HasPrefix(action, "set_field:eth_dst=") }

// does reports whether there is an entry, and it has an action.
func (e *entry) does(action string) bool {
	return e != nil && slices.ContainsFunc(e.actions, func(a *pb.Action) bool { return a.GetOther() == action })
}

// ethType returns the Ethernet type that the entry's further conditions ask for, if any.
func (e *entry) ethType() string {
	for condition := range strings.SplitSeq(e.other, ",") {
		if named, ok := strings.CutPrefix(condition, "eth_type="); ok && len(named) == len(typeIPv4) && strings.HasPrefix(named, "0x") {
			return strings.ToLower(named)
		}
	}
	return ""
}

// takesType reports whether the entry's further conditions allow that Ethernet type. Bridges have
// flows for ARP and for link frames, which would otherwise fork every way at every switch.
func (e *entry) takesType(ethType string) bool {
	named := e.ethType()
	return named == "" || named == ethType
}
