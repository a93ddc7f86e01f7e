package trace

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// NewPort stands in a finding for any port that may be added to a switch.
const NewPort = "(a port yet to come)"

// isGate reports whether the entry lets a port's labels past the fence.
func (e *entry) isGate() bool {
	return e.label == rule.AnyLabel && len(e.actions) == 1 && e.actions[0].GetOther() == rule.Admit
}

// certain reports whether an entry that may take a packet surely does. A fence's further conditions are
// only that the label be a service's.
func (e *entry) certain(label uint64) bool {
	return e.other == "" || e.other == "eth_type="+e.ethType() || e.label == rule.AnyLabel || e.cookie == rule.FenceCookie && rule.Label(label).Service() != 0
}

// checkFence sends the labels that a switch has rules for into each of its ports that is not to be trusted.
// A port that lets one in is a finding: a bypass if that label's packet can skip its firewall.
func (a *auditor) checkFence(id ident.Switch) {
	sw := a.plan.Switch(id)
	if sw.Revoked {
		return // Its flows are no longer reported, and its neighbours fence it.
	}
	table := a.Table(sw.Name)
	var rules []*entry
	for i := range table.entries {
		if e := &table.entries[i]; e.label != 0 && e.isRule() {
			rules = append(rules, e)
		} else if table.fenced && a.outranksFence(id, e) {
			a.Unfollowed++ // It may hand any neighbour a label of the sender's choice.
		}
	}
	if len(rules) == 0 {
		return
	}
	for _, port := range table.knownPorts() {
		if !a.trusts(id, port) {
			a.checkPort(End{sw.Name, port}, rules)
		} else if _, up, _ := a.Link(sw.Name, port); !up && table.hasBareGate(port) {
			a.Unfollowed++ // Nobody knows what is at the far end.
		}
	}
}

// outranksFence reports whether another's entry may take services' labels before the fence has judged their
// port, or from a rule as it has them stamped, or a packet from the doors and guards.
func (a *auditor) outranksFence(sw ident.Switch, e *entry) bool {
	if e.table >= rule.GuardTable && e.priority >= rule.IngressPriority && e.label == 0 && !e.isAgents() && !e.isTunnels() && (e.takesType(typeIPv4) || e.takesType(typeIPv6)) {
		return true
	}
	if e.priority < rule.FencePriority || e.isAgents() || e.prefix.IsValid() || !e.takesType(typeMPLS) {
		return false
	}
	return e.table == rule.StampTable || e.table == 0 && len(e.actions) > 0 && !a.trusts(sw, e.inPort)
}

// hasBareGate reports whether a port admits labels that bear no token.
func (t *Table) hasBareGate(port string) bool {
	fences := key{label: rule.AnyLabel}
	for rest := t.from(fences); len(rest) > 0 && rest[0].key == fences; rest = rest[1:] {
		if rest[0].inPort == port && rest[0].isGate() && rest[0].other != rule.WithToken {
			return true
		}
	}
	return false
}

// knownPorts names, in order, the ports that have a link or that a flow names. A switch whose agent traps
// link frames is a real bridge, which may be given more at any time.
func (t *Table) knownPorts() []string {
	ports := map[string]bool{}
	for port := range t.links {
		ports[port] = true
	}
	var last *details
	for i := range t.entries {
		if e := &t.entries[i]; e.details != last {
			last, ports[e.inPort] = e.details, true
			for _, action := range e.actions {
				ports[action.GetOutput()] = true
			}
		}
	}
	if t.trapped {
		ports[NewPort] = true
	}
	delete(ports, "")
	return slices.Sorted(maps.Keys(ports))
}

// trusts reports whether the plan gives a port a neighbour that is not revoked, and no other is known to be
// there. A bridge with no fence would pass on its hosts' labels.
func (a *auditor) trusts(sw ident.Switch, port string) bool {
	id, planned := a.plan.LinkAt(sw, port)
	if !planned {
		return false
	}
	wire := a.plan.Link(id).From(sw)
	peer := a.plan.Switch(wire.Peer)
	far, _, _ := a.Link(a.plan.Switch(sw).Name, port)
	return !peer.Revoked && far == End{peer.Name, wire.PeerPort} && (!a.Table(peer.Name).trapped || a.Table(peer.Name).fenced)
}

func (a *auditor) checkPort(at End, rules []*entry) {
	var worst *Finding
	unfollowed := false
	for _, r := range rules {
		service := a.numbered[rule.Label(r.label).Service()]
		p := Packet{End: at, Label: r.label, Dst: service.Prefix.Addr()}
		a.Packets++
		ways := a.follow(p)
		if first := ways[0].Steps[0].entry; len(ways) == 1 && first != nil && first.cookie == rule.FenceCookie && len(first.actions) == 0 {
			break // It drops every label alike.
		}
		for _, w := range ways {
			if w.Fate == Unknown && !unfollowed {
				unfollowed = true
				a.Unfollowed++
			}
			bypass := service.Name != "" && w.handedOver() && !w.doubtful() && a.misses(w, service.From, service.To)
			if took := w.Steps[0].entry; took == nil || !took.actsAs(r) || worst != nil && !bypass {
				continue
			}
			if worst = (&Finding{MissingFence, service.Name, p, w.clone()}); bypass {
				worst.Fault = Bypass
				a.findings = append(a.findings, *worst)
				return
			}
		}
	}
	if worst != nil {
		a.findings = append(a.findings, *worst)
	}
}
