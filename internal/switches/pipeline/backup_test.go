package pipeline

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestLinuxGetsNoLabelRoundAPacketThatItMayHaveToCut(t *testing.T) {
	c := must.Get(NewCompiler(Switch{Kernel: true}))
	for size := 1; size <= wrapperRoom; size++ {
		for _, f := range must.Get(c.BackupFlows(&segment.Backup{Failed: 2, Hops: slices.Repeat(segment.Hops{1}, size)})) {
			value, mask := f.Match.Bits(startsLeg.Is(0).ID)
			if inTransit := mask != 0 && value == 0; inTransit != f.Does(openflow.Encap(openflow.MPLS).Equal) {
				t.Errorf("a backup of %d hops has the flow %v", size, f)
			}
		}
	}
}
