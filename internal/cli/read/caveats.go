package read

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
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
	// Unread has, by router, what its agent cannot read.
	Unread map[string][]string `json:"unread,omitempty"`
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

func (c *caveats) noteUnread(switches []*client.Switch, flows *trace.Snapshot) {
	c.Unread = map[string][]string{}
	for _, sw := range switches {
		if unread := flows.Unread(sw.Name); len(unread) > 0 {
			c.Unread[sw.Name] = unread
		}
	}
}

func (c caveats) print(p *printer) {
	routers := map[string][]string{}
	for name, unread := range c.Unread {
		what := strings.Join(unread, ", ")
		routers[what] = append(routers[what], name)
	}
	for _, what := range slices.Sorted(maps.Keys(routers)) {
		slices.Sort(routers[what])
		p.line("their agents cannot read %s, which may drop or divert any packet (their logs say why): %s", what, strings.Join(routers[what], " "))
	}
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
