package pipeline

import (
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// On the kernel's datapath two parsers read a packet. Linux goes by the frame's size, and ovs-vswitchd by the IP length: it sees no
// ports in a packet that ends too soon, and no protocol in one that says it is longer than its frame. The verdict on those zeros is
// cached under what Linux has read, and then holds for sound packets. No stage before the filter can keep such a packet away, since
// Linux takes it for a sound one wherever it has an entry already. What no flow can tell from a sound frame, the driver drops before the filter.

// guards returns the flows that drop those packets, in each table of a filter at which the datapath starts a pass.
// They read the whole mark, so what is cached binds only the sender's service.
func guards(operators []openflow.Flow) (flows []openflow.Flow) {
	starts := map[uint8]bool{0: true}
	for _, f := range operators {
		f.Does(func(a openflow.Action) bool {
			if table, resumes := a.ResumesAt(); resumes {
				starts[table] = true
			}
			return false
		})
	}
	for _, table := range slices.Sorted(maps.Keys(starts)) {
		for _, f := range guardsOfFirstTable {
			f.Table = table
			flows = append(flows, f)
		}
	}
	return flows
}

var guardsOfFirstTable = func() (flows []openflow.Flow) {
	drop := func(m ...openflow.Field) {
		flows = append(flows, openflow.Flow{Priority: math.MaxUint16, Cookie: cookie, Match: m, Actions: actions{openflow.MarkBits.MoveTo(openflow.Register(0))}})
	}
	// No packet has this mark. Looking for it ties every verdict to a service, so whatever else is misread binds no other.
	drop(openflow.Masked(openflow.Mark, 4, waiting.Mask()|wrapped.Mask(), ZoneBits.Mask()|stepInMark.Mask()))
	for _, version := range versions {
		drop(ofType(version), openflow.Exactly(openflow.IPProtocol, uint8(0)), openflow.NoLaterFragment())
		for _, p := range ported {
			drop(ofType(version), openflow.Exactly(openflow.IPProtocol, p.number), openflow.NoLaterFragment(), openflow.Exactly(p.id, uint16(0)))
		}
	}
	return flows
}()

func isGuard(f openflow.Flow) bool {
	f.Table = 0
	return slices.ContainsFunc(guardsOfFirstTable, f.Equal)
}

// trim has Linux cut a frame to its IP length, so that both parsers read the same. It is for ICMP, whose zeros are an echo reply and
// cannot be dropped. No tenant has the zone, and nothing is committed there.
func trim() openflow.Action { return openflow.LookUpConnection(waypointZones) }
