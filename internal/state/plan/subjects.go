package plan

import (
	"encoding/binary"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// ServiceOfKey returns the name of the service that a record is about, if it is about one.
func ServiceOfKey(key []byte) (string, bool) {
	return strings.CutPrefix(string(key), string(serviceTag))
}

// SwitchOfKey returns the switch whose enrolment or wiring a record holds, if it holds either.
func SwitchOfKey(key []byte) (ident.Switch, bool) {
	if len(key) != 5 || key[0] != enrolmentTag && key[0] != wiringTag {
		return 0, false
	}
	return ident.Switch(binary.BigEndian.Uint32(key[1:])), true
}

// Across returns the other switch of a link, for less than Link costs.
func (p *Plan) Across(link uint32, from ident.Switch) ident.Switch {
	l := &p.wiring.links[link]
	return l.a ^ l.b ^ from
}
