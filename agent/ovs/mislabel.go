package ovs

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Until stopHoldingFragments, as after a restart of the daemon with no agent, fragments may go on with a later packet's actions and stack. So while
// the operator's table has a frame, its source address also names its service. It is dropped if the label on the stack names another.
// In the same way, while the ingress filter has a packet, the upper half of its mark also names its port.

// serviceRuns are the bits of an address that hold a service's number, as their offsets and counts.
var serviceRuns = [...][2]uint16{{17, 23}, {markShift + 4, 4}}

// phase is 1 while the operator's table has a packet, and one of these while its label or its port is checked.
var phase = filtering.Low(2)

const comparingLabel, comparingPort = 2, 3

// signSource returns the actions that copy the service's number from the destination address to the source.
func signSource() []openflow.Action {
	actions := []openflow.Action{anySource}
	for _, run := range serviceRuns {
		actions = append(actions, openflow.EthDstBits.Run(run[0], run[1]).Push(), openflow.EthSrcBits.Run(run[0], run[1]).Pop())
	}
	return actions
}

var (
	markedPort = openflow.MarkBits.Run(16, 16)
	signPort   = []openflow.Action{markedPort.Push(), openflow.InPortBits.Push(), markedPort.Pop()}
	// No flow can match some bits of a port's number, so comparePort borrows a register.
	comparePort = slices.Concat([]openflow.Action{zone.Push(), openflow.InPortBits.Push(), zone.Pop()}, compare(comparingPort), []openflow.Action{zone.Pop(), markedPort.Pop()})
)

func compare(what uint64) []openflow.Action {
	return []openflow.Action{phase.Load(what), openflow.Resubmit(rule.PassTable), phase.Load(0)}
}

// reparse has the datapath look each packet up anew, so that it is judged by its own address or mark.
func reparse(ipv6 bool) []openflow.Action {
	return []openflow.Action{pushLabel, openflow.PopMPLS(ipType(ipv6)), isAdmitted.Push(), isAdmitted.Pop()}
}

// returns gives a flow of rule.PassTable its two forms. One starts with reparse. A packet that ct has sent to a table has just been looked
// up anew, and is spared that: the datapath allows only six such look-ups.
func returns(ipv6 bool, p filterPart) []filterPart {
	tracked := p
	tracked.Priority, tracked.Match = p.Priority+1, p.Match.With(openflow.IsTracked())
	tracked.shown = proto.CloneOf(p.shown)
	tracked.shown.Priority++
	p.Actions = append(reparse(ipv6), p.Actions...)
	return []filterPart{p, tracked}
}

// No flow can compare two fields, so there are two for each bit in which they may differ.
var mislabelled, misplaced = func() (labels, ports []filterPart) {
	for value := range uint32(2) {
		for _, run := range serviceRuns {
			for bit := run[0]; bit < run[0]+run[1]; bit++ {
				labels = append(labels, differing(comparingLabel, maskedAddress(openflow.EthSrc, uint64(value)<<bit, 1<<bit), maskedAddress(openflow.EthDst, uint64(1-value)<<bit, 1<<bit)))
			}
		}
		for bit := range uint(16) {
			ports = append(ports, differing(comparingPort, openflow.BitIs(openflow.Mark, 16+bit, value), openflow.BitIs(openflow.LastRegister, bit, 1-value)))
		}
	}
	return labels, ports
}()

// differing shows the condition rule.GivenBack too, since the sixth release's tracer takes an unknown one as possibly met.
func differing(what uint32, own, given openflow.Field) filterPart {
	match := openflow.Match{openflow.Exactly(openflow.Register13, what), own, given}
	part := newPart(rule.PassTable, trap.Priority, match, &pb.Match{Other: rule.GivenBack + "," + rule.Mislabelled + "," + own.String()})
	part.Actions = []openflow.Action{openflow.Exit()}
	return part
}
