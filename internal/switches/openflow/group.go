package openflow

import "slices"

// GroupID names a group within its switch.
type GroupID uint32

// AllGroups is in a request to delete every group.
const AllGroups GroupID = 0xfffffffc

// Bucket is one of a group's choices.
type Bucket struct{ Actions []Action }

// Group is an entry of the group table, or its absence. Two that are equal do the same.
type Group struct {
	ID      GroupID
	kind    uint8
	buckets string
}

// Select returns a group that spreads flows evenly over its buckets. Open vSwitch has the datapath hash their addresses and ports.
func Select(id GroupID, buckets ...Bucket) Group {
	const selects = 1
	var b []byte
	for _, bucket := range buckets {
		b = append(b, bucket.encode()...)
	}
	return Group{id, selects, string(b)}
}

// NoGroup deletes a group, and with it the flows that use it.
func NoGroup(id GroupID) Group { return Group{ID: id} }

func (b Bucket) encode() []byte {
	const fixedSize, weight = 16, uint16(1)
	actions := appendActions(nil, b.Actions)
	return pack(uint16(fixedSize+len(actions)), weight, [2]uint32{none, none}, [4]byte{}, actions)
}

func (g Group) encode() []byte {
	const remove, addOrModify uint16 = 2, 0x8000 // The second is an extension of Open vSwitch.
	command := addOrModify
	if g.buckets == "" {
		command = remove
	}
	return append(pack(command, g.kind, uint8(0), g.ID), g.buckets...)
}

// GroupChange says that another connection has added, changed or deleted a group.
type GroupChange struct{ ID GroupID }

func (GroupChange) event() {}

// WatchRequests asks for every [GroupChange], [MeterChange] and [LastCount] from now on, and for no word of ports or frames.
func (c *Conn) WatchRequests() error {
	const frames, ports, removals, requests, ofGroups, ofMeters, forAnyReason = 1, 3, 5, 11, 1, 2, 0x3f
	mask := func(kind uint16, bits uint32) []byte { return item(kind, pack(bits)) }
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.call(func(xid uint32) []byte {
		return appendMessage(nil, typeSetAsync, xid, slices.Concat(mask(frames, 0), mask(ports, 0), mask(removals, forAnyReason), mask(requests, ofGroups|ofMeters)))
	})
}

// parseForwarded decodes the copy of another connection's request.
func parseForwarded(b []byte) ([]Event, error) {
	kind := messageType(b[1])
	if kind != typeGroupMod && kind != typeMeterMod {
		return nil, nil
	}
	if len(b) < headerSize+8 {
		return nil, errTruncated
	}
	command, id := be.Uint16(b[headerSize:]), be.Uint32(b[headerSize+4:])
	if kind == typeMeterMod {
		return []Event{MeterChange{Meter{ID: MeterID(id)}, MeterCommand(command)}}, nil
	}
	return []Event{GroupChange{GroupID(id)}}, nil
}
