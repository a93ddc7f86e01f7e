package change_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The service goes from s0 by the firewall s2 to s1, which is silent, and the link from s0 to s2 is drained.
func TestAPreviewFindsTheRouteThatEndsAtASilentSwitch(t *testing.T) {
	for _, c := range []struct {
		what    string
		links   [][3]int
		silent  []ident.Switch
		stopped []string
	}{
		// The cheapest way to the firewall now crosses s1, and the only way back from it is the same link.
		{"it would be crossed first", [][3]int{{0, 3, 1}, {3, 1, 1}, {1, 2, 1}, {0, 4, 5}, {4, 2, 5}}, []ident.Switch{1}, nil},
		{"another is in the way", [][3]int{{0, 3, 1}, {3, 2, 1}, {1, 2, 1}, {0, 4, 5}, {4, 2, 5}}, []ident.Switch{1, 3}, nil},
		{"others are in every way", [][3]int{{0, 3, 1}, {3, 2, 1}, {1, 2, 1}, {0, 4, 5}, {4, 2, 5}}, []ident.Switch{1, 3, 4}, []string{"pay"}},
	} {
		n := line(5)
		for i := range n.Switches {
			n.Switches[i].Region, n.Switches[i].Role = "r", netfile.Core
		}
		n.Switches[2].Role, n.Policies = netfile.Firewall, []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
		n.Links = []netfile.Link{{A: name(0), APort: "x", B: name(2), BPort: "x", Cost: 1}}
		for _, l := range c.links {
			n.Links = append(n.Links, netfile.Link{A: name(l[0]), APort: name(l[1]), B: name(l[1]), BPort: name(l[0]), Cost: uint32(l[2])})
		}
		n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: name(0), To: name(1)}}
		base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan
		now, w := time.UnixMicro(base.Founded()), weather{absent: map[ident.Switch]bool{}}
		for _, sw := range c.silent {
			w.absent[sw] = true
		}
		p := must.Get(change.Drain(base, now, netfile.Port{Switch: name(0), Name: "x"}, time.Hour, ""))
		p.Cabling = w.cabling(base)
		if got := must.Get(change.EffectOf(p, now)).Stopped; !slices.Equal(got, c.stopped) {
			t.Errorf("%s: the preview stops %v", c.what, got)
		}
		if err := change.CheckDrain(p, now, byRoutes); (err != nil) != (c.stopped != nil) {
			t.Errorf("%s: the guard says %v", c.what, err)
		}
	}
}
