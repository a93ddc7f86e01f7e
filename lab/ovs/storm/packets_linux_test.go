package storm

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

// The UDP ports that the filters tell apart. The tracked host's packets for tracked open a connection, and those from it need one.
const open, tracked, barred, barredByAppliance, barredByInspection = 443, 53, 23, 25, 26

// The last bytes of source addresses. A firewall tracks the connections of one host, and passes nothing of another, whichever
// fragment it is. No ingress filter passes the spoofed one.
const plainHost, trackedHost, deniedHost, spoofedHost = 2, 3, 66, 77

const vlanMask = 0xfff

type datagram struct {
	outside.Packet
	sender string
	// tags may have a priority alone.
	tags []uint16
	host byte
	sent time.Time
}

func (d *datagram) String() string {
	return fmt.Sprintf("sent at %s by %s with tags %v, %v:%d to %v:%d, offset %d, more %t",
		d.sent.Format(clock), d.sender, d.tags, d.From, d.FromPort, d.To, d.ToPort, d.Offset, d.More)
}

// circuit returns the end that may take the datagram. One with no port takes any tag, and a tag with only a priority counts as none.
func (d *datagram) circuit() end {
	e := end{port: d.sender}
	if len(d.tags) > 0 && !e.handsOver() {
		e.vlan = d.tags[0] & vlanMask
	}
	return e
}

func (d *datagram) frame() outside.Frame {
	f := d.Frame()
	for i := range d.tags {
		f = f.TaggedAs(outside.Dot1Q, d.tags[len(d.tags)-1-i])
	}
	return f
}

func host(network netip.Addr, last byte) netip.Addr {
	raw := network.AsSlice()
	raw[len(raw)-1] = last
	address, _ := netip.AddrFromSlice(raw)
	return address
}

// draw starts from some service's packet, and may then change its port, tags or subnet, so that another service or none must take it.
func (t terms) draw(dice *rand.Rand) *datagram {
	const priority5 = 5 << 13
	like := pick(dice, t.services...)
	d := &datagram{sender: like.from.port, host: plainHost}
	if dice.IntN(10) == 0 {
		d.sender = like.from.sw() + "." + pick(dice, senders(like.from.sw())...)
	}
	if like.from.vlan != 0 {
		d.tags = []uint16{like.from.vlan | pick[uint16](dice, 0, 0, priority5)}
	}
	mostTags := map[bool]int{false: 3, true: 2}[t.lines] // A third would show the known issue line-loses-third-tag.
	for len(d.tags) < mostTags && dice.IntN(10) == 0 {
		d.tags = append(d.tags, pick[uint16](dice, 0, priority5, 7, 100, 200, 300))
	}

	to, answers := like.prefix.Addr(), like.from.sw() == "e"
	if like.prefix.Bits() == 16 {
		to = netip.AddrFrom4([4]byte{10, 2, byte(dice.IntN(3))})
	}
	d.Packet = outside.To(host(to, 2).String(), pick[uint16](dice, open, open, open, tracked, tracked, barred, barredByAppliance, barredByInspection))
	if answers {
		d.From = outside.To(map[bool]string{true: "10.2.0.2", false: "fd02::2"}[to.Is4()], 0).To
	}
	if d.ToPort == tracked {
		d.To = host(to, trackedHost)
		if d.host, d.FromPort = trackedHost, d.circuit().caller(); answers {
			d.FromPort, d.ToPort = tracked, pick(dice, like.to, pick(dice, t.services...).from).caller()
		}
	}
	if dice.IntN(6) == 0 {
		d.host = pick[byte](dice, deniedHost, spoofedHost)
	}
	d.From, d.ID = host(d.From, d.host), uint16(dice.Uint32())
	return d
}

// split now and then cuts a datagram into fragments, of which one may be lost.
func (d *datagram) split(dice *rand.Rand) (pieces []*datagram) {
	const size = 1280 // The bridge's ct takes no smaller fragments.
	if dice.IntN(30) > 0 {
		return []*datagram{d}
	}
	count := pick(dice, 2, 2, 3, 3, 5, 40)
	lost := dice.IntN(4 * count)
	for i := range count {
		piece := *d
		piece.Size, piece.Rest = map[bool]int{true: 20, false: 48}[d.To.Is4()]+size, (count-1)*size
		if piece.Offset, piece.More = uint16(i*size), i < count-1; i != lost {
			pieces = append(pieces, &piece)
		}
	}
	return pieces
}
