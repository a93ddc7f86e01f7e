package plan

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Refusal is a reason for which a service is not taken. The view stores its number and not its words, so that
// they can be bettered without changing a root. Add new ones at the end.
type Refusal uint8

// The refusals. 0 is none.
const (
	BadOperation Refusal = 1 + iota
	BadName
	BadPrefix
	UnknownSwitch
	BadAttachment
	BadMAC
	BadConstraint
	Unpaired
	WrongRevision
	TrafficTaken
	EndOutOfScope
	PrefixOutOfScope
	TooManyServices
	TooManyAtSwitch
	TooManyRemoved
	TooManyOverlaps
	NoNumberLeft
	CircuitTaken
	BadLine
	LineOverlaps
	BadBandwidth
	NoBandwidth
	TooMuchBandwidth
)

var refusals = map[Refusal]struct {
	result pb.WriteResult
	text   string
}{
	0:                {pb.WriteResult_WRITE_RESULT_APPLIED, ""},
	BadOperation:     {invalid, "an operation must either put or remove a service"},
	BadName:          {invalid, fmt.Sprintf("a service's name has 1 to %d of the letters a-z and A-Z, digits, '.', '_' and '-'", netfile.MaxName)},
	BadPrefix:        {invalid, "the prefix must be like 10.2.0.0/24, with no bits set past its length, or once the upgrade is finalized " + netfile.Line},
	UnknownSwitch:    {invalid, "an end names a switch that the plan lacks"},
	BadAttachment:    {invalid, fmt.Sprintf("a port's name must be short and printable, and a VLAN needs a port and is from 1 to %d", MaxVLAN)},
	BadMAC:           {invalid, "to_mac must be the Ethernet address of one host, and needs a last port"},
	BadConstraint:    {invalid, fmt.Sprintf("a service may avoid up to %d switches, links (SWITCH:PORT) and ducts that the plan has, and not its own ends", MaxAvoided)},
	Unpaired:         {invalid, "diverse_from must name another service of the same type that names this one; put or remove both together"},
	WrongRevision:    {pb.WriteResult_WRITE_RESULT_CONDITION_FAILED, "the service has another revision"},
	TrafficTaken:     {pb.WriteResult_WRITE_RESULT_CONFLICT, "another service takes that traffic"},
	EndOutOfScope:    {pb.WriteResult_WRITE_RESULT_OUT_OF_SCOPE, "the application's grant does not cover the switch, port and VLAN of an end"},
	PrefixOutOfScope: {pb.WriteResult_WRITE_RESULT_OUT_OF_SCOPE, "the application's grant does not cover the prefix"},
	TooManyServices:  {overQuota, "the application has as many services as its grant allows"},
	TooManyAtSwitch:  {overQuota, "the application has as many services at one switch as its grant allows"},
	TooManyRemoved:   {overQuota, "too many of the application's removed services wait for their first switches to confirm that; try again later"},
	TooManyOverlaps:  {overQuota, "the application's writes of this second overlap too many services to search; try again later, or name a longer prefix"},
	NoNumberLeft:     {overQuota, "the cluster has as many services as a header has room for"},
	CircuitTaken:     {pb.WriteResult_WRITE_RESULT_CONFLICT, "another owner's service uses the port and VLAN of an end, and the grant does not name that port"},
	BadLine:          {invalid, "an Ethernet line joins two different circuits, names both ports, and has no to_mac"},
	LineOverlaps:     {pb.WriteResult_WRITE_RESULT_CONFLICT, "an Ethernet line has its port or VLAN to itself, and another service has an end there"},
	BadBandwidth:     {invalid, fmt.Sprintf("a bandwidth is in bits a second, from %v to %v, and is written as in 500M or 2.5G", netfile.MinRate, netfile.MaxRate)},
	NoBandwidth:      {overQuota, "the application's grant bounds its bandwidth, so each service must state one"},
	TooMuchBandwidth: {overQuota, "the application's services would have more bandwidth than its grant allows"},
}

const invalid, overQuota = pb.WriteResult_WRITE_RESULT_INVALID, pb.WriteResult_WRITE_RESULT_OVER_QUOTA

func (r Refusal) Error() string { return refusals[r].text }

// Result returns the kind of refusal, or APPLIED for none.
func (r Refusal) Result() pb.WriteResult { return refusals[r].result }
