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

// The service goes from s0 to s4 through the firewall s1, and a dear link leads round s3. All links are up.
func TestADrainIsRefusedIfTheSwitchThatWouldMoveAServiceIsSilent(t *testing.T) {
	n := line(5)
	for i := range n.Switches {
		n.Switches[i].Region, n.Switches[i].Role = "r", netfile.Core
	}
	n.Switches[1].Role, n.Policies = netfile.Firewall, []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	n.Links = append(n.Links, netfile.Link{A: name(2), APort: "x", B: name(4), BPort: "x", Cost: 9})
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: name(0), To: name(4)}}
	for _, c := range []struct {
		silent            int
		firewall, refused bool
	}{{0, false, true}, {1, false, false}, {1, true, true}, {0, true, false}, {4, true, false}} {
		network := *n
		if !c.firewall {
			network.Policies = nil
		}
		base := must.Get(bootstrap.New(&network, bootstrap.Options{Seed: 1})).Plan
		live := client.Network{Switches: []*client.Switch{{Name: name(c.silent), Absent: true}}}
		for _, l := range n.Links {
			live.Links = append(live.Links, &client.Link{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: true, PlanCost: true})
		}
		now := time.UnixMicro(base.Founded())
		p := must.Get(change.Drain(base, now, netfile.Port{Switch: name(3)}, time.Hour, ""))
		p.Cabling = change.CablingOf(base, live, nil, client.AsOf{})
		if err := change.CheckDrain(p, now, byRoutes); (err != nil) != c.refused || c.refused && !strings.HasPrefix(err.Error(), "pay cannot be moved") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// byRoutes knows no service's path.
func byRoutes() (change.Crossers, error) { return nil, nil }

// The service's route is by s1. It was moved to s3 before the agent of its ingress died.
func TestADrainGoesByThePathOfAServiceThatCannotBeMoved(t *testing.T) {
	n := line(3)
	n.Switches = append(n.Switches, netfile.Switch{Name: name(3), Region: n.Switches[0].Region, Role: netfile.Core})
	n.Links = append(n.Links, netfile.Link{A: name(0), APort: "x", B: name(3), BPort: "x", Cost: 90}, netfile.Link{A: name(3), APort: "y", B: name(2), BPort: "y", Cost: 90})
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: name(0), To: name(2)}}
	base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan
	now := time.UnixMicro(base.Founded())
	for _, absent := range []bool{false, true} {
		live := client.Network{Switches: []*client.Switch{{Name: name(0), Absent: absent}}}
		for _, l := range n.Links {
			live.Links = append(live.Links, &client.Link{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: absent || l.A != name(0), PlanCost: true})
		}
		for drained, crossers := range map[int]change.Crossers{1: {}, 3: {"pay": {name(0), name(3), name(2)}}} {
			p := must.Get(change.Drain(base, now, netfile.Port{Switch: name(drained)}, time.Hour, ""))
			p.Cabling = change.CablingOf(base, live, nil, client.AsOf{})
			err := change.CheckDrain(p, now, func() (change.Crossers, error) { return crossers, nil })
			if named := err != nil && strings.Contains(err.Error(), "pay cannot be moved"); named != (drained == 3) {
				t.Errorf("the drain of s%d, with s0 absent %v: %v", drained, absent, err)
			}
		}
	}
}
