package desk

import (
	"math"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestADeskKnowsWhichOfItsChangesCameAfterTheLossThatAnOrderAccepts(t *testing.T) {
	c, f := chain.New(2, 1), Folder(t.TempDir())
	keep := func(rate uint32) {
		certificate, change := certified(c, rate)
		must.Pass(t, f.Keep(c.Lineage.Bytes(), certificate, change))
	}
	keep(1)
	kept := c.Head.View
	keep(2)
	accepted := c.Head.Header
	keep(3)
	keep(4)
	lost := f.Lost(c.Drafted(kept, accepted.Time))
	if len(lost) != 2 || lost[0].Header.Height != accepted.Height+1 {
		t.Errorf("%d are lost", len(lost))
	}
	if len(f.Lost(c.Lineage))+len(f.Lost(c.Drafted(kept, math.MaxInt64))) > 0 {
		t.Error("changes are lost with no order, or with one that accepts their loss")
	}
}
