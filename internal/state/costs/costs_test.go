package costs

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryTableKeepsItsCosts(t *testing.T) {
	const links = 1000
	rng := rand.New(rand.NewPCG(1, 2))
	model := make([]uint32, links)
	tables, models := []Table{New(links)}, [][]uint32{slices.Clone(model)}
	editor := tables[0].Edit()
	for range 200 {
		if rng.IntN(10) == 0 {
			last, avoided := tables[len(tables)-1], []uint32{rng.Uint32N(links), rng.Uint32N(links)}
			avoiding := last.Avoiding(avoided[:1]).Avoiding(avoided[1:])
			for link := range Diff(last, avoiding) {
				if model[link] == Unusable || !slices.Contains(avoided, link) {
					t.Fatalf("avoiding %v changes link %d", avoided, link)
				}
			}
			model[avoided[0]], model[avoided[1]] = Unusable, Unusable
			tables, models, editor = append(tables, avoiding), append(models, slices.Clone(model)), avoiding.Edit()
		}
		if rng.IntN(2) == 0 {
			editor = tables[len(tables)-1].Edit()
		}
		for range rng.IntN(6) {
			link, cost := rng.Uint32N(links), rng.Uint32N(4)
			editor.Set(link, cost)
			model[link] = cost
			if got := editor.At(link); got != cost {
				t.Fatalf("the editor shows cost %d after setting %d", got, cost)
			}
		}
		tables, models = append(tables, editor.Table()), append(models, slices.Clone(model))
	}
	for i, table := range tables {
		for link := range uint32(table.Len()) {
			if got, want := table.At(link), models[i][link]; got != want {
				t.Fatalf("table %d, link %d: cost %d, want %d", i, link, got, want)
			}
		}
	}
}
