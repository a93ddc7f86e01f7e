package pipeline

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// NamesPort reports whether one of the pipeline's flows takes packets from a port, or sends them there.
func NamesPort(f openflow.Flow, port openflow.PortNumber) bool {
	in, bound := f.Match.Number(openflow.InPort)
	to, _ := f.Match.Bits(outPort.Is(0).ID)
	return bound && openflow.PortNumber(in) == port || Stage(f.Table) == Fit && to == uint64(port) || slices.ContainsFunc(f.Actions, func(a openflow.Action) bool {
		out, outputs := a.Output()
		return outputs && out == port || a.Equal(outPort.Load(uint64(port)))
	})
}
