package trace

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// isTunnels reports whether the entry is one of Cairn's that carry packets through bypasses.
func (e *entry) isTunnels() bool {
	return e.cookie&rule.CookieMask == rule.BypassCookie || e.cookie == rule.FailoverCookie
}

// port returns where the entry's last action sends packets, if anywhere.
func (e *entry) port() string {
	if len(e.actions) == 0 || slices.ContainsFunc(e.actions, func(a *pb.Action) bool { return strings.HasPrefix(a.GetOther(), rule.AddressTo) }) {
		return ""
	}
	return e.actions[len(e.actions)-1].GetOutput()
}

// inBypass reports whether the packet has another label over a service's.
func (w *wrapping) inBypass() bool {
	return len(w.labels) > 1 && rule.Label(w.labels[0]).Service() != 0
}

// fenceLabel returns the label that a fence goes by. A service's shows in the destination address, whatever is over it.
func (w *wrapping) fenceLabel() uint64 {
	if w.inBypass() {
		return w.labels[0]
	}
	return top(w.labels)
}

// countHops carries out an action's effect on a bypass's TTL, and reports whether the packet lives on.
func (w *wrapping) countHops(a *pb.Action) bool {
	switch hops, sets := rule.HopsOf(a); {
	case sets && w.inBypass():
		w.hops = hops
	case a.GetOther() == rule.CountHop && w.hops > 0:
		w.hops--
		return w.hops > 0
	case a.GetPopLabel():
		w.hops = 0
	}
	return true
}

// protects reports whether the packets that an entry sends to a port take its bypass.
func (t *Table) protects(e *entry, port string) bool {
	return e.isRule() && t.protections[port] != nil && !t.exempt[uint32(e.cookie)]
}

// forward goes on from an output of one of Cairn's flows. Only a service's rule fails over.
func (f *follower) forward(steps []Step, port string, w wrapping) {
	at := steps[len(steps)-1]
	table := f.Table(at.Switch)
	far, up, wired := f.Link(at.Switch, port)
	if !wired {
		f.send(steps, port, w)
		return
	}
	// The bridge of a dead agent keeps its gates, and so do its neighbours while it answers them.
	carries := up || !table.cut[port] && table.fence.Admits(port) && !f.Table(far.Switch).cut[far.Port] && f.Table(far.Switch).fence.Admits(far.Port)
	switch {
	case table.protects(at.entry, port) && (!carries || f.Table(far.Switch).fence.Shuts(far.Port)):
		if f.failOver(steps, port, w); f.auditing && !carries {
			f.look(steps, Step{End: far, wrapping: w, doubtful: true})
		}
	case carries && !up:
		f.look(steps, Step{End: far, wrapping: w, doubtful: at.doubtful})
	default:
		f.send(steps, port, w)
	}
}

func (f *follower) failOver(steps []Step, port string, w wrapping) {
	at := steps[len(steps)-1]
	f.act(append(steps, Step{End: at.End, table: rule.ProtectionTable, wrapping: w, entry: f.Table(at.Switch).protections[port], doubtful: at.doubtful}))
}

// Standby is what would become of a service's packet if a port on its way failed.
type Standby struct {
	End
	// Ways is empty if the port has no protection. Those that get to the link's far end stop there, as Rejoined.
	Ways []Way
}

// Standbys returns one for each port that a service's rule sends a packet to on a way.
func Standbys(n Network, p Packet, w Way) (all []Standby) {
	for _, s := range w.Steps {
		if s.entry != nil && s.entry.isRule() && s.entry.port() != "" {
			all = append(all, (&follower{Network: n}).standby(p, s.Switch, s.entry))
		}
	}
	return all
}

func (f *follower) standby(p Packet, sw string, from *entry) Standby {
	s := Standby{End: End{sw, from.port()}}
	if f.Table(sw).protects(from, s.Port) {
		far, _, _ := f.Link(sw, s.Port)
		f.packet, f.ways, f.ended, f.rejoinAt = p, f.ways[:0], f.ended[:0], far.Switch
		f.failOver(append(f.current[:0], Step{End: End{Switch: sw}, entry: from}), s.Port, wrapping{labels: []uint64{uint64(from.next())}, addressed: true})
		s.Ways, f.rejoinAt = f.ways, ""
	}
	return s
}

// next returns the label that a rule gives, or 0.
func (e *entry) next() rule.Label {
	r, _ := rule.Parse(e.flow())
	return r.Next
}

// checkProtections follows each bypass that a switch's rules could take, whether they do now or not. No flow on the way tells
// services apart by their labels, so one packet stands for them all.
func (a *auditor) checkProtections(id ident.Switch) {
	name := a.plan.Switch(id).Name
	table, tried := a.Table(name), map[string]bool{}
	for i := 0; i < len(table.entries) && len(tried) < len(table.protections); i++ {
		e := &table.entries[i]
		if !table.protects(e, e.port()) || tried[e.port()] || e.next() == 0 {
			continue
		}
		tried[e.port()] = true
		service := a.numbered[e.next().Service()]
		p := Packet{End: End{name, e.port()}, Dst: service.Prefix.Addr()}
		ways := a.standby(p, name, e).Ways
		a.Protections++
		if i := slices.IndexFunc(ways, Way.strays); i >= 0 {
			a.findings = append(a.findings, Finding{BrokenProtection, service.Name, p, ways[i].clone()})
		} else if slices.ContainsFunc(ways, func(w Way) bool { return w.Fate == Unknown }) {
			a.Unfollowed++
		} else if slices.ContainsFunc(ways, func(w Way) bool { return w.Fate != Rejoined }) {
			a.Unready++
		}
	}
}

// strays reports whether a standby's way fails for any cause but those that the controllers see and mend: a link that
// is down, a shut gate, or a missing rule.
func (w Way) strays() bool {
	if w.Fate == Rejoined || w.Fate == Unknown {
		return false
	}
	if slices.ContainsFunc(w.Steps[1:], func(s Step) bool { return s.again || s.entry != nil && !s.entry.isTunnels() && !s.entry.isAgents() }) {
		return true
	}
	cut := w.Fate == LinkDown || w.Fate == NotTaken && w.doubtful()
	return !cut && w.Fate != Dropped && w.Fate != Unmatched
}
