package plan

import (
	"encoding/hex"
	"net/netip"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// FromSpec returns the service that an application has stated, with no number or revision, if it is well-formed and in scope.
func (p *Plan) FromSpec(g *Grant, spec *pb.ServiceSpec) (Service, Refusal) {
	carried, bandwidth, legible := spec.Prefix, Rate(0), true
	if p.Rules() >= evidence.Rules4 {
		carried, bandwidth, legible = SplitBandwidth(spec.Prefix)
	}
	prefix, prefixErr := netip.ParsePrefix(carried)
	from, fromKnown := p.Named(spec.From.GetSwitch())
	to, toKnown := p.Named(spec.To.GetSwitch())
	in, inErr := parseAttachment(spec.From.GetPort(), spec.From.GetVlan())
	out, outErr := parseAttachment(spec.To.GetPort(), spec.To.GetVlan())
	rawMAC, hexErr := hex.DecodeString(strings.ReplaceAll(spec.ToMac, ":", ""))
	mac, macErr := parseMAC(rawMAC, out)
	s := Service{Owner: g.ID, Name: spec.Name, Prefix: prefix, From: from, To: to, In: in, Out: out, ToMAC: mac, Constraints: ConstraintsOf(spec.Constraints), Bandwidth: bandwidth}
	line := carried == netfile.Line && p.Rules() >= evidence.Rules4
	switch {
	case netfile.CheckName(s.Name) != nil:
		return s, BadName
	case prefixErr != nil && !line || prefix != prefix.Masked() || prefix.Addr().Is4In6():
		return s, BadPrefix
	case !legible:
		return s, BadBandwidth
	case !fromKnown || !toKnown:
		return s, UnknownSwitch
	case inErr != nil || outErr != nil:
		return s, BadAttachment
	case hexErr != nil || macErr != nil:
		return s, BadMAC
	case line && !s.makeLine():
		return s, BadLine
	case p.checkConstraints(s) != nil:
		return s, BadConstraint
	case !p.Reaches(g, from, s.In) || !p.Reaches(g, to, s.Out):
		return s, EndOutOfScope
	case !g.Covers(prefix):
		return s, PrefixOutOfScope
	case g.Quota.Bandwidth != 0 && bandwidth == 0:
		return s, NoBandwidth
	}
	return s, 0
}

// WithBandwidth returns a ServiceSpec's Prefix. That states the bandwidth too, since the message can gain no field.
func WithBandwidth(carried string, bandwidth Rate) string {
	if bandwidth == 0 {
		return carried
	}
	return carried + " " + bandwidth.String()
}

// SplitBandwidth is the inverse of WithBandwidth. It is not ok if what follows a space is no rate.
func SplitBandwidth(stated string) (carried string, bandwidth Rate, ok bool) {
	carried, rate, has := strings.Cut(stated, " ")
	bandwidth, _ = netfile.ParseRate(rate) // A bad one is 0.
	return carried, bandwidth, !has || bandwidth != 0
}
