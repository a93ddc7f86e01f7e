package check

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// refusal is why a write changed nothing, as an outcome's record numbers them. The model leaves out a full ring of numbers, which no drill reaches.
type refusal uint8

const (
	badOperation refusal = 1 + iota
	badName
	badPrefix
	unknownSwitch
	badAttachment
	badMAC
	badConstraint
	unpaired
	wrongRevision
	trafficTaken
	endOutOfScope
	prefixOutOfScope
	tooManyServices
	tooManyAtSwitch
	tooManyRemoved
	tooManyOverlaps
	_
	circuitTaken
	badLine
	lineOverlaps
	badBandwidth
	noBandwidth
	tooMuchBandwidth
)

func (r refusal) result() pb.WriteResult {
	switch {
	case r == 0:
		return pb.WriteResult_WRITE_RESULT_APPLIED
	case r <= unpaired || r == badLine || r == badBandwidth:
		return pb.WriteResult_WRITE_RESULT_INVALID
	case r == wrongRevision:
		return pb.WriteResult_WRITE_RESULT_CONDITION_FAILED
	case r == trafficTaken || r == circuitTaken || r == lineOverlaps:
		return pb.WriteResult_WRITE_RESULT_CONFLICT
	case r <= prefixOutOfScope:
		return pb.WriteResult_WRITE_RESULT_OUT_OF_SCOPE
	}
	return pb.WriteResult_WRITE_RESULT_OVER_QUOTA
}

// service is a record, with its prefix decoded, and the name by which a refusal calls it.
type service struct {
	*pb.PlanService
	prefix netip.Prefix
	title  string
	owner  *application
}

func (s *service) claim() []byte {
	return claimOf(inlet(s.From, s.FromPort, s.FromVlan), s.prefix)
}

// span is the claim without the port.
func (s *service) span() []byte { return claimOf(inlet(s.From, "", 0), s.prefix) }

func (s *service) spanKey() []byte {
	return slices.Concat(s.span(), fourBytes(s.Owner), []byte(s.Name))
}

// overlaps reports whether two services of one first switch have a packet in common.
func (s *service) overlaps(o *service) bool {
	return s.prefix.Overlaps(o.prefix) && (s.FromPort == "" || o.FromPort == "" || s.FromPort == o.FromPort && s.FromVlan == o.FromVlan)
}

// transact applies all of a write's operations, or none.
func (m *model) transact(a *application, operations []*pb.Operation) (r refusal, operation int, detail string) {
	defer func() { m.book.end(r == 0) }()
	named, removed := map[string][]string{}, map[string]estate{}
	for i, o := range operations {
		if s := a.services[o.Remove]; s != nil {
			if r, has := m.book.rights[s.Id]; has {
				removed[o.Remove] = estate{r, s.PlanService}
			}
		}
		if s := a.services[o.Put.GetName()+o.Remove]; s != nil && m.newRules() {
			named[s.Name] = append(named[s.Name], s.Constraints.GetDiverseFrom())
		}
		if r, detail := m.operate(a, o); r != 0 {
			return r, i, detail
		}
		if r, has := removed[o.Put.GetName()]; has {
			m.inheritRight(a.services[o.Put.Name].PlanService, r.right)
			delete(removed, o.Put.Name)
		}
	}
	for i, o := range operations {
		if s := a.services[o.Put.GetName()]; s != nil {
			m.rename(s.PlanService, removed)
		}
		if s := a.services[o.Put.GetName()]; s != nil && s.Revision == a.position && o.Put.Constraints.GetDiverseFrom() != "" {
			if partner := a.services[s.Constraints.GetDiverseFrom()]; partner == nil || partner == s || partner.Line != s.Line || partner.Constraints.GetDiverseFrom() != s.Name {
				return unpaired, i, ""
			}
		}
		name := o.Put.GetName() + o.Remove
		for _, former := range named[name] {
			if left, s := a.services[former], a.services[name]; left != nil && left.Constraints.GetDiverseFrom() == name && (s == nil || s == left || s.Line != left.Line || s.Constraints.GetDiverseFrom() != former) {
				return unpaired, i, former
			}
		}
	}
	return 0, 0, ""
}

func (m *model) operate(a *application, o *pb.Operation) (_ refusal, detail string) {
	name := o.Put.GetName() + o.Remove
	old, exists := a.services[name]
	if !exists {
		old = new(service)
	}
	switch {
	case (o.Put == nil) == (o.Remove == ""):
		return badOperation, ""
	case netfile.CheckName(name) != nil:
		return badName, ""
	case o.IfRevision != nil && *o.IfRevision != old.GetRevision():
		return wrongRevision, fmt.Sprint(old.GetRevision())
	case o.Put == nil:
		m.withdraw(old)
		m.setService(a, name, nil)
		m.keepRight(old.PlanService, nil)
		return 0, ""
	}
	s, r := m.plan.serviceOf(o.Put)
	s.Id, s.Owner, s.Revision, s.owner, s.title = old.GetId(), a.id, old.GetRevision(), a, a.Name+"/"+name
	switch {
	case r != 0:
		return r, ""
	case !m.mayEnd(a, s.From, s.FromPort, s.vlan(s.FromVlan)) || !m.mayEnd(a, s.To, s.ToPort, s.vlan(s.ToVlan)):
		return endOutOfScope, ""
	case !a.covers(s.prefix):
		return prefixOutOfScope, ""
	case a.Bandwidth != 0 && s.Bandwidth == 0:
		return noBandwidth, ""
	case s.Id != 0 && bytes.Equal(encoded(s), encoded(old)):
		return 0, ""
	case !exists && len(a.services) >= int(a.Services):
		return tooManyServices, ""
	}
	if s.Revision = a.position; s.Id == 0 || s.traffic() != old.traffic() {
		first := slices.DeleteFunc(s.circuits(), func(c circuit) bool { return !m.newRules() || a.guest[c] || !m.uses(a, c) })
		m.withdraw(old)
		m.setService(a, name, nil)
		r, detail = m.admit(s, first)
	}
	m.setService(a, name, s)
	m.keepRight(old.PlanService, s.PlanService)
	assign(&m.book, m.plan.startingAt(s.From), s.title, s, !s.Line)
	if r == 0 && a.Bandwidth != 0 && s.Bandwidth > old.GetBandwidth() && a.bandwidth() > a.Bandwidth {
		return tooMuchBandwidth, ""
	}
	return r, detail
}

// traffic is all that a service's number stands for.
func (s *service) traffic() string { return s.prefix.String() + " " + endsOf(s.PlanService) }

func endsOf(s *pb.PlanService) string {
	return fmt.Sprintf("%d %q %d %d %q %d %q %t", s.From, s.FromPort, s.FromVlan, s.To, s.ToPort, s.ToVlan, s.ToMac, s.Line)
}

// setService removes the one of that name if s is nil.
func (m *model) setService(a *application, name string, s *service) {
	for _, o := range []*service{a.services[name], s} {
		for _, at := range m.plan.portsOf(o) {
			assign(&m.book, at, o, true, o == s)
		}
	}
	assign(&m.book, a.services, name, s, s != nil)
}

// portsOf returns the sets of atPort that a service belongs in. It may be nil.
func (p *plan) portsOf(s *service) (sets []map[*service]bool) {
	if s == nil {
		return nil
	}
	for _, c := range s.circuits() {
		at := port{c.sw, c.port}
		if p.atPort[at] == nil {
			p.atPort[at] = map[*service]bool{}
		}
		sets = append(sets, p.atPort[at])
	}
	return sets
}

func (m *model) uses(a *application, c circuit) bool {
	for o := range m.plan.atPort[port{c.sw, c.port}] {
		if o.owner == a && slices.Contains(o.circuits(), c) {
			return true
		}
	}
	return false
}

// admit is given the circuits at which the owner came first.
func (m *model) admit(s *service, first []circuit) (_ refusal, detail string) {
	for _, c := range s.circuits() {
		if m.hasEnd(c, func(_ *service, at circuit) bool { return at.excludes(c) }) {
			return lineOverlaps, m.plan.switches[c.sw].name + ":" + c.port
		}
	}
	if m.countEnds(s, 1); max(s.owner.ends[s.From], s.owner.ends[s.To]) > s.owner.ServicesPerSwitch {
		return tooManyAtSwitch, ""
	}
	if !s.Line {
		if r, detail := m.claim(s, first); r != 0 {
			return r, detail
		}
	}
	if len(s.owner.tombstones) >= int(s.owner.Services)+128*int(s.owner.Rate) && (!m.newRules() || !m.roomAt(s.owner, s.From)) {
		return tooManyRemoved, ""
	}
	s.Id = m.takeNumber()
	return 0, ""
}

// claim gives an IP service its prefix and its circuits.
func (m *model) claim(s *service, first []circuit) (_ refusal, detail string) {
	seeks := meter{put: s, reached: map[*service]bool{}, bySpans: m.newRules() && s.FromPort == ""}
	seeks.search(m.plan.startingAt(s.From))
	rivals := map[string]string{} // A refusal names one of the operators' if it can, and next one with the same claim.
	for _, o := range m.plan.startingAt(s.From) {
		switch {
		case !s.overlaps(o) || seeks.spent && !seeks.reached[o]:
		case o.owner == nil && seeks.bySpans:
			rivals["0"+string(o.spanKey())] = o.title
		case o.owner == nil:
			rivals["0"+string(o.claim())] = o.title
		case bytes.Equal(o.claim(), s.claim()):
			rivals["1"] = o.title
		case o.owner != s.owner && seeks.bySpans && o.FromPort != "":
			rivals["3"+string(o.spanKey())] = o.title
		case o.owner != s.owner:
			rivals["2"+string(o.claim())] = o.title
		}
	}
	if len(rivals) > 0 {
		return trafficTaken, rivals[slices.Min(slices.Collect(maps.Keys(rivals)))]
	}
	if seeks.spent {
		return tooManyOverlaps, ""
	}
	for _, c := range s.circuits() {
		guest := !slices.Contains(first, c) && m.usedByOthers(c, s.owner)
		assign(&m.book, s.owner.guest, c, true, guest && m.newRules())
		if sw := m.plan.switches[c.sw]; guest && !s.owner.reaches(sw, c.port, c.vlan, true) {
			return circuitTaken, sw.name + ":" + c.port
		}
	}
	return 0, ""
}

// circuit is a tenant's port and VLAN.
type circuit struct {
	sw, vlan uint32
	port     string
	line     bool
}

const wholePort = 4095

// vlan returns the one that an end has, given what was stated.
func (s *service) vlan(stated uint32) uint32 {
	if s.Line && stated == 0 {
		return wholePort
	}
	return stated
}

func (c circuit) excludes(o circuit) bool {
	return (c.line || o.line) && c.sw == o.sw && c.port == o.port && (c.vlan == o.vlan || max(c.vlan, o.vlan) == wholePort)
}

func (s *service) circuits() []circuit {
	return slices.DeleteFunc([]circuit{{s.From, s.vlan(s.FromVlan), s.FromPort, s.Line}, {s.To, s.vlan(s.ToVlan), s.ToPort, s.Line}}, func(c circuit) bool { return c.port == "" })
}

// holdsEnds reports whether an application's service counts at its switches and circuits. Under the new rules a displaced one does.
func (m *model) holdsEnds(s *service) bool { return s.GetId() != 0 || s.owner != nil && m.newRules() }

func (m *model) usedByOthers(c circuit, owner *application) bool {
	return m.hasEnd(c, func(o *service, at circuit) bool { return o.owner != owner && at == c })
}

// hasEnd reports whether a test holds of an end of any service that has one at a circuit's port.
func (m *model) hasEnd(c circuit, test func(*service, circuit) bool) bool {
	for o := range m.plan.atPort[port{c.sw, c.port}] {
		if (o.owner == nil || m.holdsEnds(o)) && slices.ContainsFunc(o.circuits(), func(at circuit) bool { return test(o, at) }) {
			return true
		}
	}
	return false
}

func (m *model) withdraw(s *service) {
	if m.holdsEnds(s) {
		m.countEnds(s, ^uint32(0))
	}
	if s.GetId() != 0 {
		assign(&m.book, m.plan.startingAt(s.From), s.title, nil, false)
		m.bury(s)
	}
}

func (m *model) countEnds(s *service, delta uint32) {
	for _, sw := range slices.Compact([]uint32{s.From, s.To}) {
		assign(&m.book, s.owner.ends, sw, s.owner.ends[sw]+delta, s.owner.ends[sw]+delta != 0)
	}
}

func (p *plan) startingAt(sw uint32) map[string]*service {
	if p.starting[sw] == nil {
		p.starting[sw] = map[string]*service{}
	}
	return p.starting[sw]
}

// serve follows an edit of one of the operators' services.
func (p *plan) serve(e *pb.PlanService) {
	old := cmp.Or(p.starting[p.firstSwitch[e.Name]][e.Name], p.lines[e.Name])
	for _, at := range p.portsOf(old) {
		delete(at, old)
	}
	delete(p.starting[p.firstSwitch[e.Name]], e.Name)
	delete(p.lines, e.Name)
	if s := (&service{PlanService: e, title: e.Name}); e.Line {
		p.lines[e.Name] = s
	} else if s.prefix.UnmarshalBinary(e.Prefix) == nil && s.prefix.IsValid() {
		p.startingAt(e.From)[e.Name], p.firstSwitch[e.Name] = s, e.From
	}
	s := cmp.Or(p.starting[e.From][e.Name], p.lines[e.Name])
	for _, at := range p.portsOf(s) {
		at[s] = true
	}
}

// displace takes the numbers of the applications' services that overlap those in a change.
func (m *model) displace(changed []*pb.PlanService) {
	for _, a := range m.plan.applications {
		for _, s := range a.services {
			if s.Id != 0 && slices.ContainsFunc(changed, func(e *pb.PlanService) bool {
				taker := cmp.Or(m.plan.starting[e.From][e.Name], m.plan.lines[e.Name])
				return taker != nil && (s.From == taker.From && s.overlaps(taker) || slices.ContainsFunc(s.circuits(), func(c circuit) bool { return slices.ContainsFunc(taker.circuits(), c.excludes) }))
			}) {
				m.withdraw(s)
				m.keepRight(s.PlanService, nil)
				if s.Id = 0; m.holdsEnds(s) {
					m.countEnds(s, 1)
				}
			}
		}
	}
	m.book.end(true)
}

// mayEnd also knows that, once the plan names the rules of source routing, a site that names a switch's hand-over covers an end with no port.
func (m *model) mayEnd(a *application, sw uint32, port string, vlan uint32) bool {
	at := m.plan.switches[sw]
	return a.reaches(at, port, vlan, false) || port == "" && m.plan.segments.seed != nil && slices.ContainsFunc(a.Sites, func(site *pb.PlanSite) bool {
		return site.Switch == at.name && site.Port == "hand-over" && site.LastVlan == 0 && (site.Region == "" || site.Region == at.region)
	})
}

func (a *application) reaches(sw *plannedSwitch, port string, vlan uint32, byName bool) bool {
	return len(a.Sites) == 0 && !byName || slices.ContainsFunc(a.Sites, func(site *pb.PlanSite) bool {
		allows := func(allowed, given string) bool { return allowed == "" || allowed == given }
		return allows(site.Region, sw.region) && allows(site.Switch, sw.name) && (site.Port == port || site.Port == "" && !byName) &&
			(site.LastVlan == 0 || port != "" && vlan >= site.FirstVlan && vlan <= site.LastVlan)
	})
}

func (a *application) covers(prefix netip.Prefix) bool {
	return len(a.Prefixes) == 0 || slices.ContainsFunc(a.Prefixes, func(raw []byte) bool {
		var allowed netip.Prefix
		return allowed.UnmarshalBinary(raw) == nil && allowed.Overlaps(prefix) && prefix.Bits() >= allowed.Bits()
	})
}

func (p *plan) serviceOf(spec *pb.ServiceSpec) (*service, refusal) {
	carried, rate, rated := spec.Prefix, "", false
	if p.segments.seed != nil {
		carried, rate, rated = strings.Cut(spec.Prefix, " ")
	}
	bandwidth, _ := netfile.ParseRate(rate) // A bad one is 0.
	prefix, _ := netip.ParsePrefix(carried) // A bad one is not valid.
	var raw []byte
	if prefix.IsValid() {
		raw, _ = prefix.MarshalBinary()
	}
	from, fromKnown := p.named[spec.From.GetSwitch()]
	to, toKnown := p.named[spec.To.GetSwitch()]
	mac, macErr := hex.DecodeString(strings.ReplaceAll(spec.ToMac, ":", ""))
	s := &service{prefix: prefix, PlanService: &pb.PlanService{
		Name: spec.Name, Prefix: raw, Line: carried == "e-line" && p.segments.seed != nil, Bandwidth: uint64(bandwidth), ToMac: mac, Constraints: tidy(spec.Constraints),
		From: from, FromPort: spec.From.GetPort(), FromVlan: spec.From.GetVlan(), To: to, ToPort: spec.To.GetPort(), ToVlan: spec.To.GetVlan(),
	}}
	attached := func(port string, vlan uint32) bool {
		return port == "" && vlan == 0 || netfile.CheckLabel(port) == nil && vlan <= netfile.MaxVLAN
	}
	switch {
	case !prefix.IsValid() && !s.Line || prefix != prefix.Masked() || prefix.Addr().Is4In6():
		return s, badPrefix
	case rated && bandwidth == 0:
		return s, badBandwidth
	case !fromKnown || !toKnown:
		return s, unknownSwitch
	case !attached(s.FromPort, s.FromVlan) || !attached(s.ToPort, s.ToVlan):
		return s, badAttachment
	case macErr != nil || len(mac) > 0 && (len(mac) != 6 || mac[0]%2 == 1 || slices.Max(mac) == 0 || s.ToPort == ""):
		return s, badMAC
	case s.Line && (len(s.circuits()) < 2 || s.circuits()[0].excludes(s.circuits()[1]) || len(mac) > 0):
		return s, badLine
	case s.Constraints != nil && !p.allows(s.Constraints, from, to):
		return s, badConstraint
	}
	return s, 0
}

// tidy returns constraints as a record has them.
func tidy(c *pb.ServiceConstraints) *pb.ServiceConstraints {
	if c.SizeVT() == 0 {
		return nil
	}
	lists := [][]string{c.AvoidSwitches, c.AvoidLinks, c.AvoidDucts}
	for i := range lists {
		lists[i] = slices.Compact(slices.Sorted(slices.Values(lists[i])))
	}
	return &pb.ServiceConstraints{AvoidSwitches: lists[0], AvoidLinks: lists[1], AvoidDucts: lists[2], MaxCost: c.MaxCost, DiverseFrom: c.DiverseFrom}
}

func (p *plan) allows(c *pb.ServiceConstraints, from, to uint32) bool {
	ok := len(c.AvoidSwitches)+len(c.AvoidLinks)+len(c.AvoidDucts) <= 64 && (c.DiverseFrom == "" || netfile.CheckName(c.DiverseFrom) == nil)
	for _, name := range c.AvoidSwitches {
		sw, known := p.named[name]
		ok = ok && known && sw != from && sw != to
	}
	for _, end := range c.AvoidLinks {
		name, at, _ := strings.Cut(end, ":")
		sw, known := p.named[name]
		_, wired := p.linkAt[port{sw, at}]
		ok = ok && known && wired
	}
	for _, duct := range c.AvoidDucts {
		ok = ok && duct != "" && slices.ContainsFunc(p.links, func(l plannedLink) bool { return slices.Contains(strings.Split(l.ducts, ";"), duct) })
	}
	return ok
}
