package check

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const defaultPromise, defaultRate = 500 * time.Millisecond, 5000

// port is one end of a link.
type port struct {
	sw   uint32
	name string
}

func (p port) compare(o port) int {
	return cmp.Or(cmp.Compare(p.sw, o.sw), cmp.Compare(p.name, o.name))
}

type plannedSwitch struct {
	name, region, role string
	// keys holds the key of each generation, from the first.
	keys    []key
	revoked bool
	// contested is the generation of the newest key that a holder has contested, or 0.
	contested uint32
	// doubted is that of the newest key which the new rules saw replaced, once the switch had reported, or 0.
	doubted uint32
	// surveyedBy is the generation of the newest key that has reported a survey, or 0.
	surveyedBy uint32
}

// hasInherited reports whether a contested or doubted key has been replaced, with no survey since.
func (s *plannedSwitch) hasInherited() bool {
	return max(s.contested, s.doubted) >= max(s.surveyedBy, 1) && !s.isContested()
}

func (s *plannedSwitch) isContested() bool { return s.contested == s.generation() }

func (s *plannedSwitch) generation() uint32 { return uint32(len(s.keys)) }

type plannedLink struct {
	ends     [2]port
	floor    uint32
	ducts    string
	capacity uint64
}

// plan is what the operators have signed.
type plan struct {
	roster   *roster
	promise  time.Duration
	switches []*plannedSwitch
	named    map[string]uint32
	links    []plannedLink
	linkAt   map[port]int
	policies map[[2]string]string
	onCall   map[string]bool
	// drains holds each drain by its target, and then by its duct. A port with no name stands for its whole switch.
	drains map[port]map[string]*pb.PlanDrain
	facts  *planFacts

	segments segmentFacts
	// lost has the ports that each record of a lost name spares.
	lost map[lostName]string

	applications map[string]*application
	// starting holds the services of all owners by their first switch, and firstSwitch that of each of the operators'.
	starting map[uint32]map[string]*service
	// atPort holds the services of all owners by the ports of their ends.
	atPort map[port]map[*service]bool
	// lines has the operators' Ethernet lines, which are not among those.
	lines       map[string]*service
	firstSwitch map[string]uint32
}

// found reads the founding plan.
func (c *checker) found(dir string) error {
	raw, err := os.ReadFile(filepath.Join(dir, history.PlanFile))
	if err != nil {
		return err
	}
	var genesis pb.PlanGenesis
	digest, signatures, err := openSigned(raw, &genesis)
	if err != nil {
		return err
	}
	p := &plan{
		promise: defaultPromise, named: map[string]uint32{}, linkAt: map[port]int{},
		policies: map[[2]string]string{}, onCall: map[string]bool{}, drains: map[port]map[string]*pb.PlanDrain{},
		facts: newPlanFacts(digest, genesis.Founded),

		applications: map[string]*application{}, starting: map[uint32]map[string]*service{}, atPort: map[port]map[*service]bool{}, firstSwitch: map[string]uint32{}, lines: map[string]*service{},
	}
	if len(genesis.Edit.GetRoster()) == 0 {
		return errors.New("it lists no controllers")
	}
	if genesis.Edit.Renumber {
		p.facts.renumber(0)
	}
	var envelope pb.SignedPlan
	_ = envelope.UnmarshalVT(raw) // It has been opened.
	if err := p.editSegments(genesis.Edit, envelope.Body, nil); err != nil {
		return err
	}
	c.cluster, c.founded, c.model, c.rosters[p.roster.Epoch] = digest, genesis.Founded, newModel(p), p.roster
	if !c.operatorsSigned(p.roster, "founding plan", digest, signatures) {
		return errors.New("its operators have not signed it")
	}
	return nil
}

// openSigned decodes a founding plan or a change into body, and returns its hash and signatures.
func openSigned(raw []byte, body interface{ UnmarshalVT([]byte) error }) (hash, []*pb.OperatorSignature, error) {
	const keySize, pairSize = 32, 96
	var envelope pb.SignedPlan
	if err := envelope.UnmarshalVT(raw); err != nil {
		return hash{}, nil, err
	}
	var signatures []*pb.OperatorSignature
	for rest := envelope.Signatures; len(rest) >= pairSize; rest = rest[pairSize:] {
		signatures = append(signatures, &pb.OperatorSignature{Key: rest[:keySize], Signature: rest[keySize:pairSize]})
	}
	return sha256.Sum256(envelope.Body), signatures, body.UnmarshalVT(envelope.Body)
}

// key returns a switch's key of a generation, or nil.
func (p *plan) key(sw, generation uint32) key {
	if int(sw) >= len(p.switches) || generation == 0 || generation > p.switches[sw].generation() {
		return nil
	}
	return p.switches[sw].keys[generation-1]
}

func (p *plan) edit(e *pb.PlanEdit) (err error) {
	if len(e.Roster) > 0 {
		next, err := parseRoster(e.Roster)
		if err != nil {
			return err
		}
		p.roster = next
		p.facts.seat(next)
	}
	p.facts.edit(e)
	if ms := e.Promise.GetLatencyMs(); ms > 0 {
		p.promise = time.Duration(ms) * time.Millisecond
	}
	for _, s := range e.Switches {
		p.enrol(s)
	}
	if len(e.Unwire)+len(e.Wire) > 0 {
		err = p.rewire(e.Unwire, e.Wire)
	}
	for _, policy := range e.Policies {
		p.policies[[2]string{policy.FromRegion, policy.ToRegion}] = policy.ViaRole
	}
	for _, g := range e.Grants {
		p.grant(g)
	}
	for _, s := range e.Services {
		p.serve(s)
	}
	for _, access := range e.Access {
		p.onCall[string(access.Key)] = access.Role == pb.PlanAccessRole_PLAN_ACCESS_ROLE_ON_CALL
	}
	for _, target := range e.Undrain {
		p.undrain(target)
	}
	for _, d := range e.Drains {
		p.undrain(d.Target)
		at := port{d.Target.GetSwitch(), d.Target.GetPort()}
		if p.drains[at] == nil {
			p.drains[at] = map[string]*pb.PlanDrain{}
		}
		p.drains[at][d.Target.GetDuct()] = d
	}
	return err
}

func (p *plan) enrol(e *pb.PlanSwitchEdit) {
	id, known := p.named[e.Name]
	if !known {
		id = uint32(len(p.switches))
		p.named[e.Name], p.switches = id, append(p.switches, &plannedSwitch{name: e.Name})
	}
	s := p.switches[id]
	s.region, s.role = e.Region, e.Role
	if len(e.Key) > 0 {
		s.keys, s.revoked = append(s.keys, parseKey(e.Key)), false
	}
	s.revoked = s.revoked || e.Revoke
}

func (p *plan) rewire(unwire []*pb.PlanPort, wire []*pb.PlanLink) (err error) {
	gone := map[port]bool{}
	for _, end := range unwire {
		gone[port{end.Switch, end.Port}] = true
	}
	if p.facts.head.Rules >= renewingRules {
		defer p.keepLostNames(slices.Clone(p.links), gone)
	}
	p.links = slices.DeleteFunc(p.links, func(l plannedLink) bool { return gone[l.ends[0]] || gone[l.ends[1]] })
	for _, l := range wire {
		if int(max(l.A, l.B)) >= len(p.switches) {
			err = fmt.Errorf("a link names switch number %d, which is not enrolled", max(l.A, l.B))
			continue
		}
		p.links = append(p.links, plannedLink{[2]port{{l.A, l.APort}, {l.B, l.BPort}}, l.Floor, l.Ducts, l.Capacity})
	}
	p.linkAt = make(map[port]int, 2*len(p.links))
	for i, l := range p.links {
		p.linkAt[l.ends[0]], p.linkAt[l.ends[1]] = i, i
	}
	for target := range p.drains {
		if _, wired := p.linkAt[target]; target.name != "" && !wired {
			delete(p.drains, target)
		}
	}
	return err
}

// undrain lifts a drain. A link's may have been set from either end.
func (p *plan) undrain(target *pb.PlanPort) {
	at := port{target.GetSwitch(), target.GetPort()}
	delete(p.drains[at], target.GetDuct())
	if i, wired := p.linkAt[at]; wired {
		delete(p.drains[p.links[i].ends[0]], target.GetDuct())
		delete(p.drains[p.links[i].ends[1]], target.GetDuct())
	}
}

// drainedUntil returns when the last drain that was set at a port or switch ends, or 0.
func (p *plan) drainedUntil(at port) (until int64) {
	for _, d := range p.drains[at] {
		until = max(until, d.Until)
	}
	return until
}
