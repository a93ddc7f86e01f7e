package agent

import (
	"bytes"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/probe"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// MaxProbe bounds the content of a probe, in bytes.
	MaxProbe = 1200
	// probeQueue is no port's name, so probes have a bound of their own among the frames that wait.
	probeQueue = ""
)

// Prober is a Chooser whose services can be pinged. The agent makes, signs and answers the probes. The driver only carries them.
type Prober interface {
	Chooser
	// Rule returns the rule with a key by which the switch now forwards, or nil. It must not block.
	Rule(key string) *segment.Rule
	// SendProbe starts a leg, as a rule with that Send does for a customer's packet. The probe takes the same links and backups,
	// and the hash picks among parallel links. It must bear a mark that no customer can set, by which the switch at the leg's end
	// gives it to [Agent.ProbeArrived] and to no rule. SendProbe must not block, and may lose it.
	SendProbe(leg *segment.Send, hash uint64, content []byte)
}

// ProbeArrived passes on a probe whose hops end here, whether or not a rule has its leg. It copies the bytes.
func (a *Agent) ProbeArrived(leg segment.Leg, content []byte) {
	if len(content) > MaxProbe || !a.admit(probeQueue) {
		return
	}
	content = bytes.Clone(content)
	a.post(false, func(*reporter.Machine, time.Time) {
		if p := a.prober(); p != nil {
			p.Receive(leg, content)
		}
	})
}

func (a *Agent) ping(from ident.Member, order *pb.PingOrder) {
	if order == nil || order.SizeVT() > ping.MaxOrder {
		return
	}
	answer := func(r *pb.PingResult) { a.post(false, func(m *reporter.Machine, _ time.Time) { m.Pinged(from, r) }) }
	a.post(false, func(*reporter.Machine, time.Time) {
		if p := a.prober(); p != nil {
			p.Ping(from, order, answer)
		} else {
			answer(a.signer().Sign(&pb.PingResult{Order: order, Refusal: "the driver of its first switch sends no probes"}))
		}
	})
}

func (a *Agent) signer() ping.Signer {
	return ping.Signer{Cluster: a.config.Trust.Cluster(), Key: a.config.Key}
}

// prober returns nil if the driver carries no probes. Only a turn of the runner calls it.
func (a *Agent) prober() *probe.Prober {
	if driver, can := a.config.Installer.(Prober); can && a.probes == nil {
		a.probes = &probe.Prober{Signer: a.signer(), Rule: driver.Rule, Send: driver.SendProbe}
	}
	return a.probes
}
