package change_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestFinalizingObjectsToAServiceThatLacksItsHandOver(t *testing.T) {
	network := viewtest.Ring(4, 1)
	for i, region := range []string{"in", "in", "out", "out"} {
		network.Switches[i].Region, network.Switches[i].Role = region, netfile.Core
	}
	network.Switches[3].Role = netfile.Firewall
	network.Policies = []netfile.Policy{{FromRegion: "out", ToRegion: "in", Via: netfile.Firewall}}
	for term, stops := range map[string]bool{"switch=s0": true, "switch=s0:hand-over": false} {
		n := viewtest.New(t, network)
		app := n.Grant(must.Get(plan.ParseTerms("shop", []string{"region=in", term})))
		err := change.CheckHandOvers(n.View.Plan(), []plan.Service{{ID: 1, Owner: app.ID, Name: "shop/web", From: 0, To: 1}})
		if change.IsObjection(err) != stops || stops && !strings.Contains(err.Error(), "shop/web") {
			t.Errorf("with %s: %v", term, err)
		}
	}
}
