package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The userspace datapath's ct holds fragments back, and lets them go on with a later packet's actions and stack, whoever's that is. So while
// the operator's table has a frame, its source address also names its service. It is dropped if the label on the stack names another.

// serviceRuns are the bits of an address that hold a service's number, as their offsets and counts.
var serviceRuns = [...][2]uint16{{17, 23}, {markShift + 4, 4}}

// phase is 1 while the operator's table has a packet, and comparing while its label is checked.
var phase = filtering.Low(2)

const comparing = 2

// signSource returns the actions that copy the service's number from the destination address to the source.
func signSource() []openflow.Action {
	actions := []openflow.Action{anySource}
	for _, run := range serviceRuns {
		actions = append(actions, openflow.EthDstBits.Run(run[0], run[1]).Push(), openflow.EthSrcBits.Run(run[0], run[1]).Pop())
	}
	return actions
}

var compareSource = []openflow.Action{phase.Load(comparing), openflow.Resubmit(rule.PassTable), phase.Load(0)}

// mislabelled has two flows for each bit in which the two may differ, since no flow can compare fields.
var mislabelled = slices.Collect(func(yield func(filterPart) bool) {
	for _, run := range serviceRuns {
		for bit := run[0]; bit < run[0]+run[1]; bit++ {
			for value := range uint64(2) {
				source, destination := maskedAddress(openflow.EthSrc, value<<bit, 1<<bit), maskedAddress(openflow.EthDst, (1-value)<<bit, 1<<bit)
				match := openflow.Match{openflow.Exactly(openflow.Register13, uint32(comparing)), source, destination}
				part := newPart(rule.PassTable, trap.Priority, match, &pb.Match{Other: rule.Mislabelled + "," + source.String()})
				part.Actions = []openflow.Action{openflow.Exit()}
				yield(part)
			}
		}
	}
})
