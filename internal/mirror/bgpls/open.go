package bgpls

import (
	"bytes"
	"slices"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/crypto/cryptobyte"
)

// plainOpen returns the body of an OPEN with only the two capabilities that matter here. A speaker must ignore the others (RFC 5492),
// and take parameters in the long form (RFC 9072). The library's decoder does neither.
func plainOpen(in cryptobyte.String) (body []byte, sound bool) {
	const fixedSize, long = 9, 255
	var fixed, linkState, longAS []byte
	var parameters cryptobyte.String
	if !in.ReadBytes(&fixed, fixedSize) {
		return nil, false
	}
	counted := (*cryptobyte.String).ReadUint8LengthPrefixed
	if len(in) > 1 && in[0] != 0 && in[1] == long {
		in, counted = in[2:], (*cryptobyte.String).ReadUint16LengthPrefixed
	}
	if !counted(&in, &parameters) {
		return nil, false
	}
	for !parameters.Empty() {
		var kind, code uint8
		var list, value cryptobyte.String
		if !parameters.ReadUint8(&kind) || !counted(&parameters, &list) {
			return nil, false
		}
		for kind == bgp.BGP_OPT_CAPABILITY && !list.Empty() {
			switch {
			case !list.ReadUint8(&code) || !list.ReadUint8LengthPrefixed(&value):
				return nil, false
			case len(value) != 4:
			case code == uint8(bgp.BGP_CAP_FOUR_OCTET_AS_NUMBER):
				longAS = append([]byte{code, 4}, value...)
			case code == uint8(bgp.BGP_CAP_MULTIPROTOCOL) && bytes.HasPrefix(value, []byte{bgp.AFI_LS >> 8, bgp.AFI_LS & 0xff}) && value[3] == bgp.SAFI_LS:
				linkState = append([]byte{code, 4}, value...)
			}
		}
	}
	size := byte(len(linkState) + len(longAS))
	return slices.Concat(fixed, []byte{size + 2, bgp.BGP_OPT_CAPABILITY, size}, linkState, longAS), true
}
