package health

import (
	"fmt"
	"slices"
	"strings"
)

// mostNamed is as many switches as fit a line or two.
const mostNamed = 8

// Rejoining is the phase of a controller that has lost its memory.
const Rejoining = "rejoining"

// Troubles is what needs an operator's attention. Both cairnctl status and the console show its Warnings.
type Troubles struct {
	Controllers, Quorum  int
	Rejoining, Convicted []string
	Cuts                 [][2]string
	// Quarantined counts links, and Silent and Contested switches, of which only some may be named.
	Quarantined, Silent, Contested uint32
	SilentNames, ContestedNames    []string
	Unfiltered                     []string
}

// Warnings returns a line for each kind of trouble.
func (t Troubles) Warnings() []string {
	lines := []string{}
	warn := func(holds bool, format string, args ...any) {
		if holds {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	var pairs []string
	for _, pair := range t.Cuts {
		pairs = append(pairs, pair[0]+" and "+pair[1])
	}
	warn(len(t.Rejoining) > t.Controllers-t.Quorum,
		"RECOVERY NEEDED: too few are left to commit the rejoins of %s, unless their own data folders come back. Check that each has its volume mounted. "+
			"Only if their disks are gone for good, begin with 'cairnctl recover draft recovery --remove %[1]s'", strings.Join(t.Rejoining, ","))
	warn(len(pairs) > 0, "OUT OF TOUCH, so at most one of each pair is counted: %s", strings.Join(pairs, "; "))
	warn(len(t.Convicted) > 0, "CONVICTED: %s (see cairnctl accusations)", strings.Join(t.Convicted, ", "))
	warn(t.Quarantined > 0, "QUARANTINED links: %d (see cairnctl links)", t.Quarantined)
	warn(t.Contested > 0, "CONTESTED switches, whose keys two agents hold: %d (%s)", t.Contested, someOf(t.ContestedNames, t.Contested))
	warn(t.Silent > 0, "SILENT switches: %d (%s)", t.Silent, someOf(t.SilentNames, t.Silent))
	warn(len(t.Unfiltered) > 0, "%s", NoFilter(t.Unfiltered, mostNamed))
	return lines
}

// NoFilter returns the warning about waypoints that have no filter. It names at most so many.
func NoFilter(names []string, most int) string {
	if more := len(names) - most; more > 0 {
		names = append(names[:most:most], fmt.Sprintf("and %d more (see cairnctl audit)", more))
	}
	return fmt.Sprintf("NO FILTER at %s: a policy sends traffic there, but the bridge cairn-waypoint or cairn-ingress lacks its flows, or has a ct outside Cairn's zone", strings.Join(names, ", "))
}

func someOf(known []string, count uint32) string {
	names := slices.Clone(known[:min(len(known), mostNamed)])
	if len(names) < int(count) {
		names = append(names, "see cairnctl links for all")
	}
	return strings.Join(names, ", ")
}
