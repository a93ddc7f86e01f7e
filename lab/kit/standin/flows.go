package standin

import (
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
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

// Reboot certifies a switch's next boot, and that it has compared its flows with the view's.
func (c *Cluster) Reboot(sw string) {
	s := c.named(sw)
	s.At = c.Head.View.Position(s.ID)
	c.Certify(s.Boot().Raw, s.Report(viewtest.Surveyed()).Raw)
}

// LayLocal certifies the rules of some of an application's services, each of which stays within one switch.
func (c *Cluster) LayLocal(application string, names ...string) {
	for _, name := range names {
		v := c.Head.View
		s, _ := v.Service(v.Plan().GrantNamed(application).ID, name)
		terms := fabric.New(v).Terms(&s)
		c.SetFlow(v.Plan().Switch(s.From).Name, terms.Rule(&segment.Chain{Stops: []segment.Stop{{Switch: s.From}}, Terms: terms.Digest}, 0, nil).Entry().Flow())
	}
}
