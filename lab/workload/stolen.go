package workload

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Stolen names the switch whose key the faults give to the liars, or is empty if there is none.
func Stolen(faults []Fault) string {
	for _, f := range faults {
		if f.Lie.Stolen != "" {
			return f.Lie.Stolen
		}
	}
	return ""
}

// nameStolen checks that the faults steal at most one key, of a switch of the network. A jam that names
// none gets the one that another lie names, or else the last switch's.
func nameStolen(faults []Fault, n *netfile.Network) error {
	stolen := Stolen(faults)
	if _, known := n.Index()[stolen]; stolen != "" && !known {
		return fmt.Errorf("%s: there is no switch %.80q to steal a key from", FaultsFile, stolen)
	}
	if stolen == "" && len(n.Switches) > 0 {
		stolen = n.Switches[len(n.Switches)-1].Name
	}
	for i := range faults {
		switch lie := &faults[i].Lie; {
		case lie.Stolen != "" && lie.Stolen != stolen:
			return fmt.Errorf("%s: the liars have one stolen key, but both %s and %.80q are named", FaultsFile, stolen, lie.Stolen)
		case lie.Kind == Jam:
			lie.Stolen = stolen
		}
	}
	return nil
}
