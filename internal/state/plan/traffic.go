package plan

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Service carries the traffic for a prefix from one switch to another or, as an Ethernet line, all frames between two circuits.
type Service struct {
	// ID stands for a name and two ends, so a service that moves takes another. Rules bear it, and so none that
	// was laid for other ends can pass for one of this service. It is 0 only in a service that is Displaced.
	ID uint32
	// Owner is 0 for the operators, whose services are those of the plan. Each owner has its own names.
	Owner    ident.Application
	Name     string
	Prefix   netip.Prefix
	From, To ident.Switch
	// In is where From takes the packets, and Out where To hands them over.
	In, Out Attachment
	// ToMAC is the Ethernet address to which frames leave by Out. Zero stands for none.
	ToMAC [6]byte
	// Line says that it is an Ethernet line, which has no Prefix. Back is set only in the second of a line's Directions.
	Line, Back  bool
	Constraints Constraints
	// Bandwidth, unless 0, is reserved along its path, and is all that its first switch lets in.
	Bandwidth Rate
	// Revision is the number of the owner's write that last changed the service. The operators' have none.
	Revision uint64
}

const (
	// MaxVLAN is the highest VLAN id.
	MaxVLAN = 4094
	// WholePort is the VLAN of a line's end that has every frame of its port. It is stated and stored as 0.
	WholePort = uint16(segment.WholePort)
)

// Attachment is a port of a switch, and a VLAN on it or 0 for its untagged frames. The zero Attachment is the whole switch.
type Attachment struct {
	Port string
	VLAN uint16
}

func parseAttachment(port string, vlan uint32) (Attachment, error) {
	switch {
	case vlan > MaxVLAN:
		return Attachment{}, fmt.Errorf("a VLAN is from 1 to %d, not %d", MaxVLAN, vlan)
	case port != "":
		return Attachment{port, uint16(vlan)}, evidence.CheckPort(port)
	case vlan != 0:
		return Attachment{}, fmt.Errorf("VLAN %d needs a port", vlan)
	}
	return Attachment{}, nil
}

// StatedVLAN returns the VLAN as the service's owner states it.
func (a Attachment) StatedVLAN() uint32 { return uint32(a.VLAN % WholePort) }

// Displaced reports whether the operators have taken the traffic of an application's service. It then
// has no rules, until its owner puts it again.
func (s Service) Displaced() bool { return s.ID == 0 }

// SameEnds reports whether two services of one name may have one number.
func (s Service) SameEnds(other Service) bool {
	return s.From == other.From && s.To == other.To && s.In == other.In && s.Out == other.Out && s.ToMAC == other.ToMAC && s.Line == other.Line
}

// isRemoval reports whether an edit names the service only to remove it.
func (s Service) isRemoval() bool { return !s.Prefix.IsValid() && !s.Line }

func compareServices(a, b Service) int { return cmp.Compare(a.Name, b.Name) }

// Service returns the service with that name.
func (p *Plan) Service(name string) (Service, bool) {
	if i, ok := slices.BinarySearchFunc(p.services, Service{Name: name}, compareServices); ok {
		return p.services[i], true
	}
	return Service{}, false
}

func (p *Plan) editPolicies(edit *pb.PlanEdit) error {
	if len(edit.Policies)+len(edit.Switches) == 0 {
		return nil
	}
	var edits []Policy
	for _, wire := range edit.Policies {
		policy := parsePolicy(wire)
		if _, known := slices.BinarySearchFunc(p.policies, policy, comparePolicies); policy.Via == "" && !known {
			return fmt.Errorf("there is no policy from %.80q to %.80q", policy.FromRegion, policy.ToRegion)
		}
		edits = append(edits, policy)
	}
	p.policies = upsert(p.policies, edits, comparePolicies, func(x Policy) bool { return x.Via == "" })
	regions := map[string]bool{}
	for _, s := range p.switches.list {
		regions[s.Region] = true
	}
	for _, policy := range p.policies {
		// A misspelt or renamed region would let traffic past its firewall without a word.
		for _, region := range []string{policy.FromRegion, policy.ToRegion} {
			if !regions[region] {
				return fmt.Errorf("a policy names the region %.80q, which has no switch", region)
			}
		}
		if err := netfile.CheckVia(policy.Via); err != nil {
			return about("policy", err)
		}
	}
	return nil
}

func parsePolicy(wire *pb.PlanPolicy) Policy {
	return Policy{FromRegion: wire.FromRegion, ToRegion: wire.ToRegion, Via: Role(wire.ViaRole)}
}

func policyRecord(p Policy) []byte { return encode(WirePolicy(p)) }

func (p *Plan) editServices(edit *pb.PlanEdit) error {
	if len(edit.Services) == 0 {
		return nil
	}
	edits := make([]Service, 0, len(edit.Services))
	for _, wire := range edit.Services {
		s, err := p.parseService(wire)
		if err != nil {
			return err
		}
		if s.Line && p.Rules() < evidence.Rules4 && edit.Rules < uint32(evidence.Rules4) {
			return fmt.Errorf("service %s: %w", s.Name, errLineTooSoon)
		}
		if err := p.checkRate(edit, wire.Bandwidth); err != nil {
			return fmt.Errorf("service %s: %w", s.Name, err)
		}
		old, known := p.Service(s.Name)
		switch {
		case known && (!edit.Renumber || s.isRemoval() || s.SameEnds(old)):
			s.ID = old.ID
		case !s.isRemoval():
			p.head.lastService++
			s.ID = p.head.lastService
		default:
			return fmt.Errorf("there is no service %s", s.Name)
		}
		edits = append(edits, s)
	}
	p.services = upsert(p.services, edits, compareServices, Service.isRemoval)
	p.claims = new(claimIndex)
	for _, s := range edits {
		if err := cmp.Or(p.checkConstraints(s), p.checkPair(s)); err != nil && !s.isRemoval() {
			return fmt.Errorf("service %s: %w", s.Name, err)
		}
	}
	type traffic struct {
		from   ident.Switch
		in     Attachment
		prefix netip.Prefix
	}
	claimed := make(map[traffic]string, len(p.services))
	for _, s := range p.services {
		t := traffic{s.From, s.In, s.Prefix}
		if other, ok := claimed[t]; ok && !s.Line {
			return fmt.Errorf("the services %s and %s both take %s at %s", other, s.Name, s.Prefix, p.Switch(s.From).Name)
		}
		claimed[t] = s.Name
	}
	return p.checkLines()
}

func (p *Plan) parseService(wire *pb.PlanService) (Service, error) {
	s, err := parseService(wire)
	if p.Switch(s.From) == nil || p.Switch(s.To) == nil {
		err = errors.New("it names a switch that the plan lacks")
	}
	if s.Owner != 0 || s.Revision != 0 {
		err = errors.New("only an application's has an owner or a revision")
	}
	if err = cmp.Or(err, netfile.CheckName(s.Name)); err != nil {
		return Service{}, fmt.Errorf("service %.80q: %w", s.Name, err)
	}
	return s, nil
}

// ParseService returns a row of a network folder as a service with no number and no owner.
func (number Numbering) ParseService(row netfile.Service) (Service, error) {
	wire, err := number.Service(row)
	s, parseErr := parseService(wire)
	return s, cmp.Or(err, parseErr)
}

func parseService(wire *pb.PlanService) (Service, error) {
	prefix, err := evidence.ParsePrefix(wire.Prefix)
	in, inErr := parseAttachment(wire.FromPort, wire.FromVlan)
	out, outErr := parseAttachment(wire.ToPort, wire.ToVlan)
	mac, macErr := parseMAC(wire.ToMac, out)
	s := Service{
		ID: wire.Id, Owner: ident.Application(wire.Owner), Name: wire.Name, Prefix: prefix, From: ident.Switch(wire.From), To: ident.Switch(wire.To),
		In: in, Out: out, ToMAC: mac, Constraints: ConstraintsOf(wire.Constraints), Revision: wire.Revision, Bandwidth: Rate(wire.Bandwidth),
	}
	if err = cmp.Or(err, inErr, outErr, macErr); wire.Line && !s.makeLine() {
		err = cmp.Or(err, error(BadLine))
	}
	return s, err
}

func parseMAC(raw []byte, out Attachment) (mac [6]byte, _ error) {
	switch copy(mac[:], raw); {
	case len(raw) == 0:
	case len(raw) != len(mac) || mac[0]&1 != 0 || mac == [6]byte{}:
		return mac, errors.New("its to_mac must be the Ethernet address of one host")
	case out.Port == "":
		return mac, errors.New("its to_mac needs a last port")
	}
	return mac, nil
}

func (s Service) toMAC() []byte {
	if s.ToMAC == [6]byte{} {
		return nil
	}
	return slices.Clone(s.ToMAC[:])
}

// DecodeService decodes a service's Record.
func DecodeService(value []byte) (Service, error) {
	var wire pb.PlanService
	if err := wire.UnmarshalVT(value); err != nil {
		return Service{}, about("malformed service", err)
	}
	return parseService(&wire)
}

// Record returns the service as the view keeps it.
func (s Service) Record() []byte {
	return encode(&pb.PlanService{
		Id: s.ID, Owner: uint32(s.Owner), Name: s.Name, Prefix: evidence.PrefixBytes(s.Prefix), Revision: s.Revision, Constraints: s.Constraints.Wire(),
		From: uint32(s.From), FromPort: s.In.Port, FromVlan: s.In.StatedVLAN(), To: uint32(s.To), ToPort: s.Out.Port, ToVlan: s.Out.StatedVLAN(), ToMac: s.toMAC(), Line: s.Line,
		Bandwidth: uint64(s.Bandwidth),
	})
}

// Spec returns a service as its owner would state it.
func (p *Plan) Spec(s Service) *pb.ServiceSpec {
	end := func(sw ident.Switch, at Attachment) *pb.ServiceEnd {
		return &pb.ServiceEnd{Switch: p.Switch(sw).Name, Port: at.Port, Vlan: at.StatedVLAN()}
	}
	mac := strings.ReplaceAll(fmt.Sprintf("% x", s.toMAC()), " ", ":")
	return &pb.ServiceSpec{Name: s.Name, Prefix: WithBandwidth(netfile.Service{Prefix: s.Prefix, Line: s.Line}.Carries(), s.Bandwidth), From: end(s.From, s.In), To: end(s.To, s.Out), ToMac: mac, Constraints: s.Constraints.Wire()}
}
