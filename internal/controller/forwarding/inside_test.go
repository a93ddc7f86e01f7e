package forwarding

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// PairSearches counts those that each diverse service last took.
func (d *Deriver) PairSearches() (searches int) {
	for _, s := range d.index.constrained.byName {
		searches += s.limits.searches
	}
	return searches
}

func TestAFormerWaypointsLabelNamesNoOther(t *testing.T) {
	t.Parallel()
	const firewalls, via = 1000, netfile.Firewall + ";" + netfile.Core
	network := viewtest.Ring(firewalls+2, 1)
	for i := range network.Switches {
		network.Switches[i].Role = netfile.Firewall
	}
	region := network.Switches[0].Region
	network.Switches[firewalls].Role, network.Policies = netfile.Core, []netfile.Policy{{FromRegion: region, ToRegion: region, Via: via}}
	net, s, mistaken := viewtest.New(t, network), &service{role: via}, 0
	x := &index{plan: net.View.Plan()}
	x.names.extend(x.plan)
	var former []rule.Waypoint
	for sw := range ident.Switch(firewalls) {
		label, demoted := x.nameFor(s, sw), x.plan.Switch(sw)
		net.Commit(net.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: demoted.Name, Region: demoted.Region, Role: "edge"}}}))
		x.plan = net.View.Plan()
		x.names.extend(x.plan)
		s.shift = x.provenShift(s)
		former = append(former, label)
		for _, label := range former {
			if _, named := x.bearer(s, 0, label); named {
				mistaken++
			}
		}
	}
	known.Bug(t, "stale-leg-passes-for-lawful", "judgments, of 500,500, in which a former firewall's label names a present one", mistaken, 200)
}

// Routed counts the services whose routes have been searched for since the links last changed.
func (d *Deriver) Routed() (services int) {
	for _, s := range d.index.byEntrance {
		if s.routed == d.index.era {
			services++
		}
	}
	return services
}
