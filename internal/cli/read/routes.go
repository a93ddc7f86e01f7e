package read

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
)

type routeReport struct {
	tag
	Src string `json:"src"`
	Dst string `json:"dst"`
	// Cost is nil if there is no route.
	Cost  *uint64  `json:"cost"`
	Path  []string `json:"path"`
	Ports []string `json:"ports"`
	// Waypoint is the index in Path of the switch that meets the policy, if one applies.
	Waypoint *int `json:"waypoint"`
	// Unvouched has the index in Ports of each link whose two ends are absent.
	Unvouched []int `json:"unvouched,omitempty"`
}

func (a app) route() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:     "route SRC DST",
		Short:   "Show the route between two switches",
		Long:    "Route shows the cheapest route that the plan's policies allow, once f+1 controllers have signed it.",
		Example: "  cairnctl route ams-e1 fra-e7\n  cairnctl route ams-e1 fra-e7 --json",
		Args:    cobra.ExactArgs(2),
	}, func(c call) (report, error) {
		route, err := c.Route(c.ctx, c.args[0], c.args[1], c.options...)
		if err != nil {
			return nil, err
		}
		r := routeReport{
			tag: tagOf(route.AsOf), Src: c.args[0], Dst: c.args[1],
			Path: append([]string{}, route.Path...), Ports: append([]string{}, route.Ports...), Unvouched: route.Unvouched,
		}
		if route.Found {
			r.Cost = &route.Cost
		}
		if route.Waypoint != client.NoWaypoint {
			r.Waypoint = &route.Waypoint
		}
		return r, nil
	})
}

func (r routeReport) print(p *printer) {
	r.tag.print(p)
	if r.Cost == nil {
		p.line("no route from %s to %s", r.Src, r.Dst)
		return
	}
	p.line("cost %d, hops %d", *r.Cost, len(r.Ports))
	for i, name := range r.Path {
		step := "arrives"
		if i < len(r.Ports) {
			step = "out " + r.Ports[i]
		}
		if r.Waypoint != nil && *r.Waypoint == i {
			step += " (meets the policy)"
		}
		if slices.Contains(r.Unvouched, i) {
			step += " (UNVOUCHED: both ends of this link are silent)"
		}
		p.row("  "+name, step)
	}
}

type hopReport struct {
	tag
	At           string `json:"at"`
	Found        bool   `json:"found"`
	Port         string `json:"port"`
	Next         string `json:"next"`
	Target       string `json:"target"`
	PastWaypoint bool   `json:"past_waypoint"`
	Unvouched    bool   `json:"unvouched,omitempty"`
}

func (a app) nextHop() *cobra.Command {
	var packet client.Packet
	cmd := &cobra.Command{
		Use:   "next-hop SRC DST",
		Short: "Show where a switch sends a packet",
		Long: `Next-hop shows where a packet from SRC to DST goes next. Under a policy a route may
cross one switch twice, so the answer depends on whether the packet has passed its waypoint.`,
		Example: "  cairnctl next-hop ams-e1 fra-e7\n  cairnctl next-hop ams-e1 fra-e7 --at ams-c2 --past-waypoint",
		Args:    cobra.ExactArgs(2),
	}
	cmd.Flags().StringVar(&packet.At, "at", "", "the switch that holds the packet (default SRC)")
	cmd.Flags().BoolVar(&packet.PastWaypoint, "past-waypoint", false, "the packet has been through the switch that its policy demands")
	return a.reading(cmd, func(c call) (report, error) {
		packet.Src, packet.Dst = c.args[0], c.args[1]
		hop, err := c.NextHop(c.ctx, packet, c.options...)
		if err != nil {
			return nil, err
		}
		return hopReport{tagOf(hop.AsOf), cmp.Or(packet.At, packet.Src), hop.Found, hop.Port, hop.Next, hop.Target, hop.PastWaypoint, hop.Unvouched}, nil
	})
}

func (r hopReport) print(p *printer) {
	r.tag.print(p)
	switch {
	case !r.Found:
		p.line("no route: %s drops the packet", r.At)
	case r.Next == "":
		p.line("the packet has arrived at %s", r.At)
	default:
		p.line("%s sends it out of port %s to %s, towards %s", r.At, r.Port, r.Next, r.Target)
	}
	if r.Unvouched {
		p.line("UNVOUCHED: every way on from here crosses a link whose two ends are silent")
	}
}
