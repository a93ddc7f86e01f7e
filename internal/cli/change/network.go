package change

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// SetNetwork makes n the plan's switches, wiring, policies and services. A switch that n lacks is
// revoked, and a new one needs a key from Add. Links from a switch to itself are left out.
// The draft keeps n, and may modify it.
func (d *Draft) SetNetwork(n *netfile.Network) { d.network = n }

// CheckNames is [CheckNames] for the finished change.
func (d *Draft) CheckNames(p *Proposal) error {
	next := p.Next.Network()
	if d.network != nil {
		next.Exempt = d.network.Exempt
	}
	return CheckNames(d.base.Network(), next)
}

func (d *Draft) target() *netfile.Network {
	if d.network == nil {
		d.network = d.base.Network()
	}
	return d.network
}

// put replaces the row that same finds, or else adds one.
func put[T any](rows *[]T, row T, same func(T) bool) {
	if i := slices.IndexFunc(*rows, same); i >= 0 {
		(*rows)[i] = row
	} else {
		*rows = append(*rows, row)
	}
}

// drop removes the rows that match, and reports whether there were any.
func drop[T any](rows *[]T, match func(T) bool) bool {
	before := len(*rows)
	*rows = slices.DeleteFunc(*rows, match)
	return len(*rows) < before
}

// SetSwitch enrols a switch, whose key must come from Add, or gives one another region or role.
func (d *Draft) SetSwitch(s netfile.Switch) {
	if id, known := d.base.Named(s.Name); known && s.Position == nil {
		s.Position = d.base.Switch(id).Position
	}
	d.namedSwitches[s.Name] = true
	put(&d.target().Switches, s, func(x netfile.Switch) bool { return x.Name == s.Name })
}

// Revoke refuses a switch's reports and takes its links out of use, until it is given a new key.
func (d *Draft) Revoke(name string) {
	if _, known := d.base.Named(name); !known {
		d.failf("there is no switch %.80q", name)
	}
	d.revoked[name] = true
}

// Wire adds a link between two free ports, or changes a link's floor. It keeps its ducts and its capacity unless l has them.
func (d *Draft) Wire(l netfile.Link) {
	if l.A == l.B {
		d.failf("a link cannot join %.80q to itself", l.A)
	}
	ends := l.Ends()
	same := func(x netfile.Link) bool { return x.Ends() == ends || x.Ends() == [2]netfile.Port{ends[1], ends[0]} }
	was := Planned(d.base, l)
	if i := slices.IndexFunc(d.target().Links, same); i >= 0 {
		was = d.network.Links[i]
	}
	l.Ducts, l.Capacity = cmp.Or(l.Ducts, was.Ducts), cmp.Or(l.Capacity, was.Capacity)
	put(&d.network.Links, l, same)
}

// SetCapacity changes that of the link at a port.
func (d *Draft) SetCapacity(at netfile.Port, capacity netfile.Rate) {
	if i := slices.IndexFunc(d.target().Links, func(l netfile.Link) bool { return l.Ends()[0] == at || l.Ends()[1] == at }); i >= 0 {
		d.network.Links[i].Capacity = capacity
	} else {
		d.failf("the plan has no link at port %.80q of %.80q", at.Name, at.Switch)
	}
}

// Planned returns the plan's link between the same two ports as l, or else the zero Link.
func Planned(p *plan.Plan, l netfile.Link) netfile.Link {
	if a, known := p.Named(l.A); known {
		if id, wired := p.LinkAt(a, l.APort); wired {
			if far := p.Link(id).From(a); p.Switch(far.Peer).Name == l.B && far.PeerPort == l.BPort {
				return p.LinkRow(p.Link(id))
			}
		}
	}
	return netfile.Link{}
}

// Unwire removes the link at a port.
func (d *Draft) Unwire(port netfile.Port) {
	if !drop(&d.target().Links, func(x netfile.Link) bool { return x.Ends()[0] == port || x.Ends()[1] == port }) {
		d.failf("the plan has no link at port %.80q of %.80q", port.Name, port.Switch)
	}
}

// SetPolicy adds or replaces the policy from one region to another.
func (d *Draft) SetPolicy(p netfile.Policy) {
	if p.Via == "" {
		d.failf("the policy from %.80q to %.80q names no role", p.FromRegion, p.ToRegion)
	}
	same := func(x netfile.Policy) bool { return regions(x) == regions(p) }
	if p.Via == netfile.NoRole {
		if d.target().Excuse(p); slices.ContainsFunc(d.network.Policies, same) {
			d.failf("there is a policy from %.80q to %.80q; to remove it, use --remove-policy", p.FromRegion, p.ToRegion)
		}
		return
	}
	d.namedPolicies[regions(p)] = true
	put(&d.target().Policies, p, same)
}

// RemovePolicy removes the policy from one region to another.
func (d *Draft) RemovePolicy(from, to string) {
	d.namedPolicies[[2]string{from, to}] = true
	same := func(x netfile.Policy) bool { return regions(x) == [2]string{from, to} }
	if !drop(&d.target().Policies, same) && !slices.ContainsFunc(d.base.Policies(), same) {
		d.failf("there is no policy from %.80q to %.80q", from, to)
	}
}

// SetService adds or replaces a service.
func (d *Draft) SetService(s netfile.Service) {
	if !s.Prefix.IsValid() && !s.Line {
		d.failf("the service %.80q has no prefix", s.Name)
	}
	put(&d.target().Services, s, func(x netfile.Service) bool { return x.Name == s.Name })
}

// RemoveService removes a service.
func (d *Draft) RemoveService(name string) {
	if !drop(&d.target().Services, func(x netfile.Service) bool { return x.Name == name }) {
		d.failf("there is no service %.80q", name)
	}
}

func regions(p netfile.Policy) [2]string { return [2]string{p.FromRegion, p.ToRegion} }

// compareNetwork adds to edit what turns the base's network into the draft's.
func (d *Draft) compareNetwork(edit *pb.PlanEdit) error {
	if d.network == nil && len(d.switchKeys)+len(d.revoked) == 0 {
		return nil
	}
	number, err := d.compareSwitches(edit)
	if err != nil {
		return err
	}
	if err := d.compareLinks(edit, number); err != nil {
		return err
	}
	added, removed := difference(d.base.Policies(), d.network.Policies, regions)
	for _, p := range removed {
		edit.Policies = append(edit.Policies, &pb.PlanPolicy{FromRegion: p.FromRegion, ToRegion: p.ToRegion})
	}
	for _, p := range added {
		edit.Policies = append(edit.Policies, plan.WirePolicy(p))
	}
	return d.compareServices(edit, number)
}

func (d *Draft) compareSwitches(edit *pb.PlanEdit) (plan.Numbering, error) {
	if err := d.checkMarks(); err != nil {
		return nil, err
	}
	listed, enrolled := d.target().Index(), map[string]ident.Switch{}
	exported := sync.OnceValue(func() map[string]int { return d.base.Network().Index() })
	for i := range ident.Switch(d.base.NumSwitches()) {
		s := d.base.Switch(i)
		row := s.Row()
		at, kept := listed[s.Name]
		if kept {
			row = d.network.Switches[at]
		}
		e := plan.WireSwitch(row)
		key, given := d.switchKeys[s.Name]
		if given && key != s.Key(s.Generation).Public() {
			e.Key = key.Bytes()
		}
		if s.Revoked && e.Key == nil && !d.revoked[s.Name] {
			// A folder of all the cards may well hold that of a switch which has gone for good.
			if _, needed := exported()[s.Name]; kept && (given || !needed) || given && len(d.switchKeys) == 1 {
				return nil, fmt.Errorf("%s is revoked, and only a new key ends that; make one on the switch and add its card, or leave the switch and its old card out", s.Name)
			}
		}
		e.Revoke = (d.revoked[s.Name] || !kept && !s.Revoked) && (!s.Revoked || e.Key != nil)
		if e.Key != nil || e.Revoke || !reflect.DeepEqual(row, s.Row()) {
			edit.Switches = append(edit.Switches, e)
		}
	}
	for _, row := range d.network.Switches {
		if _, known := d.base.Named(row.Name); known {
			continue
		}
		key, given := d.switchKeys[row.Name]
		if !given {
			return nil, fmt.Errorf("the new switch %.80q has no public key; make one on the switch, and add its card", row.Name)
		}
		e := plan.WireSwitch(row)
		e.Key, enrolled[row.Name] = key.Bytes(), ident.Switch(d.base.NumSwitches()+len(enrolled))
		edit.Switches = append(edit.Switches, e)
	}
	number := func(name string) (ident.Switch, bool) {
		if id, ok := enrolled[name]; ok {
			return id, true
		}
		return d.base.Named(name)
	}
	for _, name := range slices.Sorted(maps.Keys(d.switchKeys)) {
		if _, ok := number(name); !ok {
			return nil, fmt.Errorf("there is a key for %.80q, but no such switch; give its region and role too", name)
		}
	}
	return number, nil
}

func (d *Draft) compareLinks(edit *pb.PlanEdit, number plan.Numbering) error {
	kept := make([]bool, d.base.NumLinks())
	for _, row := range d.network.Links {
		wire, err := number.Link(row)
		if err != nil {
			return err
		}
		if row.A == row.B {
			continue
		}
		l := plan.Wire{Port: row.APort, Peer: ident.Switch(wire.B), PeerPort: row.BPort, Floor: row.Cost}.Link(ident.Switch(wire.A))
		if id, ok := d.base.LinkAt(l.A, l.APort); ok && d.base.Link(id) == l && d.base.Ducts(l) == row.Ducts && d.base.Capacity(id) == row.Capacity {
			kept[id] = true
		} else {
			edit.Wire = append(edit.Wire, wire)
		}
	}
	for id := range kept {
		if l := d.base.Link(uint32(id)); !kept[id] {
			edit.Unwire = append(edit.Unwire, &pb.PlanPort{Switch: uint32(l.A), Port: l.APort})
		}
	}
	return nil
}

func (d *Draft) compareServices(edit *pb.PlanEdit, number plan.Numbering) error {
	added, removed := difference(serviceRows(d.base), d.network.Services, func(s netfile.Service) string { return s.Name })
	for _, s := range removed {
		edit.Services = append(edit.Services, &pb.PlanService{Name: s.Name})
	}
	for _, s := range added {
		wire, err := number.Service(s)
		if err != nil {
			return err
		}
		edit.Services = append(edit.Services, wire)
	}
	return nil
}

func serviceRows(p *plan.Plan) (rows []netfile.Service) {
	for _, s := range p.Services() {
		rows = append(rows, p.ServiceRow(s))
	}
	return rows
}

// difference returns the rows of next that are new or altered, and those of old whose key is gone.
func difference[T, K comparable](old, next []T, key func(T) K) (set, removed []T) {
	before := make(map[K]T, len(old))
	for _, row := range old {
		before[key(row)] = row
	}
	for _, row := range next {
		if was, ok := before[key(row)]; !ok || was != row {
			set = append(set, row)
		}
		delete(before, key(row))
	}
	for _, row := range old {
		if _, gone := before[key(row)]; gone {
			removed = append(removed, row)
		}
	}
	return set, removed
}
