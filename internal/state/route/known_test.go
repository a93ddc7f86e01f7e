package route

import (
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestSearchesStayGuidedJustAfterManyTrunksAreLost(t *testing.T) {
	var before, after int64
	synctest.Test(t, func(t *testing.T) {
		const searches = 50
		g, table, trunks := trunked(t)
		g.At(table).Prepare()
		before = workOf(g.At(table), searches)
		after = workOf(g.At(table.Avoiding(trunks)), searches)
	})
	known.Bug(t, "lost-trunks-queue-reads", "the searches' work beyond twice the usual, in multiples of that", int(max(0, after/before-2)), 100)
}
