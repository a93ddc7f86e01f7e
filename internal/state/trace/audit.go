package trace

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// maxProbes bounds the packets of one kind that are tried from one port.
const maxProbes = 4096

// Finding is a packet, and a way that it may go wrong.
type Finding struct {
	Fault Fault
	// Service names the service whose packet it is, if any.
	Service string
	Packet  Packet
	Way     Way
}

// Coverage says how much an audit saw.
type Coverage struct {
	Packets int
	// Unfollowed counts the ways that ended as Unknown or in a doubtful delivery, the kinds with too many parts to try all, the
	// switches that are unseen, and the bypasses that are faults only if a link that is down in the view
	// carries packets or has a host in its place, or a table whose setting cannot be read passes its misses on.
	Unfollowed int
	// PastAppliances counts those of them whose outcome is UpToAppliance.
	PastAppliances int
	// Protections counts the hops that have a backup path, and Unready those with one that the controllers have yet to mend.
	Protections, Unready int
}

// Audit sends packets from every switch, for each service that starts there and each flow that it has.
// Wherever a table on the way tells packets of one kind apart, it tries each part. It calls found once for
// each fault, prefix and last switch, in the order of the switches.
// The others are the applications' services.
func Audit(p *plan.Plan, n *Snapshot, found func(Finding), others ...plan.Service) (total Coverage) {
	n.finish(p)
	judge, places, audited := NewJudge(p, others...), localities(p, n), make(chan chan *auditor, 4*cores.Count())
	go func() {
		defer close(audited)
		for id := range ident.Switch(p.NumSwitches()) {
			done := make(chan *auditor, 1)
			audited <- done
			go func() { done <- auditSwitch(judge, n, places, id) }()
		}
	}()
	for done := range audited {
		a := <-done
		total = Coverage{total.Packets + a.Packets, total.Unfollowed + a.Unfollowed, total.PastAppliances + a.PastAppliances, total.Protections + a.Protections, total.Unready + a.Unready}
		for _, f := range a.findings {
			found(f)
		}
	}
	return total
}

func auditSwitch(judge *Judge, n *Snapshot, places []*locality, id ident.Switch) *auditor {
	a := &auditor{Judge: judge, follower: newAuditingFollower(n), localities: places, seen: map[sighting]bool{}}
	origins := a.origins(id)
	tried := make(map[origin]bool, len(origins))
	for _, o := range origins {
		if !tried[o] {
			tried[o] = true
			a.explore(o)
		}
	}
	if n.Switch(a.plan.Switch(id).Name).IsUnseen() {
		a.Unfollowed++
	}
	for _, port := range slices.Sorted(slices.Values(n.Switch(a.plan.Switch(id).Name).open)) {
		a.findAtPort(id, port, Leak, ToHost)
	}
	a.checkNeighbours(id)
	a.checkProtections(id)
	return a
}

// checkNeighbours finds the links that a switch has yet to shut, as while its agent is away.
func (a *auditor) checkNeighbours(id ident.Switch) {
	if a.fabric() == nil {
		return
	}
	fault := Leak
	if len(a.policies) > 0 {
		fault = Bypass
	}
	for _, port := range a.fabric().WrongGates(id) {
		a.findAtPort(id, port, fault, Admitted)
	}
}

// findAtPort notes a fault that any packet at a port of Cairn's bridge may meet.
func (a *auditor) findAtPort(id ident.Switch, port string, fault Fault, fate Fate) {
	at := End{a.plan.Switch(id).Name, port}
	a.findings = append(a.findings, Finding{Fault: fault, Packet: Packet{End: at}, Way: Way{Steps: []Step{{End: at, Bridge: foreign.Cairns, entered: true}}, Fate: fate}})
}

// auditor follows the packets of one switch.
type auditor struct {
	*Judge
	Coverage
	*follower
	localities []*locality
	findings   []Finding
	seen       map[sighting]bool
}

type sighting struct {
	fault Fault
	kind
	last    string
	service uint32
}

func (a *auditor) origins(id ident.Switch) []origin {
	name := a.plan.Switch(id).Name
	sw := a.Switch(name)
	entries := sw.bridges[foreign.Operators].entries
	all := make([]origin, 0, len(entries)+2*len(a.services[id]))
	for _, s := range a.services[id] {
		all = append(all, a.originOf(s))
		for i := 0; s.Line && i < len(everywhere); i++ {
			all = append(all, a.originOf(plan.Service{From: id, In: s.In, Prefix: everywhere[i].prefix}))
		}
		if s.In.Port == "" && sw.isBridge { // The operator's flows may send its packets elsewhere.
			all = append(all, origin{End{Switch: name}, kind{prefix: s.Prefix}})
		}
	}
	// A rule may outlive its service.
	for _, c := range slices.SortedFunc(maps.Keys(sw.claims), func(a, b segment.Circuit) int {
		return cmp.Or(cmp.Compare(a.Port, b.Port), cmp.Compare(a.VLAN, b.VLAN))
	}) {
		for _, e := range sw.claims[c].entries {
			if e.rule != nil {
				all = append(all, a.originOf(plan.Service{From: id, In: plan.Attachment{Port: c.Port, VLAN: uint16(c.VLAN)}, Prefix: e.prefix}))
			}
		}
	}
	var hosts []End
	if sw.isBridge {
		for _, port := range sw.hostPorts() {
			hosts = append(hosts, End{name, port})
			all = append(all, origin{End{name, port}, everywhere[0]}, origin{End{name, port}, everywhere[1]})
		}
	}
	for i := range entries {
		in := sw.outer(entries[i].inPort)
		if sw.isHandOver(in) {
			continue // Only services' packets come by it.
		}
		for _, k := range entries[i].kinds() {
			all = append(all, origin{End{name, in}, k})
			if in == "" && !k.prefix.IsValid() {
				for _, at := range hosts {
					all = append(all, origin{at, k})
				}
			}
		}
	}
	return all
}

// explore tries the first packet of a kind, and each one at which a table that is met starts or stops
// treating packets alike.
func (a *auditor) explore(o origin) {
	probes, met := []Packet{o.first()}, map[*table]bool{}
	known, complete := map[Packet]bool{probes[0]: true}, true
	split := func(t *table) {
		if met[t] {
			return
		}
		met[t] = true
		for p := range o.parts(t) {
			if len(probes) >= maxProbes {
				complete = false
				break
			}
			if !known[p] {
				known[p], probes = true, append(probes, p)
			}
		}
	}
	for i := 0; i < len(probes); i++ {
		for _, w := range a.try(o, probes[i]) {
			for l := range a.barred(probes[i], w) {
				split(l.routes())
			}
		}
		for _, t := range a.consulted {
			split(t)
		}
	}
	if !complete {
		a.Unfollowed++
	}
}

func (a *auditor) try(o origin, p Packet) []Way {
	a.Packets++
	ways := a.follow(p)
	_, up, wired := a.link(p.Switch, p.Port)
	for _, w := range ways {
		fault := a.faultOn(a.Snapshot, p, w)
		if fault == Bypass && !a.entrance(a.Snapshot, p) {
			continue
		}
		doubtful := w.last().doubtful || fault == Bypass && wired && !up
		if w.Fate == Unknown || fault == Bypass && doubtful || fault == "" && (w.Outcome() != w.Fate || a.mayBypassUnseen(p, w)) {
			a.Unfollowed++
		}
		if fault == "" && w.Outcome() == UpToAppliance {
			a.PastAppliances++
		}
		if fault == "" || doubtful {
			continue
		}
		service, served := a.ServiceOn(p, w)
		s := sighting{fault, o.kind, w.Last(), service.ID}
		if served {
			s.prefix, s.ethType = service.Prefix, ""
		} else if first := w.Steps[0].entry; first != nil && first.prefix.Bits() > o.prefix.Bits() {
			s.prefix = first.prefix
		}
		if !a.seen[s] {
			a.seen[s] = true
			a.findings = append(a.findings, Finding{fault, service.Name, p, w.clone()})
		}
	}
	return ways
}
