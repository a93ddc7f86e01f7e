package change_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAServiceThatStopsDoesNotHideTheRouteThatStays(t *testing.T) {
	n := line(3)
	n.Links = append(n.Links, netfile.Link{A: "s0", APort: "x", B: "s2", BPort: "x", Cost: 50})
	n.Services = []netfile.Service{{Name: "voice", Prefix: netip.MustParsePrefix("10.2.0.0/24"), From: "s0", To: "s2"}}
	n.Services[0].MaxCost = 30
	d := change.NewDraft(must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan)
	d.Unwire(netfile.Port{Switch: "s0", Name: "r"})
	var got []string
	for _, c := range must.Get(change.EffectOf(must.Get(d.Finish("")), time.Time{})).Changes {
		if c.Src == "s0" && c.Dst == "s2" {
			got = append(got, fmt.Sprintf("%q %v", c.Service, c.After))
		}
	}
	if !slices.Equal(got, []string{`"voice" <nil>`, `"" &{50 [s0 s2]}`}) {
		t.Errorf("the changes are %v", got)
	}
}
