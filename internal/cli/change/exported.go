package change

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// CheckUnrevoked refuses to found a cluster with a switch that its folder marks as revoked.
func CheckUnrevoked(n *netfile.Network) error {
	return refuseMarked(slices.Sorted(maps.Keys(n.Revoked)))
}

// checkMarks refuses a switch that the folder marks as revoked, if the change would leave it in use with no new key.
// A switch that the plan does not know may be one whose enrolment and revocation a recovery lost, so no key counts as new for it.
func (d *Draft) checkMarks() error {
	var marked []string
	for _, name := range slices.Sorted(maps.Keys(d.target().Revoked)) {
		id, known := d.base.Named(name)
		if known {
			s := d.base.Switch(id)
			key, given := d.switchKeys[name]
			if s.Revoked || d.revoked[name] || given && key != s.Key(s.Generation).Public() {
				continue
			}
		}
		marked = append(marked, name)
	}
	return refuseMarked(marked)
}

func refuseMarked(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%s marks %s as revoked, and the plan would have it in use; delete its row and its links or, once it has a new key, empty its cell under revoked",
		netfile.SwitchesFile, some(names, ", "))
}

// CheckFloors objects to a folder from 'cairnctl export csv' that would make floors of the costs which the switches gave their links that day.
func CheckFloors(present, n *netfile.Network) error {
	if len(n.AboveFloor) == 0 {
		return nil
	}
	var raised []string
	planned := facts(present)
	for _, l := range n.AboveFloor {
		if planned[linkName(l)] != netfile.FormatUint(l.Cost) {
			raised = append(raised, linkName(l))
		}
	}
	return objectTo("raised", raised, "%s gives a cost above the floor for %s. That would become the floor, and quarantine the link if its own cost falls again. "+
		"Edit a folder from 'cairnctl plan export' instead", netfile.LinksFile, some(raised, ", "))
}
