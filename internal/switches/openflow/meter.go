package openflow

import "errors"

// MeterID names a meter within its switch.
type MeterID uint32

// Meter drops the packets that exceed a rate.
type Meter struct {
	ID MeterID
	// Rate is for each second. It and Burst are in packets, unless they are in Kilobits.
	Rate, Burst uint32
	Kilobits    bool
}

// Metered is the instruction that passes a flow's packets through a meter first. The flow is refused if there is no such meter.
func Metered(id MeterID) Instruction {
	const meter = 6
	return Instruction{item(meter, pack(id))}
}

// SetMeter adds a meter, or changes the one that has its ID. No bundle can hold that.
func (c *Conn) SetMeter(m Meter) error {
	const add, modify, inKilobits, inPackets, withBurst, withCounts, drop = 0, 1, 1, 2, 4, 8, 1
	band, flags := item(drop, pack(m.Rate, m.Burst)), uint16(inPackets|withBurst)
	if m.Kilobits {
		flags = inKilobits | withBurst | withCounts
	}
	err := c.tell(typeMeterMod, pack([2]uint16{add, flags}, m.ID, band))
	if exists := (Error{Type: 12, Code: 1}); errors.Is(err, exists) {
		return c.tell(typeMeterMod, pack([2]uint16{modify, flags}, m.ID, band))
	}
	return err
}

// DeleteMeter deletes a meter, and with it the flows that use it.
func (c *Conn) DeleteMeter(id MeterID) error {
	const remove = 2
	return c.tell(typeMeterMod, pack([2]uint16{remove}, id))
}

// tell sends one message, and returns once the switch has dealt with it.
func (c *Conn) tell(kind messageType, body []byte) error {
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.call(func(xid uint32) []byte { return appendMessage(nil, kind, xid, body) })
}
