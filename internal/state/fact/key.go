package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	areaRules       = 0x00
	areaPlan        = 0x01
	areaController  = 0x02
	areaConviction  = 0x03
	areaRollCall    = 0x04
	areaAbsent      = 0x05
	areaBarrier     = 0x08
	areaApplication = 0x10
	areaService     = 0x11
	areaClaim       = 0x12
	areaRing        = 0x13
	areaNumber      = 0x14
	areaAwaited     = 0x15
	areaCircuit     = 0x16
	areaSpan        = 0x17
	areaRight       = 0x18
	areaSwitch      = 0x80

	partStream = 0x00
	partPorts  = 0x80
	partFlows  = 0xc0

	partWriter     = 0x00
	partOutcomes   = 0x01
	partTallies    = 0x02
	partTombstones = 0x03
	partBuriedAt   = 0x04
	partRun        = 0x05
	partBandwidth  = 0x06

	switchKeySize = SwitchPrefixSize + 1
)

// RulesKey returns the key of the one byte that gives the view's evidence.Rules.
func RulesKey() []byte { return []byte{areaRules} }

// PlanKey returns where the plan's record of that key is mounted.
func PlanKey(key []byte) []byte { return append([]byte{areaPlan}, key...) }

// ControllerKey returns the key of a member's Controller record.
func ControllerKey(m ident.Member) []byte {
	return binary.BigEndian.AppendUint32([]byte{areaController}, uint32(m))
}

// ConvictionPrefix returns the prefix of the keys of all convictions.
func ConvictionPrefix() []byte { return []byte{areaConviction} }

// ConvictionKey returns the key of a member's n-th conviction, from 1.
func ConvictionKey(m ident.Member, n uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(ConvictionPrefix(), uint32(m)), n)
}

// SwitchPrefixSize is the length of a SwitchPrefix.
const SwitchPrefixSize = 5

// SwitchPrefix returns the prefix of the keys of a switch's stream, ports and flows.
func SwitchPrefix(sw ident.Switch) [SwitchPrefixSize]byte {
	return [...]byte{areaSwitch, byte(sw >> 24), byte(sw >> 16), byte(sw >> 8), byte(sw)}
}

func appendSwitchKey(dst []byte, sw ident.Switch, part byte) []byte {
	prefix := SwitchPrefix(sw)
	return append(append(dst, prefix[:]...), part)
}

// AppendStreamKey appends the key of a switch's Stream.
func AppendStreamKey(dst []byte, sw ident.Switch) []byte { return appendSwitchKey(dst, sw, partStream) }

// AppendPortKey appends the key of a Port. With no name, that is the prefix of all the switch's ports.
func AppendPortKey(dst []byte, sw ident.Switch, name string) []byte {
	return append(appendSwitchKey(dst, sw, partPorts), name...)
}

// AppendFlowPrefix appends the prefix of the keys of a switch's flows.
func AppendFlowPrefix(dst []byte, sw ident.Switch) []byte { return appendSwitchKey(dst, sw, partFlows) }

// Part says which of a switch's facts a key holds.
type Part byte

// The parts.
const (
	PartStream Part = partStream
	PartPort   Part = partPorts
	PartFlow   Part = partFlows
)

// Owner returns the switch and the part that a key belongs to, if it is a switch's.
func Owner(key []byte) (sw ident.Switch, part Part, ok bool) {
	if len(key) < switchKeySize || key[0] != areaSwitch {
		return 0, 0, false
	}
	return ident.Switch(binary.BigEndian.Uint32(key[1:])), Part(key[switchKeySize-1]), true
}
