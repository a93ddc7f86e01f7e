package route

import (
	"testing"
	"testing/synctest"
)

func TestASilentSiteLeavesSearchesGuided(t *testing.T) { silenceASite(t, 1) }

func TestASilentSiteLeavesSearchesOverDearLinksGuided(t *testing.T) { silenceASite(t, 500_001) }

func silenceASite(t *testing.T, dearer uint32) {
	var heard, silent int64
	synctest.Test(t, func(t *testing.T) {
		const searches = 1000
		g, table, _ := trunked(t)
		editor := table.Edit()
		for id := range uint32(table.Len()) {
			editor.Set(id, dearer*table.At(id))
		}
		table = editor.Table()
		g.At(table).Prepare()
		workOf(g.At(table), searches)
		heard = workOf(g.At(table), searches)

		for id := range uint32(table.Len()) {
			ends := g.ends(id)
			editor.SetUnvouched(id, max(ends[0], ends[1]) < 2*g.size()/3)
		}
		r := g.At(editor.Table())
		workOf(r, searches) // It sets off the new bounds.
		silent = workOf(r, searches)
	})
	if silent > 2*heard {
		t.Errorf("the searches did %d work, and %d while all switches were heard", silent, heard)
	}
}
