package pipeline

import (
	"math"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A cache entry is as narrow as the flows that were looked at for it.
func TestEveryPacketAtAKernelsFilterHasItsTicketLookedAt(t *testing.T) {
	ticket := ZoneBits.Mask() | stepInMark.Mask()
	if !slices.ContainsFunc(Needs{Guards: true}.Flows([]openflow.Flow{{}}), func(f openflow.Flow) bool {
		value, mask := f.Match.Bits(openflow.Mark)
		return f.Priority == math.MaxUint16 && len(f.Match) == 1 && mask == ticket && value&ownZone.Mask() == 0 && IsDerivedFlow(f)
	}) {
		t.Error("no guard asks for the ticket alone")
	}
}
