package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxOrder bounds the bytes of one for a probe, which has to fit in a frame.
const maxOrder = 1000

// pinger is an Installer that can send probes. It must not block, and may call answer on any goroutine.
type pinger interface {
	Ping(from ident.Member, order *pb.PingOrder, answer func(*pb.PingResult))
}

func (a *Agent) ping(from ident.Member, order *pb.PingOrder) {
	if order == nil || order.SizeVT() > maxOrder {
		return
	}
	answer := func(r *pb.PingResult) { a.post(false, func(m *reporter.Machine, _ time.Time) { m.Pinged(from, r) }) }
	if driver, can := a.config.Installer.(pinger); can {
		driver.Ping(from, order, answer)
	} else {
		answer(ping.Signer{Cluster: a.config.Trust.Cluster(), Key: a.config.Key}.Sign(&pb.PingResult{Order: order, Refusal: "the driver of its first switch sends no probes"}))
	}
}
