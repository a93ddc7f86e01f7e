package trace

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Standby is what would become of a service's packet if a hop of its path failed, with all its parallel links.
type Standby struct {
	End
	// Ways is empty if the hop has no backup path. Otherwise it has that, which ends as Rejoined if it works.
	Ways []Way
}

// Standbys returns one for each hop of a service's path on a way.
func Standbys(n *Snapshot, w Way) (all []Standby) {
	for _, s := range w.Steps {
		if s.deed == toLink {
			all = append(all, Standby{End{s.Switch, s.out}, (&follower{Snapshot: n}).standby(s.Switch, s.crossing, s.rule)})
		}
	}
	return all
}

func (f *follower) standby(sw string, x fabric.Crossing, rule *segment.Rule) []Way {
	hops := f.backup(x)
	if hops == nil {
		return nil
	}
	steps, at := f.detour(nil, Step{End: End{Switch: sw}, Bridge: foreign.Cairns, entered: true, carriage: carriage{rule: rule}}, x.Switch, hops)
	return []Way{{Steps: append(steps, at), Fate: fateOnBackup(f.fabric(), x)}}
}

func fateOnBackup(fab *fabric.Fabric, x fabric.Crossing) Fate {
	if fab.Standby(x).Carries() {
		return Rejoined
	}
	_, hops := fab.Backup(x)
	switch _, state := fab.Travel(x.Switch, hops); {
	case state.Carries():
		return Astray
	case state == fabric.Down:
		return LinkDown
	}
	return LinkShut
}

// checkProtections judges each backup path of a switch, whether packets take it now or not. It counts the hops that have any.
func (a *auditor) checkProtections(id ident.Switch) {
	fab, name := a.fabric(), a.plan.Switch(id).Name
	if fab == nil {
		return
	}
	worst, astray := map[segment.Adjacency]Fate{}, []fabric.BackupKey(nil)
	for _, e := range a.Switch(name).entries {
		item, _ := e.Item()
		backup, is := item.(segment.Backup)
		key := fabric.KeyOf(backup)
		if !is || len(fab.Links(id, key.Hop)) == 0 {
			continue // Its link has left the plan, and so no packet takes it.
		}
		fate := fateOnBackup(fab, fabric.Crossing{Switch: id, BackupKey: key})
		if fate == Astray {
			astray = append(astray, key)
		}
		if was := worst[key.Hop]; was == "" || was == Rejoined || fate == Astray {
			worst[key.Hop] = fate
		}
	}
	for fate := range maps.Values(worst) {
		if a.Protections++; fate != Rejoined && fate != Astray {
			a.Unready++
		}
	}
	slices.SortFunc(astray, func(x, y fabric.BackupKey) int {
		return cmp.Or(cmp.Compare(x.Hop, y.Hop), cmp.Compare(x.Next, y.Next), cmp.Compare(x.Class, y.Class))
	})
	for _, key := range slices.CompactFunc(astray, func(x, y fabric.BackupKey) bool { return x.Hop == y.Hop }) {
		port := a.plan.Link(fab.Links(id, key.Hop)[0]).From(id).Port
		way := a.standby(name, fabric.Crossing{Switch: id, BackupKey: key}, new(segment.Rule))[0]
		a.findings = append(a.findings, Finding{Fault: BrokenProtection, Packet: Packet{End: End{name, port}}, Way: way})
	}
}
