package openflow

import "bytes"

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

// TracksOutside reports whether the action is a ct that takes its zone from anywhere but those bits.
func (a Action) TracksOutside(zone Bits) bool {
	const sourceAt = 12
	return a.extends(actionTrack) && !bytes.HasPrefix(a.item[sourceAt:], pack(zone.header, zone.offset<<6|(zone.count-1)))
}
