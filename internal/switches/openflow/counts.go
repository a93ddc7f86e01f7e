package openflow

import "math"

// Count is how much a flow has matched, or a port has carried one way.
type Count struct{ Packets, Bytes, Dropped, Errors uint64 }

// PortCount is a port's, from the switch's side. What the switch does not count is 0.
type PortCount struct{ Received, Sent Count }

type (
	// flowCounts goes with a listing, in its order.
	flowCounts  []Count
	portCounts  map[PortNumber]PortCount
	meterCounts map[MeterID]uint64
)

func (flowCounts) event()  {}
func (portCounts) event()  {}
func (meterCounts) event() {}

// CountKey tells a flow from one that has taken its place for another cookie.
func (f Flow) CountKey() string { return string(pack(f.Cookie)) + f.Key() }

// LastCount is that of a flow which has been removed, and has that [Flow.CountKey].
type LastCount struct {
	Key string
	Count
}

func (LastCount) event() {}

// AskForLastCounts has each flow that the connection writes from now on give a [LastCount].
func (c *Conn) AskForLastCounts() {
	const sendFlowRemoved = 1
	c.flowFlags.Store(sendFlowRemoved)
}

func parseLastCount(b []byte) ([]Event, error) {
	const fixedSize = 40
	if len(b) < fixedSize {
		return nil, errTruncated
	}
	match, _, err := parseMatch(b[fixedSize:])
	f := Flow{Cookie: be.Uint64(b), Table: b[11], Priority: be.Uint16(b[8:]), Match: match}
	return []Event{LastCount{f.CountKey(), Count{Packets: be.Uint64(b[24:]), Bytes: be.Uint64(b[32:])}}}, err
}

// FlowCounts returns those of the flows that have some cookies, by [Flow.CountKey]. It asks for each cookie apart, so the switch forwards in between.
func (c *Conn) FlowCounts(cookies []uint64) (map[string]Count, error) {
	const allTables = 0xff
	c.calling.Lock()
	defer c.calling.Unlock()
	a, err := c.ask(func(xid uint32) (b []byte) {
		for _, cookie := range cookies {
			b = appendMessage(b, typeMultipartRequest, xid, listRequestFor(allTables, [2]uint64{cookie, math.MaxUint64}, nil))
		}
		return b
	})
	counts := make(map[string]Count, len(a.entries))
	for i, f := range a.entries {
		counts[f.CountKey()] = a.counts[i]
	}
	return counts, err
}

// PortCounts returns those of all ports.
func (c *Conn) PortCounts() (map[PortNumber]PortCount, error) {
	a, err := c.query(multipart(multipartPortCounts, pack([2]uint32{none})))
	return a.ports, err
}

func parsePortCounts(b []byte) ([]Event, error) {
	const start, fixedSize = 16, 80
	ports := portCounts{}
	err := each(b, 0, fixedSize, func(entry []byte) error {
		var n [8]uint64
		for i := range n {
			if value := be.Uint64(entry[start+8*i:]); value != math.MaxUint64 {
				n[i] = value
			}
		}
		ports[PortNumber(be.Uint32(entry[4:]))] = PortCount{Count{n[0], n[2], n[4], n[6]}, Count{n[1], n[3], n[5], n[7]}}
		return nil
	})
	return []Event{ports}, err
}

// MeterDrops returns how many packets each meter has dropped since it was last set.
func (c *Conn) MeterDrops() (map[MeterID]uint64, error) {
	a, err := c.query(multipart(multipartMeterCounts, pack([2]uint32{none})))
	return a.meters, err
}

func parseMeterCounts(b []byte) ([]Event, error) {
	const lengthAt, fixedSize, bandSize = 4, 40, 16
	meters := meterCounts{}
	err := each(b, lengthAt, fixedSize, func(entry []byte) error {
		if len(entry) >= fixedSize+bandSize {
			meters[MeterID(be.Uint32(entry))] = be.Uint64(entry[fixedSize:])
		}
		return nil
	})
	return []Event{meters}, err
}
