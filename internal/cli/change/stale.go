package change

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// CheckUndoing objects to an edited copy of the exported network that would undo what has changed
// between that and the present one.
func CheckUndoing(exported, present, edited *netfile.Network) error {
	was, is, wanted := facts(exported), facts(present), facts(edited)
	var undone []string
	for _, side := range []map[string]string{was, is} {
		for thing := range side {
			if was[thing] != is[thing] && wanted[thing] != is[thing] {
				undone = append(undone, thing)
			}
		}
	}
	if len(undone) == 0 {
		return nil
	}
	slices.Sort(undone)
	return objectf("the folder would undo newer changes of %s", some(slices.Compact(undone), ", "))
}

// facts maps each thing in a network to all that the network says of it.
func facts(n *netfile.Network) map[string]string {
	all := map[string]string{}
	for _, s := range n.Switches {
		all["the switch "+s.Name] = fmt.Sprintln(s.Role, s.Position, s.Region)
	}
	for _, l := range n.Links {
		a, b := l.A+":"+l.APort, l.B+":"+l.BPort
		all["the link "+min(a, b)+" - "+max(a, b)] = netfile.FormatUint(l.Cost)
	}
	for _, p := range n.Policies {
		all[policyName(p)] = string(p.Via)
	}
	for _, s := range n.Services {
		all["the service "+s.Name] = fmt.Sprint(s)
	}
	return all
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
	listed := d.target().Index()
	for id := range ident.Switch(d.base.NumSwitches()) {
		s := d.base.Switch(id)
		at, kept := listed[s.Name]
		if !kept || d.namedSwitches[s.Name] {
			continue
		}
		row := d.network.Switches[at]
		if covered[s.Region] && row.Region != s.Region {
			lifted = append(lifted, fmt.Sprintf("move %s out of the region %q, which a policy names", s.Name, s.Region))
		}
		if row.Role == netfile.Firewall && s.Role != netfile.Firewall {
			lifted = append(lifted, fmt.Sprintf("count %s as a firewall", s.Name))
		}
	}
	if len(lifted) == 0 {
		return nil
	}
	return objectf("it would %s", some(lifted, ", and "))
}
