package plan

import (
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// ServiceOfKey returns the name of the service that a record is about, if it is about one.
func ServiceOfKey(key []byte) (string, bool) {
	return strings.CutPrefix(string(key), string(serviceTag))
}

// Across returns the other switch of a link, for less than Link costs.
func (p *Plan) Across(link uint32, from ident.Switch) ident.Switch {
	l := &p.wiring.links[link]
	return l.a ^ l.b ^ from
}
