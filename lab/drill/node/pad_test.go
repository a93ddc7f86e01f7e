package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARestartedControllerBlamesNobodyHonestForPaddedBlocks(t *testing.T) {
	c := newCluster(t)
	const absent = "c6"
	c.stop(absent)
	// Whoever leads is told to lie, since the lead may pass on at any time on a busy machine.
	var liars []string
	c.await("three padded blocks", func() bool {
		leader := c.inLine()[0]
		if leader != absent && !slices.Contains(liars, leader) {
			liars = append(liars, leader)
			c.order(wire.Lie, "pad", leader)
		}
		return leader != absent && c.children[leader].told(func(e wire.Event) bool { return e.Acts["pad"] >= 3 })
	})
	c.start(absent)
	c.AwaitReady(absent)
	for _, o := range c.AwaitStatus(absent, func(*pb.ServerStatus) bool { return true }).Offences {
		if !slices.Contains(liars, o.Who) && !strings.HasPrefix(o.Last, "perhaps only late") {
			t.Errorf("it blames an honest peer: %v", o)
		}
	}
}
