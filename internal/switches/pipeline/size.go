package pipeline

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// MTU is a port's, on the datapath in user space. That sends in batches, and gives up the rest of one, whoever's frames it has,
// at the first that the device refuses. So the pipeline drops such a frame itself. With 0 it leaves that to the datapath.
type MTU uint16

// largest returns the size of the largest frame. A device has room for one tag of 802.1Q beyond its MTU.
func (m MTU) largest(tagged bool) uint16 {
	size := int(m) + ethernetSize
	if tagged {
		size += tagSize
	}
	return uint16(min(size, math.MaxUint16))
}

func (m MTU) measure(tagged bool) actions {
	if m == 0 {
		return nil
	}
	return actions{tooLarge.LoadLarger(m.largest(tagged))}
}

// leave sends a frame out of the port, if it fits.
func (m MTU) leave(port openflow.PortNumber, tagged bool) actions {
	if m == 0 {
		return leave(port)
	}
	return append(m.measure(tagged), outPort.Load(uint64(port)), Fit.next())
}

func fits(port openflow.PortNumber) match { return match{outPort.Is(uint64(port)), tooLarge.Is(0)} }

func (m MTU) linkFlows(port openflow.PortNumber) []openflow.Flow {
	if m == 0 {
		return nil
	}
	return []openflow.Flow{Fit.permit(fits(port), leave(port)...)}
}

// edgeFlows are for a port where frames have no header of Cairn's. The measure leaves out an IP packet's padding, so what is too much of that is cut off.
func (m MTU) edgeFlows(port openflow.PortNumber) []openflow.Flow {
	if m == 0 {
		return nil
	}
	return []openflow.Flow{
		Fit.permit(fits(port).With(openflow.InVLAN(0)), openflow.ForgetInPort(), openflow.OutputAtMost(port, m.largest(false))),
		Fit.permit(fits(port).With(anyTag), openflow.ForgetInPort(), openflow.OutputAtMost(port, m.largest(true))),
	}
}
