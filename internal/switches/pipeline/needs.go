package pipeline

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Needs say which flows Cairn derives from the operator's in a filter's bridge. The zero value has none.
type Needs struct {
	// Screened has the lines that pass it as the ingress filter, and WaypointLines says that some pass it as the waypoint's.
	Screened      []ScreenedLine
	WaypointLines bool
	// Guards is for the kernel's datapath.
	Guards bool
}

// Equal reports whether two are the same.
func (n Needs) Equal(other Needs) bool {
	return n.WaypointLines == other.WaypointLines && n.Guards == other.Guards && slices.Equal(n.Screened, other.Screened)
}

// Needs returns those of the ingress filter, and of the waypoint's.
func (c *Compiler) Needs() (ingress, waypoint Needs) {
	ingress.Guards, waypoint.Guards = c.sw.Kernel, c.sw.Kernel
	for v, t := range c.sw.Tickets.Held {
		switch at := v.Rule.Claim.Circuit; {
		case v.Payload.Prefix.IsValid():
		case !v.Screen:
			waypoint.WaypointLines = c.sw.Waypoint.Filter.Port != 0
		case c.sw.Ports[at.Port].Screen.Port != 0:
			ingress.Screened = append(ingress.Screened, ScreenedLine{at, t})
		}
	}
	slices.SortFunc(ingress.Screened, func(a, b ScreenedLine) int { return cmp.Compare(a.Ticket.lineMark(), b.Ticket.lineMark()) })
	return ingress, waypoint
}

// Flows returns those for a bridge with the operator's. Those of one [Bundle] must be written together.
func (n Needs) Flows(operators []openflow.Flow) (flows []openflow.Flow) {
	if len(operators) == 0 {
		return nil
	}
	if n.Guards {
		flows = guards(operators)
	}
	if n.WaypointLines {
		const kind = waypointZones | screenZones
		flows = append(flows, gates(waypointZones|ofLine.Mask(), kind|ofLine.Mask(), operators, true)...)
	}
	atPort := map[string][]openflow.Flow{}
	for _, l := range n.Screened {
		if _, known := atPort[l.Port]; !known {
			atPort[l.Port] = forSource(operators, SourceAtFilter(l.Port))
		}
		flows = append(flows, l.flows(atPort[l.Port])...)
	}
	return flows
}

// IsDerivedFlow reports whether a flow is of a kind that [Needs.Flows] returns.
func IsDerivedFlow(f openflow.Flow) bool { return f.Cookie == cookie && (isForLines(f) || isGuard(f)) }

// Bundle names derived flows that stand or fall together: a screened line's, the waypoint's gates, or the guards.
type Bundle uint64

// BundleOf returns a derived flow's.
func BundleOf(f openflow.Flow) Bundle {
	value, _ := f.Match.Bits(openflow.Mark)
	return Bundle(value & lineTicket)
}

// Bundle returns that of the line's flows.
func (l ScreenedLine) Bundle() Bundle { return Bundle(l.Ticket.lineMark()) }
