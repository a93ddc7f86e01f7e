package read

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

type switchReport struct {
	tag
	Switch message[*client.Switch] `json:"switch"`
	client.Conditions
}

func (a app) oneSwitch() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:   "switch NAME",
		Short: "Show a switch, its last report, its faults and its links",
		Args:  cobra.ExactArgs(1),
	}, func(c call) (report, error) {
		sw, asOf, err := c.Switch(c.ctx, c.args[0], c.options...)
		if err != nil {
			return nil, err
		}
		conditions, _, err := c.Conditions(c.ctx, sw.Name, append(c.options, client.At(asOf.Version))...)
		if err != nil {
			return nil, err
		}
		return switchReport{tagOf(asOf), message[*client.Switch]{sw}, conditions}, nil
	})
}

const fullLine = "FULL: its flows have reached the view's limit, so it may have others that are not shown"

const contestedLine = "CONTESTED: two agents hold its key, so its flows are in doubt, and no route uses it until it has a new key"

func (r switchReport) print(p *printer) {
	sw := r.Switch.of
	r.tag.print(p)
	p.line("%s: %s switch in %s, key generation %d, flows %d", sw.Name, sw.Role, sw.Region, sw.KeyGeneration, sw.FlowCount)
	p.line("last report: %s (boot %d, seq %d)", when(sw.LastReport), sw.Boot, sw.Seq)
	if sw.Silent {
		p.line("SILENT: it has missed its heartbeats, so what the view says of it may be out of date")
	}
	if sw.Absent {
		p.line("ABSENT: it has stayed silent while other switches were heard, and vouches for none of its links")
	}
	if sw.Restored {
		p.line("RESTORED: it has not been heard in full since a recovery or a new key, so its flows may not be as reported")
	}
	if sw.Contested {
		p.line(contestedLine)
	}
	if sw.FlowsFull {
		p.line(fullLine)
	}
	if sw.Revoked {
		p.line("REVOKED: its key is no longer accepted, and no route uses it")
	}
	if sw.Drained {
		p.line("DRAINED: no route uses it")
	}
	if r.NotFinalized {
		p.line("the upgrade is not finalized, so the view does not show its faults, or whether it has been moved")
	} else if !r.Forwards {
		p.line("no services: %v", fabric.NotForwarding)
	}
	for _, f := range r.Faults {
		p.line("FAULT at %s: %s", endText(sw.Name, f.Port, 0), f.Why)
	}
	printLinks(p, messages(sw.Links))
}

// obstacle is why a usable link carries no service.
type obstacle struct {
	Switch string `json:"switch"`
	client.Fault
}

// obstaclesOf returns those at a link's ends.
func obstaclesOf(l *client.Link, conditions map[string]client.Conditions) (found []obstacle) {
	if conditions[l.A].NotFinalized {
		return nil
	}
	for _, end := range [...][2]string{{l.A, l.APort}, {l.B, l.BPort}} {
		if fault, has := conditions[end[0]].Fault(end[1], "no_room", "gate_shut"); l.Usable && !conditions[end[0]].Forwards {
			found = append(found, obstacle{end[0], client.Fault{Kind: fabric.NotForwarding.Name(), Why: fabric.NotForwarding.String()}})
		} else if l.Usable && has {
			found = append(found, obstacle{end[0], fault})
		}
	}
	return found
}

func printObstacles(p *printer, obstacles []obstacle) {
	for _, o := range obstacles {
		p.line("no services at %s: %s", endText(o.Switch, o.Port, 0), o.Why)
	}
}

func printLinks(p *printer, links []message[*client.Link]) {
	if len(links) == 0 {
		return
	}
	p.row()
	p.row("SWITCH", "PORT", "PEER", "PEER PORT", "COST", "FLOOR", "STATE")
	for _, link := range links {
		l := link.of
		p.row(l.A, l.APort, l.B, l.BPort, orDash(l.Cost), orDash(l.Floor), cmp.Or(l.Why, usability(l)))
	}
}

func usability(l *client.Link) string {
	if l.Unvouched {
		return "unvouched: both ends are silent, so only routes with no other way use it"
	}
	if l.UnsteadyUntil != nil {
		return "usable, but unsteady: it is flapping or lossy, so services keep off it where they can until " + when(l.UnsteadyUntil)
	}
	return "usable"
}

type linkReport struct {
	tag
	Link      message[*client.Link] `json:"link"`
	Obstacles []obstacle            `json:"obstacles,omitempty"`
}

func (a app) link() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:   "link SWITCH PORT",
		Short: "Show the link at a port, and why it is not in use",
		Args:  cobra.ExactArgs(2),
	}, func(c call) (report, error) {
		link, asOf, err := c.Link(c.ctx, c.args[0], c.args[1], c.options...)
		if err != nil {
			return nil, err
		}
		conditions := map[string]client.Conditions{}
		for _, sw := range [...]string{link.A, link.B} {
			if conditions[sw], _, err = c.Conditions(c.ctx, sw, append(c.options, client.At(asOf.Version))...); err != nil {
				return nil, err
			}
		}
		return linkReport{tagOf(asOf), message[*client.Link]{link}, obstaclesOf(link, conditions)}, nil
	})
}

// planned returns the words for a link's ducts and capacity.
func planned(l *client.Link) string {
	return netfile.Ducts(l.GetDucts()).Phrase() + netfile.Rate(l.GetCapacity()).Phrase()
}

func (r linkReport) print(p *printer) {
	l := r.Link.of
	r.tag.print(p)
	p.line("%s port %s to %s port %s: cost %v, floor %v%s", l.A, l.APort, l.B, l.BPort, orDash(l.Cost), orDash(l.Floor), planned(l))
	if l.Usable {
		p.line("%s", usability(l))
	} else {
		p.line("not in use: %s", l.Why)
	}
	printObstacles(p, r.Obstacles)
}

type linksReport struct {
	tag
	Total    int                       `json:"total"`
	Usable   int                       `json:"usable"`
	Links    []message[*client.Link]   `json:"links"`
	Silent   []string                  `json:"silent_switches"`
	Policies []message[*client.Policy] `json:"policies"`
	// Obstacles leaves out the links between two switches that both take no services.
	Obstacles []obstacle `json:"obstacles,omitempty"`
	// Faults has those of whole switches that no service's status need show.
	Faults  []obstacle                  `json:"faults,omitempty"`
	Fullest []message[*client.LinkLoad] `json:"fullest,omitempty"`
}

func (a app) links() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "links",
		Short: "List the links that are fullest, unvouched, unsteady, not in use or shut to services, the silent switches and the policies",
		Args:  cobra.NoArgs,
	}
	all := cmd.Flags().Bool("all", false, "list the usable links too")
	fullest := cmd.Flags().Uint32("fullest", 10, "list this many of the links whose capacity is most reserved; up to 1000")
	return a.reading(cmd, func(c call) (report, error) {
		asOf, err := c.Hold(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		c.options = append(c.options, client.At(asOf.Version))
		var conditions map[string]client.Conditions
		var conditionsErr error
		var asking sync.WaitGroup
		asking.Go(func() { conditions, _, conditionsErr = c.AllConditions(c.ctx, c.options...) })
		network, _, err := c.Network(c.ctx, c.options...)
		if asking.Wait(); cmp.Or(err, conditionsErr) != nil {
			return nil, cmp.Or(err, conditionsErr)
		}
		unusable := slices.DeleteFunc(slices.Clone(network.Links), (*client.Link).GetUsable)
		r := linksReport{tagOf(asOf), len(network.Links), len(network.Links) - len(unusable), nil, []string{}, messages(network.Policies), nil, nil, nil}
		if *fullest > 0 && slices.ContainsFunc(network.Links, func(l *client.Link) bool { return l.Capacity != 0 }) {
			loads, _, err := c.FullestLinks(c.ctx, *fullest, c.options...)
			if err != nil {
				return nil, err
			}
			r.Fullest = messages(loads)
		}
		listed := map[obstacle]bool{}
		for _, l := range network.Links {
			for _, o := range obstaclesOf(l, conditions) {
				if !listed[o] && (conditions[l.A].Forwards || conditions[l.B].Forwards) {
					listed[o], r.Obstacles = true, append(r.Obstacles, o)
				}
			}
		}
		r.Links = messages(slices.DeleteFunc(network.Links, func(l *client.Link) bool { return l.Usable && !l.Unvouched && l.UnsteadyUntil == nil && !*all }))
		for _, sw := range network.Switches {
			for _, fault := range conditions[sw.Name].Faults {
				if fault.Kind == "foreign_flows" || fault.Kind == "table_full" || fault.Kind == "host_open" {
					r.Faults = append(r.Faults, obstacle{sw.Name, fault})
				}
			}
			if sw.Silent {
				r.Silent = append(r.Silent, sw.Name)
			}
		}
		return r, nil
	})
}

func (r linksReport) print(p *printer) {
	r.tag.print(p)
	p.line("%d of %d links are usable", r.Usable, r.Total)
	if len(r.Silent) > 0 {
		p.line("silent switches: %s", strings.Join(r.Silent, " "))
	}
	for _, policy := range r.Policies {
		p.line("policy from %s to %s: %s", policy.of.FromRegion, policy.of.ToRegion, policyState(policy.of))
	}
	for _, f := range r.Faults {
		p.line("FAULT at %s: %s", f.Switch, f.Why)
	}
	printObstacles(p, r.Obstacles)
	printLinks(p, r.Links)
	if len(r.Fullest) > 0 {
		p.row()
		p.row("FROM", "PORT", "TO", "PORT", "CAPACITY", "RESERVED", "FULL")
	}
	for _, load := range r.Fullest {
		l := load.of
		p.row(l.From, l.FromPort, l.To, l.ToPort, netfile.Rate(l.Capacity), netfile.Rate(l.Reserved), lookup.Fullness(l))
	}
}

type flowsReport struct {
	tag
	Switch    string                  `json:"switch"`
	Flows     []message[*client.Flow] `json:"flows"`
	Full      bool                    `json:"flows_full"`
	Contested bool                    `json:"contested,omitempty"`
}

func (a app) flows() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:   "flows SWITCH",
		Short: "List a switch's flows, and what Cairn has installed there, proved complete",
		Args:  cobra.ExactArgs(1),
	}, func(c call) (report, error) {
		sw, asOf, err := c.Switch(c.ctx, c.args[0], c.options...)
		if err != nil {
			return nil, err
		}
		flows, _, err := c.Flows(c.ctx, c.args[0], append(c.options, client.At(asOf.Version))...)
		if err != nil {
			return nil, err
		}
		return flowsReport{tagOf(asOf), c.args[0], messages(flows), sw.FlowsFull, sw.Contested}, nil
	})
}

func (r flowsReport) print(p *printer) {
	r.tag.print(p)
	if r.Contested {
		p.line(contestedLine)
	}
	if r.Full {
		p.line(fullLine)
	}
	if len(r.Flows) == 0 {
		p.line("%s has no flows", r.Switch)
		return
	}
	// Entries come last.
	own := len(slices.DeleteFunc(slices.Clone(r.Flows), func(f message[*client.Flow]) bool { return f.of.Entry != "" }))
	if own > 0 {
		p.row("TABLE", "PRIORITY", "PREFIX", "IN PORT", "LABEL", "OTHER", "ACTIONS")
	}
	for i, flow := range r.Flows {
		f := flow.of
		if i == own {
			p.row()
			p.row("ENTRY", "SERVICE", "MATCH", "ACTIONS")
		}
		if f.Entry != "" {
			p.row(f.Entry, orDash(f.Service), f.OtherMatch, strings.Join(f.Actions, ","))
		} else {
			p.row(f.Table, f.Priority, orDash(f.Prefix), orDash(f.InPort), orDash(f.Label), orDash(f.OtherMatch), cmp.Or(strings.Join(f.Actions, ","), "drop"))
		}
	}
}
