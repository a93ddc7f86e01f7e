package reporter

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pinged sends a controller the result of a probe, once.
func (m *Machine) Pinged(to ident.Member, r *pb.PingResult) {
	message := m.outbox.to(to, false, r.SizeVT())
	message.Pinged = append(message.Pinged, r)
}
