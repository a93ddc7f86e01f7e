package read

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
)

type hopReport struct {
	tag
	At           string       `json:"at"`
	Found        bool         `json:"found"`
	Port         string       `json:"port"`
	Next         string       `json:"next"`
	Target       string       `json:"target"`
	PastWaypoint bool         `json:"past_waypoint"`
	Segment      int          `json:"segment,omitempty"`
	Unvouched    bool         `json:"unvouched,omitempty"`
	EqualCost    []portReport `json:"equal_cost,omitempty"`
}

type portReport struct {
	Port string `json:"port"`
	Next string `json:"next"`
}

func (a app) nextHop() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "next-hop SRC DST",
		Short: "Show where a switch sends a packet",
		Long: `Next-hop shows where a packet from SRC to DST goes next. Under a policy a route may
cross one switch twice, so the answer depends on whether the packet has passed its waypoint.`,
		Example: "  cairnctl next-hop ams-e1 fra-e7 --all\n  cairnctl next-hop ams-e1 fra-e7 --at ams-c2 --past-waypoint",
		Args:    cobra.ExactArgs(2),
	}
	packet := client.Packet{Avoid: avoidFlags(cmd)}
	cmd.Flags().StringVar(&packet.At, "at", "", "the switch that holds the packet (default SRC)")
	cmd.Flags().BoolVar(&packet.PastWaypoint, "past-waypoint", false, "the packet has been through the switch that its policy demands")
	cmd.Flags().IntVar(&packet.Segment, "segment", 0, "under a policy of several roles, the one that the packet comes to --at in, counting from 1")
	all := cmd.Flags().Bool("all", false, "list all equal-cost next hops")
	return a.reading(cmd, func(c call) (_ report, err error) {
		packet.Src, packet.Dst = c.args[0], c.args[1]
		var hop client.Hops
		if *all {
			hop, err = c.NextHops(c.ctx, packet, c.options...)
		} else {
			hop.Hop, err = c.NextHop(c.ctx, packet, c.options...)
		}
		if err != nil {
			return nil, err
		}
		r := hopReport{tagOf(hop.AsOf), cmp.Or(packet.At, packet.Src), hop.Found, hop.Port, hop.Next, hop.Target, hop.PastWaypoint, hop.Segment, hop.Unvouched, nil}
		for _, step := range hop.EqualCost {
			r.EqualCost = append(r.EqualCost, portReport(step))
		}
		return r, nil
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
	if r.Segment > 0 && r.Next != "" {
		p.line("ask there with --segment %d", r.Segment)
	}
	for i, step := range r.EqualCost {
		if i > 0 {
			p.line("or, at equal cost, out of port %s to %s", step.Port, step.Next)
		}
	}
	if r.Unvouched {
		p.line("UNVOUCHED: every way on from here crosses a link whose two ends are silent")
	}
}

type tableReport struct {
	tag
	Switch  string                        `json:"switch"`
	Entries []message[*client.TableEntry] `json:"entries"`
}

func (a app) nextHops() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "next-hop-table SWITCH",
		Short: "Show a switch's next hop for every destination",
		Long: `Next-hop-table lists every destination that SWITCH can reach. COST, PORT, NEXT and WAYPOINT are for
packets that start at SWITCH, under the plan's policies. TRANSIT is the port for a packet that is
passing through, on a segment that ends at that destination.`,
		Example: "  cairnctl next-hop-table ams-c2\n  cairnctl next-hop-table ams-c2 --avoid ams-c1 --json",
		Args:    cobra.ExactArgs(1),
	}
	avoid := avoidFlags(cmd)
	return a.reading(cmd, func(c call) (report, error) {
		entries, asOf, err := c.NextHopTable(c.ctx, c.args[0], avoid, c.options...)
		if err != nil {
			return nil, err
		}
		return tableReport{tagOf(asOf), c.args[0], messages(entries)}, nil
	})
}

func (r tableReport) print(p *printer) {
	r.tag.print(p)
	p.row("DESTINATION", "COST", "PORT", "NEXT", "WAYPOINT", "TRANSIT", "")
	for _, entry := range r.Entries {
		e, waypoint, note := entry.of, "", ""
		switch hop := e.Hop; {
		case len(e.Waypoints) > 0:
			waypoint, note = strings.Join(e.Waypoints, ","), "by the transit port of each"
		case hop == nil:
			note = "no route meets the policy"
		case hop.PastWaypoint:
			waypoint = r.Switch
		case hop.Target != e.Dst:
			waypoint = hop.Target
		}
		if e.Hop.GetUnvouched() {
			note = "UNVOUCHED"
		}
		p.row(e.Dst, orDash(e.Cost), orDash(e.Hop.GetPort()), orDash(e.Hop.GetNext()), orDash(waypoint), orDash(e.Transit.GetPort()), note)
	}
}
