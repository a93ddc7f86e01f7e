package openflow

import (
	"bytes"
	"slices"
)

// Fragment says which part of its datagram an IP packet is.
type Fragment uint8

// The parts.
const (
	WholeDatagram Fragment = 0
	FirstFragment Fragment = 1
	LaterFragment Fragment = 3
)

// Field returns the condition that an IP packet be that part.
func (f Fragment) Field() Field { return Exactly(ipFragment, f) }

// NoLaterFragment is the condition that it be a whole datagram or a first fragment.
func NoLaterFragment() Field { return Masked(ipFragment, 1, 0, uint64(LaterFragment&^FirstFragment)) }

// The fields that a bridge may hide in a first fragment.
const (
	TCPDst     = basic | 14
	UDPDst     = basic | 16
	SCTPDst    = basic | 18
	ICMPType   = basic | 19
	ICMPCode   = basic | 20
	ICMPv6Type = basic | 29
)

// fragmentsWithPorts is the setting that ovs-ofctl calls nx-match.
const fragmentsWithPorts, fragmentsMask = 3, 3

// ShowFragmentsPorts lets the bridge's flows see the ports in the first fragment of a datagram. They see 0 by default, and again
// after a restart. The connection is told of frames and ports from then on, as after [Conn.Watch].
func (c *Conn) ShowFragmentsPorts() error {
	const whole = 0xffff
	return c.tell(typeSetConfig, pack([2]uint16{fragmentsWithPorts, whole}))
}

// ShowsFragmentsPorts asks the bridge whether they do.
func (c *Conn) ShowsFragmentsPorts() (bool, error) {
	err := c.tell(typeGetConfigRequest, nil)
	return err == nil && c.fragments.Load()&fragmentsMask == fragmentsWithPorts, err
}

// FlushZone has the datapath forget the connections of a zone.
func (c *Conn) FlushZone(zone uint16) error {
	const flushZone = 29
	return c.tell(typeExperimenter, pack(uint32(nicira), uint32(flushZone), [6]byte{}, zone))
}

// LookUpConnection is a ct in a zone, which commits nothing and names no table.
func LookUpConnection(zone uint16) Action {
	const noFlags, noField, noTable = uint16(0), uint32(0), uint8(255)
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionTrack), noFlags, noField, zone, noTable, [5]byte{}))}
}

// ResumesAt returns the table at which a ct has the datapath start another pass, if it names one.
func (a Action) ResumesAt() (table uint8, named bool) {
	table, named = a.Table()
	return table, named && a.extends(actionTrack)
}

// TracksOutside reports whether the action may keep state for more than the zone in those bits. That is a ct with another zone,
// a learn, or a group, whose buckets no flow shows.
func (a Action) TracksOutside(zone Bits) bool {
	const sourceAt = 12
	return a.kind() == actionGroup || a.extends(actionLearn) ||
		a.extends(actionTrack) && !bytes.HasPrefix(a.item[sourceAt:], pack(zone.header, zone.offset<<6|(zone.count-1)))
}

// Does reports whether any of the flow's actions is of some kind, be it in a clone or written to the action set.
func (f Flow) Does(is func(Action) bool) bool {
	const instructionWrite, writtenAt, clonedAt = 3, 8, 16
	var has func(Action) bool
	within := func(item []byte, at int) (found bool) {
		_ = each(item[min(at, len(item)):], 2, 8, func(nested []byte) error { // The switch has checked its form.
			found = found || has(Action{nested})
			return nil
		})
		return found
	}
	has = func(a Action) bool { return is(a) || a.extends(actionClone) && within(a.item, clonedAt) }
	return slices.ContainsFunc(f.Actions, has) ||
		slices.ContainsFunc(f.Others, func(i Instruction) bool { return be.Uint16(i.item) == instructionWrite && within(i.item, writtenAt) })
}
