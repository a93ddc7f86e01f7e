package standin

import (
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// SetFlow certifies one flow of a switch.
func (c *Cluster) SetFlow(sw string, f *pb.Flow) { c.report(c.named(sw), viewtest.Set(f)) }
