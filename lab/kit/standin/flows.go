package standin

import (
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// SetFlow certifies some flows of a switch.
func (c *Cluster) SetFlow(sw string, flows ...*pb.Flow) {
	var observations []*pb.Observation
	for _, f := range flows {
		observations = append(observations, viewtest.Set(f))
	}
	c.report(c.named(sw), observations...)
}
