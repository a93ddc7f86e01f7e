package rescue

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
)

func TestASurvivorMayStandAtTheAnchorOfAnEarlierEpoch(t *testing.T) {
	c := chain.New(4, 1)
	c.Recover(c.Head.View)
	slept := c.Head
	c.Next(1, 1)
	c.Recover(c.Head.View)
	if err := checkHead(c.Lineage, slept); err != nil {
		t.Error(err)
	}
	if slept.Header.Root[0]++; checkHead(c.Lineage, slept) == nil {
		t.Error("a head with another root passes for that anchor")
	}
}
