package read

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// caveats names the switches that may forward by flows which the view does not hold.
type caveats struct {
	// Full has those that have reached the view's limit on flows.
	Full    []string `json:"full_switches,omitempty"`
	Unheard []string `json:"unheard_switches,omitempty"`
	// Contested has those whose keys have two holders.
	Contested []string `json:"contested_switches,omitempty"`
	// Unread has, by switch, what its agent cannot read, and Hidden what else may decide the fate of its packets.
	Unread map[string][]string `json:"unread,omitempty"`
	Hidden map[string][]string `json:"hidden,omitempty"`
	// OldRules counts, by switch, the flows that an agent wrote before Cairn had a bridge of its own.
	OldRules map[string]int `json:"old_rules,omitempty"`
	// Unrecorded has those whose entries came while the upgrade was NotFinalized.
	Unrecorded   []string `json:"unrecorded_switches,omitempty"`
	NotFinalized bool     `json:"not_finalized,omitempty"`
}

// A switch has lateBy to report a heartbeat, and answerWithin to report a link down once its other end has.
const lateBy, answerWithin = 5 * time.Second, time.Second

// note takes as unheard the switches that owe a report at a block time, those not surveyed since a recovery or a contest,
// and the revoked ones that are still cabled to the network. A revoked switch never leaves the plan, so it stops counting once its neighbours have reported its links down.
func (c *caveats) note(now time.Time, switches []*client.Switch, links []*pb.LinkInfo) {
	revoked, cabled := map[string]bool{}, map[string]bool{}
	for _, sw := range switches {
		revoked[sw.Name] = sw.Revoked
	}
	// owes has the newest time since which each switch should have reported.
	owes := map[string]time.Time{}
	for _, l := range links {
		if since := l.DownSince.AsTime(); now.Sub(since) > answerWithin && since.After(owes[l.StillUpAt]) {
			owes[l.StillUpAt] = since
		}
		if l.Up && revoked[l.A] != revoked[l.B] {
			cabled[l.A], cabled[l.B] = true, true
		}
	}
	for _, sw := range switches {
		if sw.FlowsFull {
			c.Full = append(c.Full, sw.Name)
		}
		if sw.Contested {
			c.Contested = append(c.Contested, sw.Name)
		}
		last := sw.LastReport.AsTime()
		late := !sw.Revoked && (now.Sub(last) > fact.Heartbeat(ident.Switch(sw.Id))+lateBy || last.Before(owes[sw.Name]))
		if sw.Silent || late || sw.Restored || sw.Revoked && cabled[sw.Name] {
			c.Unheard = append(c.Unheard, sw.Name)
		}
	}
}

// noteUnseen takes what the switches' own flows say that the view lacks.
func (c *caveats) noteUnseen(p *plan.Plan, switches []*client.Switch, flows *trace.Snapshot) {
	c.NotFinalized = p.Rules() < evidence.Rules4
	c.Unread, c.Hidden, c.OldRules = map[string][]string{}, map[string][]string{}, map[string]int{}
	for _, info := range switches {
		sw := flows.Switch(info.Name)
		if len(sw.Unread) > 0 {
			c.Unread[info.Name] = sw.Unread
		}
		if len(sw.Hidden) > 0 {
			c.Hidden[info.Name] = sw.Hidden
		}
		if sw.OldRules > 0 {
			c.OldRules[info.Name] = sw.OldRules
		}
		if sw.Unrecorded {
			c.Unrecorded = append(c.Unrecorded, info.Name)
		}
	}
}

// printAlike prints a line for each list, with the switches that have it.
func printAlike(p *printer, format string, lists map[string][]string) {
	switches := map[string][]string{}
	for name, list := range lists {
		what := strings.Join(list, ", ")
		switches[what] = append(switches[what], name)
	}
	for _, what := range slices.Sorted(maps.Keys(switches)) {
		slices.Sort(switches[what])
		p.line(format, what, strings.Join(switches[what], " "))
	}
}

func (c caveats) print(p *printer) {
	if c.NotFinalized {
		p.line("the upgrade is not finalized, so the view lacks some of what switches report")
	} else if len(c.Unrecorded) > 0 {
		p.line("last reported in full before the upgrade was finalized, so not followed (a running agent reports again within seconds): %s", strings.Join(c.Unrecorded, " "))
	}
	var old []string
	for _, name := range slices.Sorted(maps.Keys(c.OldRules)) {
		old = append(old, fmt.Sprintf("%s (%d)", name, c.OldRules[name]))
	}
	if len(old) > 0 {
		p.line("still hold rules of an earlier release, which are not followed ('cairnctl flows' lists them; upgrade their agents, and run 'cairn-agent move' where they carry services): %s", strings.Join(old, " "))
	}
	printAlike(p, "their agents cannot read %s, which may drop or divert any packet (their logs say why): %s", c.Unread)
	printAlike(p, "%s, so packets may go otherwise than the view shows: %s", c.Hidden)
	for _, name := range c.Full {
		p.line("%s has reached the view's limit on flows, so it may have others that were not followed", name)
	}
	if len(c.Contested) > 0 {
		p.line("contested, so their flows may be another agent's: %s", strings.Join(c.Contested, " "))
	}
	if len(c.Unheard) > 0 {
		p.line("late, silent, revoked or not heard since the recovery or a new key, so their flows may not be as reported: %s", strings.Join(c.Unheard, " "))
	}
}
