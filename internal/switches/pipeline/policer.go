package pipeline

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// A policer saves up a fifth of a second, which is TCP's least timeout. Its least burst, in kilobits, holds two of the 64 KiB packets that a host leaves to its card to cut.
	burstsPerSecond, leastBurst = 5, 1100
	// Both ends of a line may be at one switch, so its meters are named by their circuits, and the others by their services.
	serviceMeters, circuitMeters = 1 << segment.ServiceBits, 1 << 28
)

// Policer returns the meter that an ingress rule's flows need, if it has a rate. They are refused without it, and go with it.
func (c *Compiler) Policer(r *segment.Rule) (m openflow.Meter, has bool) {
	if r.Ingress == nil || r.Rate == 0 {
		return m, false
	}
	kilobits := uint32(min((r.Rate+999)/1000, math.MaxUint32))
	m = openflow.Meter{ID: openflow.MeterID(serviceMeters | r.Service), Rate: kilobits, Burst: max(kilobits/burstsPerSecond, leastBurst), Kilobits: true}
	if !r.Payload.Prefix.IsValid() {
		m.ID = openflow.MeterID(circuitMeters | uint32(c.sw.Ports[r.Ingress.Port].Number)<<12 | uint32(r.Ingress.VLAN))
	}
	return m, true
}
