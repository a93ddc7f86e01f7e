package plan

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// MaxRecord bounds the value of a record.
const MaxRecord = 128 << 10

// A record's key starts with one of these. No value is empty.
const (
	accessTag    = 'a' // key: pb.PlanAccess
	memberTag    = 'c' // number: pb.PlanController
	enrolmentTag = 'e' // number: pb.PlanSwitch
	grantTag     = 'g' // number: pb.PlanGrant
	headTag      = 'h' // pb.PlanHead
	grantNameTag = 'm' // name: the application's number
	nameTag      = 'n' // name: the switch's number
	policyTag    = 'p' // region, 0, region: pb.PlanPolicy
	serviceTag   = 's' // name: pb.PlanService
	wiringTag    = 'w' // number: for each port in order, its name, the peer, its port, the floor
	ductsTag     = 'x' // number and port of a link's lower end: its ducts
	capacityTag  = 'y' // the same: its capacity, in 8 bytes
	lostTag      = 'z' // a lost name, 0, two numbers: the ports that it does not stand for
)

// wireOverhead is the bytes of one port in a wiring record, besides the two names.
const wireOverhead = 1 + 1 + 4 + 4

// HeadKey returns the key of the record that DecodeHead reads.
func HeadKey() []byte { return []byte{headTag} }

// EnrolmentKey returns the key of the record that DecodeSwitch reads.
func EnrolmentKey(id ident.Switch) []byte { return numbered(enrolmentTag, uint32(id)) }

// NameKey returns the key of the record that DecodeName reads.
func NameKey(name string) []byte { return append([]byte{nameTag}, name...) }

// WiringKey returns the key of the record that DecodeWiring reads. A switch with no link has none.
func WiringKey(id ident.Switch) []byte { return numbered(wiringTag, uint32(id)) }

// MemberKey returns the key of the record that DecodeController reads.
func MemberKey(id ident.Member) []byte { return numbered(memberTag, uint32(id)) }

// ServiceKey returns the key of the record that DecodeService reads. With no name, that is the start of them all.
func ServiceKey(name string) []byte { return append([]byte{serviceTag}, name...) }

// GrantKey returns the key of the record that DecodeGrant reads.
func GrantKey(id ident.Application) []byte { return numbered(grantTag, uint32(id)) }

// GrantsKey returns the start of every GrantKey.
func GrantsKey() []byte { return []byte{grantTag} }

// GrantNameKey returns the key of an application's number, which DecodeName reads.
func GrantNameKey(name string) []byte { return append([]byte{grantNameTag}, name...) }

func numbered(tag byte, n uint32) []byte { return binary.BigEndian.AppendUint32([]byte{tag}, n) }

// DecodeName decodes the record under a NameKey.
func DecodeName(value []byte) (ident.Switch, error) {
	if len(value) != 4 {
		return 0, errors.New("malformed number of a switch")
	}
	return ident.Switch(binary.BigEndian.Uint32(value)), nil
}

// DecodeWiring decodes the record under a WiringKey. The wires are in the order of their ports.
func DecodeWiring(value []byte) ([]Wire, error) { return appendWires(nil, value) }

func appendWires(wires []Wire, value []byte) ([]Wire, error) {
	text := string(value) // One copy serves all the names.
	for at := 0; at < len(text); {
		peerPort := at + 1 + int(text[at])
		if peerPort >= len(text) || peerPort+1+int(text[peerPort])+8 > len(text) {
			return nil, errors.New("the wiring of a switch is cut short")
		}
		numbers := peerPort + 1 + int(text[peerPort])
		wires = append(wires, Wire{
			Port: text[at+1 : peerPort], PeerPort: text[peerPort+1 : numbers],
			Peer: ident.Switch(binary.BigEndian.Uint32(value[numbers:])), Floor: binary.BigEndian.Uint32(value[numbers+4:]),
		})
		at = numbers + 8
	}
	return wires, nil
}

func (w *wiring) appendRecord(b []byte, sw ident.Switch) []byte {
	for _, id := range w.of(sw) {
		wire := w.link(id).From(sw)
		b = appendText(appendText(b, wire.Port), wire.PeerPort)
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(wire.Peer)), wire.Floor)
	}
	return b
}

func appendText(b []byte, text string) []byte { return append(append(b, byte(len(text))), text...) }

// Records yields the plan as records, in order of key. The caller may keep what it is given.
func (p *Plan) Records() iter.Seq2[[]byte, []byte] {
	return Diff(&Plan{parts: parts{switches: new(switchTable), wiring: new(wiring)}}, p)
}
