package trace

import (
	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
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
	// Unfollowed counts the ways that ended as Unknown or in a doubtful delivery, the kinds with too many parts to try all, the flows that
	// outrank a fence, and the bypasses and gates that are faults only if a link that is down in the view
	// carries packets or has a host in its place, or a table whose setting cannot be read passes its misses on.
	Unfollowed int
	// PastAppliances counts those of them whose outcome is UpToAppliance.
	PastAppliances int
	// Protections counts the ports that services use and that have one, and Unready those whose bypass the controllers have yet to mend.
	Protections, Unready int
}

// Audit sends packets from every switch, for each service that starts there and each entry that it has.
// Wherever a table on the way tells packets of one kind apart, it tries each part. It calls found once for
// each fault, prefix and last switch, and for each port that lacks its fence, in the order of the switches.
// The others are the applications' services.
func Audit(p *plan.Plan, n *Snapshot, found func(Finding), others ...plan.Service) (total Coverage) {
	var sorting errgroup.Group
	sorting.SetLimit(cores.Count())
	for id := range ident.Switch(p.NumSwitches()) {
		t := n.Table(p.Switch(id).Name)
		sorting.Go(func() error {
			t.sort()
			return nil
		})
	}
	_ = sorting.Wait() // From here on the snapshot is only read.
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

func auditSwitch(judge *Judge, n Network, places []*locality, id ident.Switch) *auditor {
	a := &auditor{Judge: judge, follower: newAuditingFollower(n), localities: places, seen: map[sighting]bool{}}
	origins := a.origins(id)
	tried := make(map[origin]bool, len(origins))
	for _, o := range origins {
		if !tried[o] {
			tried[o] = true
			a.explore(o)
		}
	}
	if n.Table(a.plan.Switch(id).Name).lacksSentry() {
		a.Unfollowed++
	}
	a.checkFence(id)
	a.checkProtections(id)
	return a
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
	table := a.Table(name)
	entries := table.from(key{})
	all := make([]origin, 0, len(entries)+len(a.services[id]))
	for _, s := range a.services[id] {
		all = append(all, a.originOf(s))
	}
	all = append(all, a.exposed(id)...)
	// The view does not list a bridge's host ports, but its flows name them.
	var hosts []End
	if table.trapped {
		for _, port := range table.knownPorts() {
			if _, _, link := a.Link(name, port); !link && port != NewPort && !table.appliancePorts[port] && table.traits.Takes(port) {
				hosts = append(hosts, End{name, port})
				all = append(all, origin{End{name, port}, everywhere[0]}, origin{End{name, port}, everywhere[1]})
			}
		}
	}
	for i := range entries {
		for _, k := range entries[i].kinds() {
			all = append(all, origin{End{name, entries[i].inPort}, k})
			if entries[i].inPort == "" && !k.prefix.IsValid() {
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
	probes, met := []Packet{o.first()}, map[*Table]bool{}
	known, complete := map[Packet]bool{probes[0]: true}, true
	split := func(t *Table) {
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
				split(&l.Table)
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
	_, up, wired := a.Link(p.Switch, p.Port)
	for _, w := range ways {
		fault := a.faultOn(a.Network, p, w)
		if fault == Bypass && !a.entrance(a.Network, p) {
			continue
		}
		doubtful := w.doubtful() || fault == Bypass && wired && !up
		if w.Fate == Unknown || fault == Bypass && doubtful || fault == "" && (w.Outcome() != w.Fate || a.mayBypassUnseen(p, w)) {
			a.Unfollowed++
		}
		if fault == "" && w.Outcome() == UpToAppliance {
			a.PastAppliances++
		}
		if fault == "" || doubtful {
			continue
		}
		service, served := a.Service(p)
		s := sighting{fault, o.kind, w.Last(), service.ID}
		if served {
			s.prefix = service.Prefix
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
