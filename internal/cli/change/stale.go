package change

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// CheckUndoing objects to an edited copy of the exported network that would undo what has changed
// between that and the present one.
func CheckUndoing(exported, present, edited *netfile.Network) error {
	changed := differing(exported, present)
	undone := slices.DeleteFunc(differing(edited, present), func(thing string) bool {
		_, found := slices.BinarySearch(changed, thing)
		return !found
	})
	return objectTo("undone", undone, "the folder would undo newer changes of %s", some(undone, ", "))
}

// CheckRedoing objects to every edit in a folder that is several changes behind the plan. One of those may have
// made the edit and another taken it back, which CheckUndoing cannot see.
func CheckRedoing(present, edited *netfile.Network) error {
	things := differing(edited, present)
	return objectTo("redone", things, "one of those changes may have taken back what the folder says of %s", some(things, ", "))
}

// differing lists in order the things of which two networks do not say the same.
func differing(a, b *netfile.Network) (things []string) {
	inA, inB := facts(a), facts(b)
	for thing, said := range inA {
		if inB[thing] != said {
			things = append(things, thing)
		}
		delete(inB, thing)
	}
	things = slices.AppendSeq(things, maps.Keys(inB))
	slices.Sort(things)
	return things
}

// facts maps each thing in a network to all that the network says of it.
func facts(n *netfile.Network) map[string]string {
	all := map[string]string{}
	for _, s := range n.Switches {
		all["the switch "+s.Name] = fmt.Sprintln(s.Role, s.Position, s.Region)
	}
	for _, l := range n.Links {
		all[linkName(l)] = netfile.FormatUint(l.Cost)
		if l.Ducts != "" {
			all["the duct of "+linkName(l)] = string(l.Ducts)
		}
		if l.Capacity != 0 {
			all["the capacity of "+linkName(l)] = l.Capacity.String()
		}
	}
	for _, p := range n.Policies {
		all[policyName(p)] = string(p.Via)
	}
	for _, s := range n.Services {
		all["the service "+s.Name] = fmt.Sprint(s)
	}
	return all
}

func linkName(l netfile.Link) string {
	a, b := l.A+":"+l.APort, l.B+":"+l.BPort
	return "the link " + min(a, b) + " - " + max(a, b)
}

func policyName(p netfile.Policy) string {
	return fmt.Sprintf("the policy from %s to %s", p.FromRegion, p.ToRegion)
}

// CheckPolicies objects if the network from SetNetwork takes routes out from under a policy, and no
// later call asked for that by name. It is for a network that may be older than the plan.
func (d *Draft) CheckPolicies() error {
	var lifted []string
	covered := map[string]bool{}
	for _, p := range d.base.Policies() {
		covered[p.FromRegion], covered[p.ToRegion] = true, true
		switch i := slices.IndexFunc(d.target().Policies, func(x netfile.Policy) bool { return regions(x) == regions(p) }); {
		case d.namedPolicies[regions(p)]:
		case i < 0:
			lifted = append(lifted, "remove "+policyName(p))
		case d.network.Policies[i].Via != p.Via:
			lifted = append(lifted, fmt.Sprintf("send %s via %s", policyName(p), d.network.Policies[i].Via))
		}
	}
	for _, row := range d.target().Switches {
		if d.namedSwitches[row.Name] {
			continue
		}
		var was netfile.Switch
		if id, known := d.base.Named(row.Name); known {
			was = d.base.Switch(id).Row()
		}
		if covered[was.Region] && row.Region != was.Region {
			lifted = append(lifted, fmt.Sprintf("move %s out of the region %q, which a policy names", row.Name, was.Region))
		}
		if row.Role.Middlebox() && was.Role != row.Role {
			lifted = append(lifted, fmt.Sprintf("count %s as a %s", row.Name, row.Role))
		}
	}
	return objectTo("lifted", lifted, "it would %s", some(lifted, ", and "))
}
