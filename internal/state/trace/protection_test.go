package trace_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/trace"
)

// square is the ring w e fw x, with a service from w straight to e, whose backup path goes the other way round.
type square struct {
	// down has links as in "w-e", cut the port of w to suppose cut, and shut a switch whose port to w lets no service in.
	down, cut, shut string
	backup          string
	policies        []netfile.Policy
	flows           []string
}

// look returns the service's way, what would become of it if its link failed, and then what audit says.
func (q square) look(t *testing.T) string {
	links := "w-e e-fw fw-x x-w"
	for _, down := range strings.Fields(q.down) {
		links = strings.ReplaceAll(links, down, strings.ReplaceAll(down, "-", "!"))
	}
	w := newWorld(t, netfile.Network{Services: []netfile.Service{web}, Policies: q.policies}, links).lay("w e").flows(q.flows...)
	w.has("w", segment.Backup{Failed: w.hops("w", "e")[0], Hops: w.hops(strings.Fields(cmp.Or(q.backup, "w x fw e"))...)})
	w.has("x", segment.Backup{Failed: w.hops("x", "fw")[0], Class: 7, Hops: w.hops("x", "w", "e", "fw")})
	w.has(q.shut, segment.Condition{Kind: segment.GateShut, Port: "w"})
	s := w.snapshot(false)
	s.Cut(trace.End{Switch: "w", Port: q.cut})
	way := trace.Follow(s, trace.Packet{End: trace.End{Switch: "w"}, Dst: served.Addr()})[0]
	said := fmt.Sprint(way.Fate, way.Switches())
	for _, standby := range trace.Standbys(s, way) {
		said += fmt.Sprint(", or ", standby.Ways[0].Fate, standby.Ways[0].Switches())
	}
	findings, coverage := w.audit()
	for _, f := range findings {
		said += "; " + strings.NewReplacer(" 10.1.0.0 ", "", " invalid IP ", "").Replace(f)
	}
	return said + strings.Repeat("; unready", coverage.Unready) + strings.Repeat("; unfollowed", min(1, coverage.Unfollowed))
}

func TestTraceAndAuditFollowBackupPaths(t *testing.T) {
	const down, protected = "sent to a link that is down", "delivered[w e], or rejoins its path[w x fw e]"
	for name, c := range map[string]struct {
		square
		want string
	}{
		"not in use":              {square{}, protected},
		"in use":                  {square{down: "w-e"}, "delivered[w x fw e]; unready"},
		"a supposed cut":          {square{cut: "e"}, "delivered[w x fw e]"},
		"a shut link on the way":  {square{shut: "x"}, "delivered[w e], or sent to a link that lets no service in[w]; unready; unready"},
		"a link of the backup":    {square{down: "fw-x"}, "delivered[w e], or " + down + "[w x]; unready"},
		"no second backup":        {square{down: "w-e fw-x"}, down + "[w], or " + down + "[w x]; web black hole[w]; unready; unready"},
		"a firewall only crossed": {square{down: "w-e", policies: westEastFirewall}, "delivered[w x fw e]; web bypass[w x fw e]; unready"},
		"too few hops":            {square{backup: "w x fw"}, "delivered[w e], or misses its path[w x fw]; broken protection[w x fw]"},
		"back into itself":        {square{backup: "w x fw e w"}, "delivered[w e], or misses its path[w x fw e w]; broken protection[w x fw e w]"},
		"an operator's drop":      {square{flows: []string{"x 65000 eth_type=0x8847"}}, protected},
	} {
		if got := c.look(t); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
