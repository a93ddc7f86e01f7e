package rule

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A tenant is known only to a service's first and last rules. In between, the number in the label keeps services apart.
//
//	first switch   port, VLAN, prefix  ->  pop_vlan if there is a tag, and then as for any service
//	last switch    label               ->  pop_label, set_vlan, address_to, output
const (
	// AttachedPriority is that of a first rule for one port, less its prefix's length. It is above all those for any port.
	AttachedPriority = 60400
	// MaxVLAN is the highest number that IEEE 802.1Q gives out.
	MaxVLAN = 4094
)

// The view has these actions as text.
const (
	PopVLAN = "pop_vlan"
	// SetVLAN is followed by a number. The frame loses every tag that it has, and gets that one unless it is 0.
	SetVLAN = "set_vlan:"
	// AddressTo is followed by the frame's new destination address. Its source becomes [Departed].
	AddressTo = "address_to:"
)

// Attachment is a port, and a VLAN on it, or with 0 its untagged frames. The zero value is every port, whatever the tag.
type Attachment struct {
	Port string
	VLAN uint16
}

// tagPresent is how OpenFlow tells a VLAN's number from no tag.
const tagPresent, vlanCondition = 0x1000, "vlan_vid=0x"

// VLANCondition returns the view's text for the frames of a VLAN, or with 0 for those that have no tag.
func VLANCondition(vlan uint16) string {
	if vlan == 0 {
		return vlanCondition + "0000"
	}
	return vlanCondition + strconv.FormatUint(uint64(tagPresent|vlan), 16)
}

// VLANOf is the inverse of [VLANCondition].
func VLANOf(condition string) (uint16, bool) {
	digits, ok := strings.CutPrefix(condition, vlanCondition)
	if !ok {
		return 0, false
	}
	n, _ := strconv.ParseUint(digits, 16, 16)
	vlan := uint16(n &^ tagPresent)
	return vlan, vlan <= MaxVLAN && condition == VLANCondition(vlan)
}

// MAC is an Ethernet address.
type MAC [6]byte

var (
	broadcast = MAC{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	// Departed is the source address of a frame that has left its service by a port. Every fence drops such frames, so one enters
	// a service again only from a router, which has lowered its TTL, and not by a cable or a tenant's own bridge.
	Departed = MAC{0x02, 0xca, 0x12, 0, 0, 1}
)

// ParseMAC reads an address such as 06:00:00:00:00:02.
func ParseMAC(text string) (MAC, error) {
	address, err := net.ParseMAC(text)
	if err != nil || len(address) != len(MAC{}) {
		return MAC{}, fmt.Errorf("%.40q is not a MAC address such as 06:00:00:00:00:02", text)
	}
	return MAC(address), nil
}

func (m MAC) String() string { return net.HardwareAddr(m[:]).String() }

// Unicast reports whether one station could have the address. No part of a label is such an address.
func (m MAC) Unicast() bool { return m != MAC{} && m[0]&1 == 0 }

// Exit is where a last switch hands a service's packets over. The zero value is [LocalTable].
type Exit struct {
	Attachment
	// MAC is that of the host or router there. With none, the frames are broadcast.
	MAC MAC
}

// Destination returns the address that the frames get.
func (e Exit) Destination() MAC {
	if !e.MAC.Unicast() {
		return broadcast
	}
	return e.MAC
}

// Action returns that of the rule which delivers there.
func (e Exit) Action() Action { return Action{Deliver: true, Port: e.Port, vlan: e.VLAN, mac: e.MAC} }

// Exit returns where an action delivers, or the zero value.
func (a Action) Exit() Exit {
	if !a.Deliver {
		return Exit{}
	}
	return Exit{Attachment{a.Port, a.vlan}, a.mac}
}

func (e Exit) actions() []*pb.Action {
	if e.Port == "" {
		return []*pb.Action{gotoTable(LocalTable)}
	}
	return []*pb.Action{other(SetVLAN + strconv.Itoa(int(e.VLAN))), other(AddressTo + e.Destination().String()), output(e.Port)}
}

// ExitOf returns where some actions deliver a bare packet, if that is exactly what they do.
func ExitOf(actions []*pb.Action) (e Exit, ok bool) {
	if len(actions) != 3 {
		return e, len(actions) == 1 && actions[0].GetGotoTable() == LocalTable
	}
	tag, address := actions[0].GetOther(), actions[1].GetOther()
	vlan, _ := strconv.ParseUint(strings.TrimPrefix(tag, SetVLAN), 10, 16)
	if mac, _ := ParseMAC(strings.TrimPrefix(address, AddressTo)); mac.Unicast() {
		e.MAC = mac
	}
	e.Attachment = Attachment{actions[2].GetOutput(), uint16(vlan)}
	return e, e.Port != "" && vlan <= MaxVLAN && tag == SetVLAN+strconv.Itoa(int(vlan)) && address == AddressTo+e.Destination().String()
}

// NoPortCookie marks the stand-in by which a driver says that it has left a rule out, since its switch lacks a tenant's port.
const NoPortCookie = Cookie | 12<<32

// NoPort returns that stand-in. The driver takes it back when the port comes.
func NoPort(port string) *pb.Flow {
	return &pb.Flow{Priority: AttachedPriority - 1, Cookie: NoPortCookie, Match: &pb.Match{InPort: port, Other: "no such port"}}
}
