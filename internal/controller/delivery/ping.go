package delivery

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Ping pushes a switch the order for a probe, and reports whether there is a way to it.
func (c *Core) Ping(now time.Time, sw ident.Switch, order *pb.PingOrder, out *Output) bool {
	s := c.shardOf(sw)
	defer s.enter(now, out).leave()
	a := s.find(sw)
	if s.reaches(a) {
		s.newReply(a, a.path).message.Ping = order
	}
	return s.reaches(a)
}
