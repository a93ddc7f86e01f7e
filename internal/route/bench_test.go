package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/costs"
	"github.com/cairn-sdn/cairn/internal/netfile"
	"github.com/cairn-sdn/cairn/internal/route"
	"github.com/cairn-sdn/cairn/lab/gen"
)

func meridian(b *testing.B) route.Topology {
	b.Helper()
	seconds := 1
	w, err := gen.Generate("meridian", 1, gen.Overrides{Seconds: &seconds})
	if err != nil {
		b.Fatal(err)
	}
	var t route.Topology
	var regions []string
	region := func(name string) uint32 {
		if !slices.Contains(regions, name) {
			regions = append(regions, name)
		}
		return uint32(slices.Index(regions, name))
	}
	role := func(r netfile.Role) route.Role { return route.Role(slices.Index(netfile.Roles, r)) }
	for _, s := range w.Network.Switches {
		t.Switches = append(t.Switches, route.Switch{Region: region(s.Region), Role: role(s.Role)})
	}
	id := w.Network.Index()
	for _, l := range w.Network.Links {
		t.Links = append(t.Links, route.Link{A: uint32(id[l.A]), B: uint32(id[l.B]), Floor: l.Cost})
	}
	for _, p := range w.Network.Policies {
		t.Policies = append(t.Policies, route.Policy{From: region(p.FromRegion), To: region(p.ToRegion), Via: role(p.Via)})
	}
	return t
}

func layOut(b *testing.B, t route.Topology) *route.Graph {
	b.Helper()
	g, err := route.New(t)
	if err != nil {
		b.Fatal(err)
	}
	return g
}

func BenchmarkPrepare(b *testing.B) {
	t := meridian(b)
	for b.Loop() {
		layOut(b, t).Prepare(b.Context())
	}
}

// BenchmarkRoute asks for routes between random switches, with a new Router
// for every 16, as when versions follow each other quickly.
func BenchmarkRoute(b *testing.B) {
	t := meridian(b)
	graphs := map[string]*route.Graph{"landmarks": layOut(b, t), "hubs": layOut(b, t)}
	graphs["hubs"].Prepare(b.Context())
	damage := []struct {
		name string
		down func(route.Link) bool
	}{
		{"whole", func(route.Link) bool { return false }},
		{"5%-down", func(route.Link) bool { return rand.IntN(100) < 5 }},
		{"30%-down", func(route.Link) bool { return rand.IntN(100) < 30 }},
		{"half-dead", func(l route.Link) bool {
			return l.A%2 == 0 && t.Switches[l.A].Role == 2 || l.B%2 == 0 && t.Switches[l.B].Role == 2
		}},
		{"trunks-cut", func(l route.Link) bool {
			a, b := t.Switches[l.A].Region, t.Switches[l.B].Region
			return a != b && (a+b)%4 == 0
		}},
		{"split", func(l route.Link) bool { return t.Switches[l.A].Region < 6 != (t.Switches[l.B].Region < 6) }},
	}
	for _, d := range damage {
		editor := costs.New(len(t.Links)).Edit()
		for id, l := range t.Links {
			if !d.down(l) {
				editor.Set(uint32(id), l.Floor)
			}
		}
		table, n := editor.Table(), uint32(len(t.Switches))
		for _, bounds := range []string{"landmarks", "hubs"} {
			b.Run(fmt.Sprintf("%s/%s", d.name, bounds), func(b *testing.B) {
				var router *route.Router
				for i := 0; b.Loop(); i++ {
					if i%16 == 0 {
						router = graphs[bounds].At(table)
					}
					router.Route(rand.Uint32N(n), rand.Uint32N(n))
				}
			})
		}
	}
}
