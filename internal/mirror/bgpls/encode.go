package bgpls

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/netip"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/net/idna"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const usualLocalPref, maxName = 100, 255

// encoder gathers the messages for one peer.
type encoder struct {
	config.BGPPeer
	nextHop netip.Addr

	out []byte
	// err is the first failure to encode.
	err error
}

func (e *encoder) add(m *bgp.BGPMessage) {
	b, err := m.Serialize()
	e.out, e.err = append(e.out, b...), cmp.Or(e.err, err)
}

// number stands for a port's or a duct's name where BGP-LS has room for 32 bits. It depends on the name alone, so
// all mirrors agree on it for good.
func number(name string) uint32 {
	if n, err := strconv.ParseUint(name, 10, 32); err == nil && name[0] != '0' {
		return uint32(n)
	}
	return crc32.ChecksumIEEE([]byte(name))
}

// asciiName gives a port's name in 7-bit ASCII, as RFC 9552 asks.
func asciiName(port string) string {
	labels := strings.Split(port, ".")
	for i, label := range labels {
		if len(label) != utf8.RuneCountInString(label) {
			labels[i], _ = idna.Punycode.ToASCII(label) // A name that it faults still comes back as ASCII.
		}
	}
	name := strings.Join(labels, ".")
	return name[:min(len(name), maxName)]
}

// descriptor names a switch by an IS-IS system ID: 0200, as in a locally administered MAC address, and its number.
func (e *encoder) descriptor(kind bgp.LsTLVType, sw ident.Switch) bgp.LsTLVInterface {
	as := &bgp.LsTLVAutonomousSystem{LsTLV: bgp.LsTLV{Type: bgp.LS_TLV_AS, Length: 4}, ASN: e.LocalAS}
	id := &bgp.LsTLVIgpRouterID{LsTLV: bgp.LsTLV{Type: bgp.LS_TLV_IGP_ROUTER_ID, Length: 6}, RouterID: binary.BigEndian.AppendUint32([]byte{2, 0}, uint32(sw))}
	return &bgp.LsTLVNodeDescriptor{LsTLV: bgp.LsTLV{Type: kind, Length: uint16(as.Len() + id.Len())}, SubTLVs: []bgp.LsTLVInterface{as, id}}
}

func (e *encoder) source() bgp.LsNLRI {
	return bgp.LsNLRI{ProtocolID: bgp.LsProtocolID(e.ProtocolID), Identifier: e.InstanceID}
}

func (e *encoder) node(id ident.Switch, name string) {
	nlri := &bgp.LsAddrPrefix{Type: bgp.LS_NLRI_TYPE_NODE, NLRI: &bgp.LsNodeNLRI{LsNLRI: e.source(), LocalNodeDesc: e.descriptor(bgp.LS_TLV_LOCAL_NODE_DESC, id)}}
	if name == "" {
		e.withdraw(nlri)
	} else {
		e.announce(nlri, bgp.NewLsTLVNodeName(&name))
	}
}

// link sends both directions, each of which is a route of its own.
func (e *encoder) link(l link, metric uint32) {
	risks := l.risks()
	for _, from := range [...]ident.Switch{l.A, l.B} {
		wire := l.From(from)
		nlri := &bgp.LsAddrPrefix{Type: bgp.LS_NLRI_TYPE_LINK, NLRI: &bgp.LsLinkNLRI{
			LsNLRI:         e.source(),
			LocalNodeDesc:  e.descriptor(bgp.LS_TLV_LOCAL_NODE_DESC, from),
			RemoteNodeDesc: e.descriptor(bgp.LS_TLV_REMOTE_NODE_DESC, wire.Peer),
			LinkDesc: []bgp.LsTLVInterface{
				&bgp.LsTLVLinkID{LsTLV: bgp.LsTLV{Type: bgp.LS_TLV_LINK_ID, Length: 8}, Local: number(wire.Port), Remote: number(wire.PeerPort)},
			},
		}}
		if metric == 0 {
			e.withdraw(nlri)
			continue
		}
		attributes := []bgp.LsTLVInterface{bgp.NewLsTLVTEDefaultMetric(&metric), bgp.NewLsTLVIGPMetric(&metric)}
		if len(risks) > 0 {
			attributes = append(attributes, bgp.NewLsTLVSrlg(&risks))
		}
		e.announce(nlri, append(attributes, bgp.NewLsTLVLinkName(new(asciiName(wire.Port))))...)
	}
}

func (l link) risks() (groups []uint32) {
	if l.ducts != "" {
		for duct := range strings.SplitSeq(string(l.ducts), ";") {
			groups = append(groups, number(duct))
		}
	}
	if l.bundled {
		groups = append(groups, number(fmt.Sprintf("%d;%d", l.A, l.B))) // No duct has such a name.
	}
	return groups
}

func (e *encoder) announce(nlri bgp.NLRI, tlvs ...bgp.LsTLVInterface) {
	reach, _ := bgp.NewPathAttributeMpReachNLRI(bgp.RF_LS, []bgp.PathNLRI{{NLRI: nlri}}, e.nextHop) // It fails only for an empty list.
	attributes := []bgp.PathAttributeInterface{reach, bgp.NewPathAttributeOrigin(bgp.BGP_ORIGIN_ATTR_TYPE_IGP)}
	if e.PeerAS == e.LocalAS {
		attributes = append(attributes, bgp.NewPathAttributeAsPath(nil), bgp.NewPathAttributeLocalPref(usualLocalPref))
	} else {
		path := bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint32{e.LocalAS})
		attributes = append(attributes, bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{path}))
	}
	state := &bgp.PathAttributeLs{PathAttribute: bgp.PathAttribute{Flags: bgp.BGP_ATTR_FLAG_OPTIONAL, Type: bgp.BGP_ATTR_TYPE_LS}, TLVs: tlvs}
	e.add(bgp.NewBGPUpdateMessage(nil, append(attributes, state), nil))
}

func (e *encoder) withdraw(nlri bgp.NLRI) {
	unreach, _ := bgp.NewPathAttributeMpUnreachNLRI(bgp.RF_LS, []bgp.PathNLRI{{NLRI: nlri}}) // It never fails.
	e.add(bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{unreach}, nil))
}
