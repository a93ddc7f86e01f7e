package fabric

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Outcome is what a crossing means for each service that has it.
type Outcome struct {
	Passage
	Finding
}

// Outcome judges a crossing. Besides the plan and the backups of its own hop, that depends only on its [Fabric.Witnesses]:
// on their states, and on the conditions, members and presence of their ends.
func (f *Fabric) Outcome(x Crossing) Outcome {
	o, links := Outcome{f.Passage(x), flawless}, f.Links(x.Switch, x.Hop)
	if len(links) == 0 {
		o.stop(Rewired, x.Switch, "")
		return o
	}
	wire := f.plan.Link(links[0]).From(x.Switch)
	switch o.Way {
	case Direct:
		o.add(f.doubt(x.Switch, segment.Hops{x.Hop}))
		if _, state, _ := f.Hop(x.Switch, x.Hop); state == Unattended && f.Has(x.Switch, segment.NoAgent, wire.Port) {
			o.add(Finding{Carrying, NoAgent, x.Switch, wire.Port})
		} else if state == Unattended {
			o.add(Finding{Carrying, NoAgent, wire.Peer, f.plan.Link(links[0]).From(wire.Peer).Port})
		} else if why := f.exposure(x, wire.Peer); why != None {
			o.add(Finding{Carrying, why, x.Switch, wire.Port})
		}
	case RoundLink, RoundSwitch:
		_, backup := f.Backup(x)
		o.add(f.doubt(x.Switch, backup))
		o.add(Finding{Carrying, OnBackup, x.Switch, wire.Port})
	case Cut:
		if f.skipsLostHop(x) {
			o.stop(Untraced, x.Switch, wire.Port)
		}
		o.stop(LinkDown, x.Switch, wire.Port)
	case Lost:
		for _, id := range f.Members(x.Switch, x.Hop) {
			f.blameLink(&o.Finding, x.Switch, id)
		}
		o.stop(LinkBarred, x.Switch, wire.Port)
	}
	return o
}

// skipsLostHop reports whether a backup takes a crossing's packets round a next hop that has left the plan. The rest of their header cannot be followed.
func (f *Fabric) skipsLostHop(x Crossing) bool {
	_, known := f.Target(x)
	backup := f.OwnBackup(x)
	if known || backup == nil {
		return false
	}
	_, state := f.Travel(x.Switch, backup)
	return state.Carries()
}

// Witnesses appends a link for a crossing's hop, and then one for each of its backup's. The first link of a bundle stands for all.
func (f *Fabric) Witnesses(links []uint32, x Crossing) []uint32 {
	add := func(sw ident.Switch, a segment.Adjacency) {
		if all := f.Links(sw, a); len(all) > 0 {
			links = append(links, all[0])
		}
	}
	add(x.Switch, x.Hop)
	_, backup := f.Backup(x)
	for at, ok := x.Switch, true; ok && len(backup) > 0; backup = backup[1:] {
		add(at, backup[0])
		at, _, ok = f.Hop(at, backup[0])
	}
	return links
}

// StandIns returns the links that may stand for one among some Witnesses.
func (f *Fabric) StandIns(id uint32) [3]uint32 {
	l, all := f.plan.Link(id), [3]uint32{id, id, id}
	for i, sw := range [...]ident.Switch{l.A, l.B} {
		if bundle := f.Links(sw, f.Numbers(sw, id).Bundle); len(bundle) > 0 {
			all[i] = bundle[0]
		}
	}
	return all
}

// blameLink says why a link that is up loses services' packets, if it does.
func (f *Fabric) blameLink(found *Finding, from ident.Switch, id uint32) {
	l := f.plan.Link(id)
	for _, sw := range [...]ident.Switch{from, f.plan.Across(id, from)} {
		if port := l.From(sw).Port; f.LinkState(id) == Barred {
			found.stop(LinkBarred, sw, port)
		} else if f.blameSwitch(found, sw); f.Has(sw, segment.NoRoom, port) {
			found.stop(NoRoom, sw, port)
		} else if f.Has(sw, segment.GateShut, port) {
			found.stop(GateShut, sw, port)
		}
	}
}

// exposure returns why one failure could stop a crossing's packets, or None.
func (f *Fabric) exposure(x Crossing, peer ident.Switch) Reason {
	members := f.Members(x.Switch, x.Hop)
	ready := f.Standby(x).Carries()
	_, backup := f.Backup(x)
	doubted := ready && f.doubt(x.Switch, backup) != flawless
	if ready && !doubted && !f.sharesRisk(x.Switch, backup, members) {
		return None
	}
	// Parallel links in different ducts back each other up.
	if len(members) > 1 && slices.ContainsFunc(members, func(id uint32) bool {
		return f.witnessed(id, x.Switch, peer) && !f.sharesRisk(x.Switch, segment.Hops{x.Hop}, []uint32{id})
	}) {
		return None
	}
	switch {
	case doubted:
		return UnheardBackup
	case ready:
		return SharedRisk
	case f.isSpur(x.Switch, peer):
		return Spur
	case x.Class != segment.Unconstrained:
		return NoLawfulBackup
	}
	return NoBackup
}

// sharesRisk reports whether at one of some hops, all the links that carry could fail together with one of some parallel links.
func (f *Fabric) sharesRisk(at ident.Switch, hops segment.Hops, parallel []uint32) bool {
	risks := make([]plan.Risk, 0, 4)
	for _, id := range parallel {
		risks = append(risks, f.plan.Risk(id))
	}
	ducted := slices.ContainsFunc(risks, func(r plan.Risk) bool { return r.Ducts != "" })
	apart := func(id uint32) bool {
		risk := f.plan.Risk(id)
		return f.LinkState(id).Carries() && !slices.ContainsFunc(risks, func(other plan.Risk) bool { return risk.Shares(&other) })
	}
	for _, a := range hops {
		peer, _, _ := f.Hop(at, a)
		beside := min(at, peer) == min(risks[0].A, risks[0].B) && max(at, peer) == max(risks[0].A, risks[0].B)
		if (ducted || beside) && !slices.ContainsFunc(f.Members(at, a), apart) {
			return true
		}
		at = peer
	}
	return false
}

// isSpur reports whether the wiring has no other way between two neighbours that is short enough for a backup.
// It searches from both, always on the side that has seen less, so a spur costs about as much as its smaller side.
func (f *Fabric) isSpur(a, b ident.Switch) bool {
	ends := [2]ident.Switch{min(a, b), max(a, b)}
	if known, ok := f.spurs.Load(ends); ok {
		return known.(bool)
	}
	spur := !f.joinedTwice(a, b) && !f.joinedOtherwise(ends)
	f.spurs.Store(ends, spur)
	return spur
}

// joinedTwice reports whether two of the links between two neighbours share no risk.
func (f *Fabric) joinedTwice(a, b ident.Switch) bool {
	var risks []plan.Risk
	for _, id := range f.plan.LinksOf(a) {
		if f.plan.Across(id, a) == b {
			risk := f.plan.Risk(id)
			if slices.ContainsFunc(risks, func(other plan.Risk) bool { return !risk.Shares(&other) }) {
				return true
			}
			risks = append(risks, risk)
		}
	}
	return false
}

func (f *Fabric) joinedOtherwise(ends [2]ident.Switch) bool {
	sides := map[ident.Switch]int{ends[0]: 0, ends[1]: 1}
	fronts, seen := [2][]ident.Switch{{ends[0]}, {ends[1]}}, [2]int{}
	for range segment.MaxBackupSize {
		side := 0
		if seen[1]+len(fronts[1]) < seen[0]+len(fronts[0]) {
			side = 1
		}
		var next []ident.Switch
		for _, sw := range fronts[side] {
			for _, id := range f.plan.LinksOf(sw) {
				peer := f.plan.Across(id, sw)
				if found, is := sides[peer]; is && found != side && (sw != ends[side] || peer != ends[found]) {
					return true
				} else if !is && !f.plan.Switch(peer).Revoked {
					sides[peer], next = side, append(next, peer)
				}
			}
		}
		if seen[side], fronts[side] = seen[side]+len(fronts[side]), next; len(next) == 0 {
			break
		}
	}
	return false
}
