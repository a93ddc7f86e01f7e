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
	prefix, prefixErr := netip.ParsePrefix(spec.Prefix)
	from, fromKnown := p.Named(spec.From.GetSwitch())
	to, toKnown := p.Named(spec.To.GetSwitch())
	in, inErr := parseAttachment(spec.From.GetPort(), spec.From.GetVlan())
	out, outErr := parseAttachment(spec.To.GetPort(), spec.To.GetVlan())
	rawMAC, hexErr := hex.DecodeString(strings.ReplaceAll(spec.ToMac, ":", ""))
	mac, macErr := parseMAC(rawMAC, out)
	s := Service{Owner: g.ID, Name: spec.Name, Prefix: prefix, From: from, To: to, In: in, Out: out, ToMAC: mac, Constraints: ConstraintsOf(spec.Constraints)}
	line := spec.Prefix == netfile.Line && p.Rules() >= evidence.Rules4
	switch {
	case netfile.CheckName(s.Name) != nil:
		return s, BadName
	case prefixErr != nil && !line || prefix != prefix.Masked() || prefix.Addr().Is4In6():
		return s, BadPrefix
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
	}
	return s, 0
}
