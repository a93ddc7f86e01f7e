package plan

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Numbering gives the number of the switch with a name.
type Numbering func(name string) (ident.Switch, bool)

// Pair returns the numbers of two switches, or an error that names the unknown one.
func (number Numbering) Pair(a, b string) (ids [2]uint32, err error) {
	for i, name := range [2]string{a, b} {
		id, ok := number(name)
		if !ok {
			return ids, fmt.Errorf("there is no switch %.80q", name)
		}
		ids[i] = uint32(id)
	}
	return ids, nil
}

// Link returns a row of a network folder as an edit lists it.
func (number Numbering) Link(l netfile.Link) (*pb.PlanLink, error) {
	ids, err := number.Pair(l.A, l.B)
	return &pb.PlanLink{A: ids[0], APort: l.APort, B: ids[1], BPort: l.BPort, Floor: l.Cost, Ducts: string(l.Ducts), Capacity: uint64(l.Capacity)}, err
}

// Service returns a row of a network folder as an edit lists it.
func (number Numbering) Service(s netfile.Service) (*pb.PlanService, error) {
	ids, err := number.Pair(s.From, s.To)
	mac, macErr := hex.DecodeString(strings.ReplaceAll(s.ToMAC, ":", ""))
	return &pb.PlanService{
		Name: s.Name, Prefix: evidence.PrefixBytes(s.Prefix), Line: s.Line, ToMac: mac, Constraints: wireConstraints(s.Constraints), Bandwidth: uint64(s.Bandwidth),
		From: ids[0], FromPort: s.FromPort, FromVlan: s.FromVLAN, To: ids[1], ToPort: s.ToPort, ToVlan: s.ToVLAN,
	}, cmp.Or(err, macErr)
}

// WireSpec returns a row of a network folder as an application puts it.
func WireSpec(s netfile.Service) *pb.ServiceSpec {
	return &pb.ServiceSpec{
		Name: s.Name, Prefix: WithBandwidth(s.Carries(), s.Bandwidth), ToMac: s.ToMAC, Constraints: wireConstraints(s.Constraints),
		From: &pb.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVLAN}, To: &pb.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVLAN},
	}
}

func wireConstraints(c netfile.Constraints) *pb.ServiceConstraints {
	if c == (netfile.Constraints{}) {
		return nil
	}
	return &pb.ServiceConstraints{
		AvoidSwitches: c.AvoidSwitches.Items(), AvoidLinks: c.AvoidLinks.Items(), AvoidDucts: c.AvoidDucts.Items(), MaxCost: c.MaxCost, DiverseFrom: c.DiverseFrom,
	}
}

// SpecRow is the inverse of WireSpec.
func SpecRow(s *pb.ServiceSpec) netfile.Service {
	carried, bandwidth, _ := SplitBandwidth(s.GetPrefix())
	prefix, _ := netfile.ParsePrefix(carried) // A bad one stays invalid.
	from, to, c := s.GetFrom(), s.GetTo(), s.GetConstraints()
	return netfile.Service{
		Name: s.GetName(), Prefix: prefix, Line: carried == netfile.Line, ToMAC: s.GetToMac(), Bandwidth: bandwidth,
		From: from.GetSwitch(), FromPort: from.GetPort(), FromVLAN: from.GetVlan(), To: to.GetSwitch(), ToPort: to.GetPort(), ToVLAN: to.GetVlan(),
		Constraints: netfile.Constraints{
			AvoidSwitches: netfile.ListOf(c.GetAvoidSwitches()), AvoidLinks: netfile.ListOf(c.GetAvoidLinks()), AvoidDucts: netfile.ListOf(c.GetAvoidDucts()),
			MaxCost: c.GetMaxCost(), DiverseFrom: c.GetDiverseFrom(),
		},
	}
}

// WireSwitch returns a row of a network folder as an edit lists it, with no key.
func WireSwitch(s netfile.Switch) *pb.PlanSwitchEdit {
	return &pb.PlanSwitchEdit{Name: s.Name, Region: s.Region, Role: string(s.Role), Position: wirePosition(s.Position)}
}

// WirePolicy returns a policy as an edit lists it.
func WirePolicy(p Policy) *pb.PlanPolicy {
	return &pb.PlanPolicy{FromRegion: p.FromRegion, ToRegion: p.ToRegion, ViaRole: string(p.Via)}
}

// Row returns the switch as a network folder lists it.
func (s *Switch) Row() netfile.Switch {
	return netfile.Switch{Name: s.Name, Region: s.Region, Role: s.Role, Position: s.Position}
}

// LinkRow returns a link as a network folder lists it.
func (p *Plan) LinkRow(l Link) netfile.Link {
	return netfile.Link{A: p.Switch(l.A).Name, APort: l.APort, B: p.Switch(l.B).Name, BPort: l.BPort, Cost: l.Floor, Ducts: p.Ducts(l), Capacity: p.CapacityOf(l)}
}

// LinkText names a link by its two ends.
func (p *Plan) LinkText(l Link) string {
	return fmt.Sprintf("%s:%s - %s:%s", p.Switch(l.A).Name, l.APort, p.Switch(l.B).Name, l.BPort)
}

// ServiceRow returns a service as a network folder lists it.
func (p *Plan) ServiceRow(s Service) netfile.Service { return SpecRow(p.Spec(s)) }

// Network returns the plan as a network folder lists it. A revoked switch is left out, unless a
// link, a service or a policy needs it.
func (p *Plan) Network() *netfile.Network {
	n := &netfile.Network{Links: make([]netfile.Link, p.NumLinks()), Policies: slices.Clone(p.policies)}
	for id := range n.Links {
		n.Links[id] = p.LinkRow(p.Link(uint32(id)))
	}
	served, unmanned := map[ident.Switch]bool{}, map[string]bool{}
	for _, s := range p.services {
		n.Services = append(n.Services, p.ServiceRow(s))
		served[s.From], served[s.To] = true, true
	}
	for _, policy := range p.policies {
		unmanned[policy.FromRegion], unmanned[policy.ToRegion] = true, true
	}
	for _, s := range p.switches.list {
		if !s.Revoked {
			delete(unmanned, s.Region)
		}
	}
	for i, s := range p.switches.list {
		if id := ident.Switch(i); !s.Revoked || len(p.LinksOf(id)) > 0 || served[id] || unmanned[s.Region] {
			n.Switches = append(n.Switches, s.Row())
		}
	}
	return n
}
