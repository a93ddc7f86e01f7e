package read

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	Waypoint         *int  `json:"waypoint"`
	FurtherWaypoints []int `json:"further_waypoints,omitempty"`
	// Unvouched has the index in Ports of each link whose two ends are absent.
	Unvouched []int `json:"unvouched,omitempty"`
}

func (a app) route() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "route SRC DST",
		Short:   "Show the route between two switches",
		Long:    "Route shows the cheapest route that the plan's policies allow, once f+1 controllers have signed it.",
		Example: "  cairnctl route ams-e1 fra-e7\n  cairnctl route ams-e1 fra-e7 --avoid ams-c2 --avoid-link fra-c1:eth3 --json",
		Args:    cobra.ExactArgs(2),
	}
	avoid := avoidFlags(cmd)
	return a.reading(cmd, func(c call) (report, error) {
		route, err := c.RouteAround(c.ctx, c.args[0], c.args[1], avoid, c.options...)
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
			r.Waypoint, r.FurtherWaypoints = &route.Waypoint, route.FurtherWaypoints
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
		switch n, first := slices.Index(r.FurtherWaypoints, i), r.Waypoint != nil && *r.Waypoint == i; {
		case first && len(r.FurtherWaypoints) == 0:
			step += " (meets the policy)"
		case first || n >= 0:
			step += fmt.Sprintf(" (waypoint %d of %d)", n+2, 1+len(r.FurtherWaypoints))
		}
		if slices.Contains(r.Unvouched, i) {
			step += " (UNVOUCHED: both ends of this link are silent)"
		}
		p.row("  "+name, step)
	}
}

// avoidFlags gives cmd the flags that fill in the result.
func avoidFlags(cmd *cobra.Command) *client.Avoid {
	avoid := new(client.Avoid)
	cmd.Flags().StringSliceVar(&avoid.Switches, "avoid", nil, "treat this `SWITCH` as down; may be repeated")
	cmd.Flags().Func("avoid-link", "treat the link at this `SWITCH:PORT` as down; may be repeated", func(text string) error {
		sw, port, ok := strings.Cut(text, ":")
		if !ok {
			return errors.New("name a link as SWITCH:PORT")
		}
		avoid.Links = append(avoid.Links, client.Port{Switch: sw, Port: port})
		return nil
	})
	return avoid
}
