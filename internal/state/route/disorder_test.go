package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// tiedShapes say whether two switches are joined. Each has many paths of one length.
var tiedShapes = []func(a, b uint32) bool{
	func(a, b uint32) bool { return b == a+1 && b%7 != 0 || b == a+7 },  // a grid
	func(a, b uint32) bool { return (a^b)&((a^b)-1) == 0 },              // a hypercube
	func(a, b uint32) bool { return a < 4 && b >= 4 },                   // leaves and spines
	func(a, b uint32) bool { return b == a+1 || a%6 == 0 && b == a+5 },  // a chain of even rings
	func(a, b uint32) bool { return a/5 == b/5 || a%5 < 2 && b == a+5 }, // a chain of cliques
}

func tiedNetwork(rng *rand.Rand, joined func(a, b uint32) bool) (topology route.Topology) {
	for b := range 8 + rng.Uint32N(56) {
		topology.Switches = append(topology.Switches, route.Switch{Region: uint32(rng.IntN(2)), Role: route.Role(rng.IntN(8))})
		for a := range b {
			for more := joined(a, b); more; more = rng.IntN(5) == 0 {
				topology.Links = append(topology.Links, route.Link{A: a, B: b})
			}
		}
	}
	links := topology.Links
	rng.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	topology.Policies = []route.Policy{{To: 1, Via: 1}, {From: 1, Via: 2, Then: []route.Role{1}}, {From: 1, To: 1, Via: 3, Then: []route.Role{1, 2}}}
	return topology
}

// Readers share the routers of some versions and one Hierarchy, and each asks in an order of its own.
func TestAnswersDoNotDependOnWhatWasAskedBefore(t *testing.T) {
	byBothEngines(t, func(t *testing.T, layOut engine) {
		for seed := range uint64(5) {
			rng := rand.New(rand.NewPCG(seed, 11))
			topology := tiedNetwork(rng, tiedShapes[int(seed)%len(tiedShapes)])
			g, links, switches := layOut(t, topology), uint32(len(topology.Links)), uint32(len(topology.Switches))
			tables, routers := make([]costs.Table, 24), make([]*route.Router, 24)
			table, prices := costs.New(int(links)), []uint32{1, 1, 1, 1, costs.Unusable, 2, 1<<24 - 1, 1<<24 - 1, 1<<24 - 2}[:5+rng.IntN(5)]
			for i := range tables {
				editor := table.Edit()
				for link := range links {
					if i%12 == 0 || rng.IntN(25) == 0 {
						editor.Set(link, prices[rng.IntN(len(prices))])
						editor.SetUnvouched(link, rng.IntN(12) == 0)
					}
				}
				table = editor.Table()
				tables[i], routers[i] = table, g.AtVersion(table, uint64(20*i))
			}
			var h route.Hierarchy
			var readers sync.WaitGroup
			for reader := range uint64(3) {
				read := func(t *testing.T) {
					rng := rand.New(rand.NewPCG(seed, reader))
					for _, i := range rng.Perm(len(tables)) {
						r, avoided := routers[i], []uint32{rng.Uint32N(links), rng.Uint32N(links), rng.Uint32N(links)}[:rng.IntN(4)]
						cut := rng.IntN(len(avoided) + 1)
						if rng.IntN(2) == 0 {
							r = h.Follow(r, slices.Clip(avoided[:cut]))
						} else {
							r = r.Avoiding(nil, avoided[:cut])
						}
						r = r.Avoiding(nil, avoided[cut:])
						o := newOracle(topology, tables[i].Avoiding(avoided))
						for range 3 {
							usual, _ := o.check(t, r, rng.Uint32N(switches), rng.Uint32N(switches))
							o.checkBackup(t, r, usual)
						}
						checkTable(t, r, rng.Uint32N(switches), 7)
					}
				}
				readers.Go(func() { t.Run(fmt.Sprint(seed, "-", reader), read) })
			}
			readers.Wait()
		}
	})
}
