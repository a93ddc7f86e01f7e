package change_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The service goes from s0 to s3, and a dear link leads round s2.
func TestADrainIsRefusedIfAServiceThatCrossesItHasAnEndWithNoLinkUp(t *testing.T) {
	n := line(4)
	n.Links = append(n.Links, netfile.Link{A: name(1), APort: "x", B: name(3), BPort: "x", Cost: 9})
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: name(0), To: name(3)}}
	base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan
	for _, c := range []struct {
		up         []netfile.Link
		target     netfile.Port
		refused    bool
		conditions map[string]client.Conditions
	}{
		{n.Links, netfile.Port{Switch: name(2)}, false, nil},
		{n.Links[1:], netfile.Port{Switch: name(2)}, true, nil},
		{n.Links[1:], netfile.Port{Switch: name(1), Name: "x"}, false, nil},
		{nil, netfile.Port{Switch: name(2)}, true, map[string]client.Conditions{name(0): {Forwards: true}}},
		{nil, netfile.Port{Switch: name(2)}, false, map[string]client.Conditions{}}, // No switch has ever reported.
	} {
		var live client.Network
		for _, l := range c.up {
			live.Links = append(live.Links, &client.Link{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: true, PlanCost: true})
		}
		now := time.UnixMicro(base.Founded())
		p := must.Get(change.Drain(base, now, c.target, time.Hour, ""))
		p.Cabling = change.CablingOf(base, live, c.conditions, client.AsOf{})
		if err := change.CheckDrain(p, now, byRoutes); (err != nil) != c.refused || c.refused && !strings.HasPrefix(err.Error(), "pay cannot be moved") {
			t.Errorf("draining %v with %d links up: %v", c.target, len(c.up), err)
		}
	}
}
