package netdev

import (
	"encoding/binary"
	"errors"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Link is one of netlink's messages about an interface.
type Link struct {
	Index, Flags uint32
	// Medium is one of the ARPHRD numbers.
	Medium uint16
	Name   string
	// Aliases has its other names.
	Aliases []string
	Address [6]byte
	// Kind is empty for hardware.
	Kind string
	// Master is the index of any bridge, bond or VRF that it is in, and MasterKind says which.
	Master     uint32
	MasterKind string
	// Link is the index of the interface that it is built on, or of a veth's peer. It is 0 for one in another namespace.
	Link uint32
	// XDP and Families are the attributes IFLA_XDP and IFLA_AF_SPEC, which hold more.
	XDP, Families []byte
}

// Parse takes the message's body.
func Parse(message []byte) (l Link, _ error) {
	if len(message) < unix.SizeofIfInfomsg {
		return l, errors.New("a message about an interface is too short")
	}
	list, err := netlink.NewAttributeDecoder(message[unix.SizeofIfInfomsg:])
	if err != nil {
		return l, err
	}
	l.Medium, l.Index, l.Flags = binary.NativeEndian.Uint16(message[2:]), binary.NativeEndian.Uint32(message[4:]), binary.NativeEndian.Uint32(message[8:])
	each := func(do func(*netlink.AttributeDecoder)) {
		list.Nested(func(inner *netlink.AttributeDecoder) error {
			for inner.Next() {
				do(inner)
			}
			return nil
		})
	}
	linksElsewhere := false
	for list.Next() {
		switch list.Type() {
		case unix.IFLA_IFNAME:
			l.Name = list.String()
		case unix.IFLA_PROP_LIST:
			each(func(a *netlink.AttributeDecoder) { l.Aliases = append(l.Aliases, a.String()) })
		case unix.IFLA_ADDRESS:
			copy(l.Address[:], list.Bytes())
		case unix.IFLA_MASTER:
			l.Master = list.Uint32()
		case unix.IFLA_LINK:
			l.Link = list.Uint32()
		case unix.IFLA_LINK_NETNSID:
			linksElsewhere = true
		case unix.IFLA_XDP:
			l.XDP = list.Bytes()
		case unix.IFLA_AF_SPEC:
			l.Families = list.Bytes()
		case unix.IFLA_LINKINFO:
			each(l.takeInfo)
		}
	}
	if linksElsewhere {
		l.Link = 0
	}
	return l, list.Err()
}

func (l *Link) takeInfo(a *netlink.AttributeDecoder) {
	switch a.Type() {
	case unix.IFLA_INFO_KIND:
		l.Kind = a.String()
	case unix.IFLA_INFO_SLAVE_KIND:
		l.MasterKind = a.String()
	}
}
