package read

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

var errAudit = errors.New("the flows have faults")

// ErrInDoubt ends an audit that found no fault, but may have missed one.
var ErrInDoubt = errors.New("no fault was found, but not everything could be followed")

type auditReport struct {
	tag
	Packets    int             `json:"packets"`
	Unfollowed int             `json:"unfollowed"`
	Bypasses   int             `json:"bypasses"`
	Leaks      int             `json:"leaks"`
	Loops      int             `json:"loops"`
	BlackHoles int             `json:"black_holes"`
	Findings   []findingReport `json:"findings"`
	// Protections counts the ports whose backup paths were followed.
	Protections        int `json:"protections"`
	UnreadyProtections int `json:"unready_protections"`
	BrokenProtections  int `json:"broken_protections"`
	BrokenConstraints  int `json:"broken_constraints,omitempty"`
	// Unfiltered has the waypoints that have no filter.
	Unfiltered []string `json:"unfiltered_waypoints"`
	// PastAppliances is the part of Unfollowed that has no other doubt.
	PastAppliances int `json:"past_appliances,omitempty"`
	// MissingFences is always 0. Programs that read it keep working.
	MissingFences int `json:"missing_fences"`
	// Each caveat counts as unfollowed.
	caveats
}

type findingReport struct {
	Service string `json:"service"`
	Switch  string `json:"switch"`
	InPort  string `json:"in_port"`
	VLAN    uint16 `json:"vlan,omitempty"`
	Label   uint64 `json:"label,string"`
	Address string `json:"address"`
	// EthType is set for a frame that is not IP.
	EthType string `json:"eth_type,omitempty"`
	wayReport
}

func (a app) audit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List the firewall bypasses, leaks, loops and black holes in the certified flows",
		Long: "Audit follows packets for every service and every flow, whoever installed it. It lists the worst faults\n" +
			"first, each with a packet that `cairnctl trace` can show, and exits with status 1 if there are any.\n" +
			"If there are none but it could not follow everything, the status is 3. It also names the waypoints\n" +
			"that have no filter, and the switches that still hold rules from before Cairn had a bridge of its own.",
		Example: "  cairnctl audit\n  cairnctl audit --limit 1000 --json",
		Args:    cobra.NoArgs,
	}
	limit := cmd.Flags().Uint("limit", 50, "list at most this many faults; all are counted")
	return a.reading(cmd, func(c call) (report, error) {
		p, asOf, err := c.holdPlan()
		if err != nil {
			return nil, err
		}
		state, _, err := c.State(c.ctx, client.State{}, nil, c.options...)
		if err != nil {
			return nil, err
		}
		v := opaque.Open(state)
		network, err := lookup.NetworkOf(v)
		if err != nil {
			return nil, err
		}
		snapshot, switches, links := trace.NewSnapshot(), network.Switches(), network.Links()
		snapshot.View = func() *view.View { return v }
		for _, l := range links {
			snapshot.AddLink(l)
		}
		if err := c.readFlows("", snapshot); err != nil {
			return nil, err
		}
		written, err := c.written(p)
		if err != nil {
			return nil, err
		}
		tally := auditTally{limit: *limit, counts: map[trace.Fault]int{}}
		coverage := trace.Audit(p, snapshot, tally.add, written...)
		r := auditReport{
			tag: tagOf(asOf), Packets: coverage.Packets, Unfollowed: coverage.Unfollowed, PastAppliances: coverage.PastAppliances, Findings: tally.worst(),
			Bypasses: tally.counts[trace.Bypass], Loops: tally.counts[trace.Loop], BlackHoles: tally.counts[trace.BlackHole],
			Leaks: tally.counts[trace.Leak], BrokenConstraints: tally.counts[trace.BrokenConstraint],
			Protections: coverage.Protections, UnreadyProtections: coverage.Unready, BrokenProtections: tally.counts[trace.BrokenProtection],
		}
		if r.Unfiltered, _, err = c.Unfiltered(c.ctx, c.options...); err != nil {
			return nil, err
		}
		r.note(asOf.Time, switches, links)
		r.noteUnseen(p, switches, snapshot)
		if r.NotFinalized {
			r.Unfollowed++
		}
		if r.Unfollowed += len(r.Full) + len(r.Unheard) + len(r.Contested); len(tally.counts) > 0 {
			return r, errAudit
		}
		if r.Unfollowed > 0 {
			return r, ErrInDoubt
		}
		return r, nil
	})
}

var worstFirst = [...]trace.Fault{trace.Bypass, trace.Leak, trace.BrokenConstraint, trace.Loop, trace.BlackHole, trace.BrokenProtection}

// auditTally counts findings, and keeps the first few of each fault, the services' apart from the rest.
type auditTally struct {
	limit  uint
	counts map[trace.Fault]int
	kept   [2 * len(worstFirst)][]findingReport
}

func (t *auditTally) add(f trace.Finding) {
	t.counts[f.Fault]++
	rank := 2 * slices.Index(worstFirst[:], f.Fault)
	if f.Service == "" {
		rank++
	}
	if uint(len(t.kept[rank])) < t.limit {
		address, _ := f.Packet.Dst.MarshalText() // It never fails, and is empty for a packet that is known by its label.
		t.kept[rank] = append(t.kept[rank], findingReport{
			f.Service, f.Packet.Switch, f.Packet.Port, f.Packet.Tag.VLAN, f.Packet.Label, string(address), f.Packet.EthType, describeWay(f.Way, f.Fault),
		})
	}
}

func (t *auditTally) worst() []findingReport {
	all := append([]findingReport{}, slices.Concat(t.kept[:]...)...)
	return all[:min(uint(len(all)), t.limit)]
}

// printUnfiltered names at most so many.
func printUnfiltered(p *printer, names []string, most int) {
	if len(names) > 0 {
		p.line("%s", health.NoFilter(names, most))
	}
}

func (r auditReport) print(p *printer) {
	r.tag.print(p)
	p.line("%d packets followed: %d bypasses, %d loops, %d black holes", r.Packets, r.Bypasses, r.Loops, r.BlackHoles)
	if r.Leaks > 0 {
		p.line("%d leaks between tenants", r.Leaks)
	}
	if r.BrokenConstraints > 0 {
		p.line("%d paths break their constraints", r.BrokenConstraints)
	}
	if r.Protections > 0 {
		p.line("%d protected ports: %d broken, %d not ready", r.Protections, r.BrokenProtections, r.UnreadyProtections)
	}
	if r.Unfollowed > 0 {
		p.line("%d could not be followed to the end", r.Unfollowed)
	}
	if r.PastAppliances > 0 {
		p.line("%d of those are sound if their appliance passes them, which no flow shows", r.PastAppliances)
	}
	printUnfiltered(p, r.Unfiltered, len(r.Unfiltered))
	if r.caveats.print(p); len(r.Findings) > 0 {
		p.row("FAULT", "SERVICE", "PACKET", "IN", "END", "PATH")
	}
	for _, f := range r.Findings {
		packet := f.Address
		if f.Label != 0 {
			packet = fmt.Sprint("label:", f.Label)
		} else if f.EthType != "" {
			packet = "eth_type:" + f.EthType
		}
		if f.VLAN != 0 {
			packet += fmt.Sprint(",vlan:", f.VLAN)
		}
		p.row(f.Fault, orDash(f.Service), orDash(packet), orDash(f.InPort), f.Fate, strings.Join(f.Path, " "))
	}
	if more := r.Bypasses + r.Leaks + r.Loops + r.BlackHoles + r.BrokenConstraints + r.BrokenProtections - len(r.Findings); more > 0 {
		p.line("and %d more; raise --limit to list them", more)
	}
}
