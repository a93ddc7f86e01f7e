package rule

import (
	"net/netip"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Guards are flows that keep tenants apart where no rule can. The controllers lay them in a table that has no limit, and
// a switch holds one whether or not it has the port that it names.
const (
	GuardCookie = Cookie | 13<<32
	GuardTable  = ProtectionTable
	// GuardPriority is that of bars and passes. Refusals are just below, and admissions above, by the length of their prefixes.
	GuardPriority = IngressPriority + 2

	// SentryCookie marks the flows of table 0 by which a bridge keeps a packet that has an [Admission] from the operator's flows.
	SentryCookie = Cookie | 20<<32
	// SentryPriority is below that of any first rule for a port, and above those for no port.
	SentryPriority = 60150
	// StopTenants is the text of their action. Any other packet goes on as if they were not there.
	StopTenants = "stop if it has an admission"

	// AnyVLAN is that of a bar for all of a port's packets, whatever their tag.
	AnyVLAN = 1<<16 - 1

	ofService, setZone = "service=", "zone:"
)

// Guard is a [Bar], an [Admission], a [Pass] or a [Refusal].
type Guard struct {
	GuardMatch
	// Zone is a pass's or an admission's, and For the service that an admission was laid for.
	Zone uint16
	For  uint32
}

// GuardMatch tells a switch's guards apart.
type GuardMatch struct {
	Prefix  netip.Prefix
	From    Attachment
	Service uint32
	Passes  bool
}

// Bar keeps a tenant's packets for a prefix from the first rules that name no port.
func Bar(from Attachment, prefix netip.Prefix) Guard {
	return Guard{GuardMatch: GuardMatch{Prefix: prefix, From: from}}
}

// Admission gives a service's packets their tenant's zone in its first switch's ingress filter, and keeps them from all flows below the first rules for ports.
func Admission(service uint32, from Attachment, prefix netip.Prefix, zone uint16) Guard {
	return Guard{GuardMatch{Prefix: prefix, From: from, Passes: true}, zone, service}
}

// IsBar tells a [Bar] from the others.
func (m GuardMatch) IsBar() bool { return m.From.Port != "" && !m.Passes }

// Pass lets a service's packets for a prefix into a waypoint's LocalTable, and gives them their tenant's zone for connections.
func Pass(service uint32, prefix netip.Prefix, zone uint16) Guard {
	return Guard{GuardMatch: GuardMatch{Prefix: prefix, Service: service, Passes: true}, Zone: zone}
}

// Refusal drops there the service's packets that have no pass. Those that meet neither go on, in the zone 0.
func Refusal(service uint32, ipv6 bool) Guard {
	return Guard{GuardMatch: GuardMatch{Prefix: Everywhere(ipv6), Service: service}}
}

// Everywhere returns the prefix of all of a family's addresses.
func Everywhere(ipv6 bool) netip.Prefix {
	if ipv6 {
		return netip.PrefixFrom(netip.IPv6Unspecified(), 0)
	}
	return netip.PrefixFrom(netip.IPv4Unspecified(), 0)
}

// Flow returns the guard as a flow entry.
func (g Guard) Flow() *pb.Flow {
	match := &pb.Match{Prefix: evidence.PrefixBytes(g.Prefix), InPort: g.From.Port, Other: VLANCondition(g.From.VLAN)}
	if g.From.Port == "" {
		match.Other = ofService + strconv.Itoa(int(g.Service))
	} else if g.From.VLAN == AnyVLAN {
		match.Other = ""
	}
	f := &pb.Flow{Table: GuardTable, Priority: GuardPriority, Cookie: GuardCookie, Match: match}
	if g.Passes {
		f.Actions = []*pb.Action{other(setZone + strconv.Itoa(int(g.Zone)))}
	} else if g.From.Port == "" {
		f.Priority--
	}
	if g.Passes && g.From.Port != "" {
		f.Priority += 2 + uint32(g.Prefix.Bits())
		f.Actions = append(f.Actions, other(ofService+strconv.Itoa(int(g.For))))
	}
	return f
}

// ParseGuard returns the guard that a flow entry is, if it is exactly one.
func ParseGuard(f *pb.Flow) (g Guard, _ bool) {
	if f.GetCookie() != GuardCookie {
		return g, false
	}
	g.Prefix, _ = evidence.ParsePrefix(f.GetMatch().GetPrefix())
	g.Passes = len(f.Actions) > 0
	serviceIn := func(text string) uint32 {
		service, _ := strconv.ParseUint(strings.TrimPrefix(text, ofService), 10, 64-serviceShift)
		return uint32(service)
	}
	if len(f.Actions) > 1 {
		g.For = serviceIn(f.Actions[1].GetOther())
	}
	if g.From.Port = f.GetMatch().GetInPort(); g.From.Port != "" {
		if g.From.VLAN, _ = VLANOf(f.Match.Other); f.Match.Other == "" && !g.Passes {
			g.From.VLAN = AnyVLAN
		}
	} else {
		g.Service = serviceIn(f.GetMatch().GetOther())
	}
	if g.Passes {
		zone, _ := strconv.ParseUint(strings.TrimPrefix(f.Actions[0].GetOther(), setZone), 10, 16)
		g.Zone = uint16(zone)
	}
	return g, g.Prefix.IsValid() && (g.From.VLAN <= MaxVLAN || g.From.VLAN == AnyVLAN) && proto.Equal(f, g.Flow())
}
