package rule

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A bypass is a tunnel from one end of a link to the other. Its packets bear a second MPLS header, over the service's
// label. That header's label names a ring, which is the bypass closed by its link, and its TTL counts the links to go.
// So all the links of one ring share its rules.
//
//	near end    Protection  if the port is not live  ->  push_label, set_mpls_ttl, output
//	on the way  Transit     the ring's label         ->  dec_mpls_ttl, output
//	far end     BypassEnd   any ring's label, TTL 1  ->  pop_label, and table 0 again
//
// Only a service's rule can lead to a Protection, none of the three touches the service's label, and every Transit lowers
// the TTL. So whatever rules a packet meets, within Hops links it is dropped, or is as it was before it took the bypass.
const (
	// BypassCookie is the upper half of the cookie of protections and transit rules, which the controllers lay.
	BypassCookie = Cookie | 10<<32
	// FailoverCookie marks [BypassEnd] and [BypassStray], which a driver keeps by itself.
	FailoverCookie = Cookie | 11<<32
	// ProtectionTable has the protections. No packet is sent there.
	ProtectionTable = 252
	// BypassPriority is that of protections and transit rules. It is above all services' rules.
	BypassPriority = 60300
	// MaxHops is the most links that a bypass can have.
	MaxHops = 255
)

// The view has these actions and conditions as text.
const (
	// SetHops is followed by a number.
	SetHops  = "set_mpls_ttl:"
	CountHop = "dec_mpls_ttl"
	// LookAgain looks a packet up in table 0, as one that a gate has admitted.
	LookAgain = "look_again"
	// InBypass takes the packets with a ring's label over a service's, and AtBypassEnd those of them whose TTL is 1.
	InBypass    = "in a bypass"
	AtBypassEnd = "at the end of a bypass"
)

// Ring is the outer label of a packet in a bypass. It is the same at every hop.
type Ring uint32

// The labels below MinRing are reserved by MPLS.
const (
	MinRing Ring = 16
	MaxRing Ring = 1<<20 - 1
)

func ringOf(label uint64) (Ring, bool) {
	return Ring(label), uint64(MinRing) <= label && label <= uint64(MaxRing)
}

// Protection says where the packets go that services' rules send to Port, while that port is not live.
type Protection struct {
	Port string
	// Via is the port that they leave by instead. Its own protection is not used.
	Via  string
	Ring Ring
	// Hops counts the bypass's links, from 1.
	Hops uint8
}

// Flow returns the protection as a flow entry, whose in-port stands for the protected port.
func (p Protection) Flow() *pb.Flow {
	return &pb.Flow{
		Table: ProtectionTable, Priority: BypassPriority, Cookie: BypassCookie, Match: &pb.Match{InPort: p.Port},
		Actions: []*pb.Action{{Kind: &pb.Action_PushLabel{PushLabel: uint64(p.Ring)}}, other(SetHops + strconv.Itoa(int(p.Hops))), output(p.Via)},
	}
}

// Place returns the flow without its actions, as a removal names it.
func (p Protection) Place() *pb.Flow {
	f := p.Flow()
	f.Actions = nil
	return f
}

// ParseProtection returns the protection that a flow entry is, if it is exactly one. If only its
// actions are wrong, the result still has the Port.
func ParseProtection(f *pb.Flow) (Protection, bool) {
	m := f.GetMatch()
	if !isBypass(f, ProtectionTable) || m.GetInPort() == "" || m.Label != 0 {
		return Protection{}, false
	}
	if len(f.Actions) == 3 && f.Cookie == BypassCookie {
		ring, ok := ringOf(f.Actions[0].GetPushLabel())
		hops, counted := HopsOf(f.Actions[1])
		if via := f.Actions[2].GetOutput(); ok && counted && via != "" && via != m.InPort {
			return Protection{m.InPort, via, ring, hops}, true
		}
	}
	return Protection{Port: m.InPort}, false
}

// HopsOf returns the TTL that an action sets, if it sets one above 0.
func HopsOf(a *pb.Action) (uint8, bool) {
	text, sets := strings.CutPrefix(a.GetOther(), SetHops)
	if !sets {
		return 0, false
	}
	hops, err := strconv.ParseUint(text, 10, 8)
	return uint8(hops), err == nil && hops > 0
}

// Transit sends a ring's packets on by Port, and never by that port's protection. It takes only packets that
// have a service's label under the ring's.
type Transit struct {
	Ring Ring
	Port string
	// Head is the near end of the bypass that the rule was laid for. It is the lower half of the cookie.
	Head ident.Switch
}

// Flow returns the rule as a flow entry.
func (t Transit) Flow() *pb.Flow {
	return &pb.Flow{
		Priority: BypassPriority, Cookie: BypassCookie | uint64(t.Head), Match: &pb.Match{Label: uint64(t.Ring)},
		Actions: []*pb.Action{other(CountHop), output(t.Port)},
	}
}

// ParseTransit returns the transit rule that a flow entry is, if it is exactly one. If only its
// actions are wrong, the result still has the Ring.
func ParseTransit(f *pb.Flow) (Transit, bool) {
	ring, ok := ringOf(f.GetMatch().GetLabel())
	if !ok || !isBypass(f, 0) || f.Match.InPort != "" {
		return Transit{}, false
	}
	t := Transit{Ring: ring, Head: ident.Switch(f.Cookie)}
	if len(f.Actions) == 2 && f.Actions[0].GetOther() == CountHop {
		t.Port = f.Actions[1].GetOutput()
	}
	return t, t.Port != ""
}

func isBypass(f *pb.Flow, table uint32) bool {
	return f.GetCookie()&CookieMask == BypassCookie && f.Table == table && f.Priority == BypassPriority &&
		len(f.Match.GetPrefix()) == 0 && f.Match.GetOther() == ""
}

// BypassEnd returns the flow that takes a packet out of its bypass. By reporting it, a driver says that it fails
// over, and takes protections and transit rules. A switch without it is sent neither.
func BypassEnd() *pb.Flow {
	return &pb.Flow{
		Priority: BypassPriority + 1, Cookie: FailoverCookie, Match: &pb.Match{Other: AtBypassEnd},
		Actions: []*pb.Action{{Kind: &pb.Action_PopLabel{PopLabel: true}}, other(LookAgain)},
	}
}

// BypassStray returns the flow that drops a ring's packets where it has no rule. Without it, the ring's label could be
// read as a part of a service's.
func BypassStray() *pb.Flow {
	return &pb.Flow{Priority: BypassPriority - 1, Cookie: FailoverCookie, Match: &pb.Match{Other: InBypass}}
}

// FailsOver reports whether a flow is [BypassEnd].
func FailsOver(f *pb.Flow) bool {
	if f.GetCookie() != FailoverCookie {
		return false
	}
	encoded, _ := f.MarshalVT() // It never fails.
	return bytes.Equal(encoded, encodedBypassEnd)
}

var encodedBypassEnd, _ = BypassEnd().MarshalVT()

func other(text string) *pb.Action { return &pb.Action{Kind: &pb.Action_Other{Other: text}} }

func output(port string) *pb.Action { return &pb.Action{Kind: &pb.Action_Output{Output: port}} }
