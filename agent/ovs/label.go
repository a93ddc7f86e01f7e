package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// A path label has 64 bits, more than a flow can match in a stack of MPLS labels. So the low 20
// travel as one MPLS label, and the other 44 as the frame's destination address, which means nothing
// on a link between two bridges. A label of up to 20 bits is plain MPLS.
const (
	mplsBits = describe.MPLSBits
	// The low half of the address's first byte says "locally administered, multicast", which no
	// other MPLS frame does.
	markShift, markMask, mark = describe.MarkShift, 0xf, pipeline.Mark
)

// The Ethernet types.
const (
	typeIPv4 uint16 = 0x0800
	typeIPv6 uint16 = 0x86dd
	typeMPLS uint16 = 0x8847
)

// labelFields returns the fields that hold a label.
func labelFields(label uint64) []openflow.Field {
	fields := []openflow.Field{openflow.Exactly(openflow.MPLSLabel, uint32(label%(1<<mplsBits)))}
	if label>>mplsBits != 0 {
		fields = append(fields, openflow.Exactly(openflow.EthDst, tokenOf(addressOf(label, mark))))
	}
	return fields
}

func addressOf(label, mark uint64) uint64 {
	high := label >> mplsBits
	return high>>markShift<<(markShift+4) | mark<<markShift | high%(1<<markShift)
}

// addressWith is the condition that a destination address hold a part of a label with some of this one's bits.
func addressWith(label, mask rule.Label) openflow.Field {
	return maskedAddress(openflow.EthDst, addressOf(uint64(label&mask), mark), addressOf(uint64(mask), markMask))
}

func maskedAddress(id openflow.FieldID, value, mask uint64) openflow.Field {
	v, m := tokenOf(value), tokenOf(mask)
	return openflow.Field{ID: id, Masked: true, Data: slices.Concat(v[:], m[:])}
}
