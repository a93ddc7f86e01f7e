package linux

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent/internal/netdev"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// plainKinds are the kinds of interface that put a packet on a wire as it is. Hardware has no kind.
var plainKinds = []string{"", "bond", "bridge", "dsa", "ipvlan", "macvlan", "team", "tun", "veth", "vlan"}

// device is a network interface.
type device struct {
	index   uint32
	name    string
	address [6]byte
	light   bool
	// plain says that it is Ethernet and no tunnel, and enslaved that a bond or a bridge takes its packets.
	plain, enslaved bool
	// sink says that a packet which is routed there is lost.
	sink bool
	// noARP says that it neither asks for neighbours nor answers them.
	noARP, noIPv6, xdp bool
	// privateVLAN says that it answers ARP for the other hosts on its own wire.
	privateVLAN bool
	// bridge is the index of the one that it is a member of, and parent that of the interface whose wire it shares, untagged.
	bridge, parent uint32
	// master is that of any bridge, bond or VRF that it is in, and lower that of any interface that it is built on.
	master, lower uint32
}

func parseDevice(message []byte) (device, error) {
	l, err := netdev.Parse(message)
	d := device{
		index: l.Index, name: portName(l.Name), address: l.Address, master: l.Master,
		light:       l.Flags&unix.IFF_UP != 0 && l.Flags&unix.IFF_LOWER_UP != 0,
		plain:       l.Medium == unix.ARPHRD_ETHER && slices.Contains(plainKinds, l.Kind),
		enslaved:    l.MasterKind != "" && l.MasterKind != "vrf",
		sink:        l.Medium == unix.ARPHRD_LOOPBACK || l.Kind == "dummy",
		noARP:       l.Flags&unix.IFF_NOARP != 0,
		noIPv6:      isSet(nested(nested(l.Families, unix.AF_INET6), unix.IFLA_INET6_CONF), disableIPv6At),
		xdp:         slices.ContainsFunc(nested(l.XDP, unix.IFLA_XDP_ATTACHED), func(mode byte) bool { return mode != 0 }),
		privateVLAN: isSet(nested(nested(l.Families, unix.AF_INET), unix.IFLA_INET_CONF), privateVLANAt),
	}
	if l.MasterKind == "bridge" {
		d.bridge = l.Master
	}
	if l.Kind != "veth" {
		d.lower = l.Link
	}
	if l.Kind == "macvlan" || l.Kind == "ipvlan" {
		d.parent = l.Link
	}
	return d, err
}

// These are the places of disable_ipv6 and proxy_arp_pvlan among an interface's settings for their families.
const disableIPv6At, privateVLANAt = 4 * 26, 4 * 24

func isSet(settings []byte, at int) bool {
	return len(settings) >= at+4 && binary.NativeEndian.Uint32(settings[at:]) != 0
}

// nested returns one of some attributes, or nil.
func nested(list []byte, kind uint16) []byte {
	for each, err := netlink.NewAttributeDecoder(list); err == nil && each.Next(); {
		if each.Type() == kind {
			return each.Bytes()
		}
	}
	return nil
}

// portName quotes an interface's name if it is not text. The kernel takes any bytes.
func portName(name string) string {
	if evidence.CheckPort(name) != nil {
		return strconv.QuoteToASCII(name)
	}
	return name
}

// devices returns every interface by its index. It asks by itself for each known one that the dump lacks.
func (k kernel) devices(known map[uint32]device) (map[uint32]device, error) {
	devices := map[uint32]device{}
	if err := k.eachDevice(func(d device) { devices[d.index] = d }); err != nil {
		return nil, err
	}
	for index := range known {
		if _, listed := devices[index]; listed {
			continue
		}
		header := make([]byte, unix.SizeofIfInfomsg)
		binary.NativeEndian.PutUint32(header[4:], index)
		err := k.ask(unix.RTM_GETLINK, 0, header, func(m netlink.Message) (err error) {
			devices[index], err = parseDevice(m.Data)
			return err
		})
		if err != nil && !errors.Is(err, unix.ENODEV) {
			return nil, err
		}
	}
	return devices, nil
}

// eachDevice visits those of interrupted dumps too, so that endless changes cost no port. Events tell of the new ones.
func (k kernel) eachDevice(visit func(device)) error {
	err := untilWhole(func() error {
		return k.ask(unix.RTM_GETLINK, netlink.Dump, make([]byte, unix.SizeofIfInfomsg), func(m netlink.Message) error {
			d, err := parseDevice(m.Data)
			visit(d)
			return err
		})
	})
	if errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}
