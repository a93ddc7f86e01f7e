package openflow

// MeterID names a meter within its switch.
type MeterID uint32

// Meter drops the packets that exceed a rate.
type Meter struct {
	ID MeterID
	// Rate is for each second. It and Burst are in packets, unless they are in Kilobits.
	Rate, Burst uint32
	Kilobits    bool
}

// MeterCommand is what is done to a meter.
type MeterCommand uint16

// The commands. A meter that is deleted takes the flows that use it along.
const (
	AddMeter MeterCommand = iota
	ModifyMeter
	DeleteMeter
)

// MeterChange is a change of a switch's meters. As an [Event] it is another connection's, and has only the meter's ID.
type MeterChange struct {
	Meter
	Command MeterCommand
}

// meterTable is a part of a listing of meters.
type meterTable []Meter

func (MeterChange) event() {}
func (meterTable) event()  {}

// Metered is the instruction that passes a flow's packets through a meter first. The flow is refused if there is no such meter.
func Metered(id MeterID) Instruction {
	const meter = 6
	return Instruction{item(meter, pack(id))}
}

const inKilobits, inPackets, withBurst, withCounts uint16 = 1, 2, 4, 8

// settings is what follows the first two bytes of both a request and an item of a listing.
func (m Meter) settings() []byte {
	const drop = 1
	flags := inPackets | withBurst
	if m.Kilobits {
		flags = inKilobits | withBurst | withCounts
	}
	return pack(flags, m.ID, item(drop, pack(m.Rate, m.Burst)))
}

// ChangeMeters makes the changes in order. No bundle can hold them, so it gives the first refusal, and the others are made all the same.
func (c *Conn) ChangeMeters(changes ...MeterChange) error {
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.call(func(xid uint32) (b []byte) {
		for _, change := range changes {
			body := pack(change.Command, uint16(0), change.ID)
			if change.Command != DeleteMeter {
				body = pack(change.Command, change.settings())
			}
			b = appendMessage(b, typeMeterMod, xid, body)
		}
		return b
	})
}

// Meters lists them all. One that no [Meter] describes, as with two bands, has only its ID.
func (c *Conn) Meters() ([]Meter, error) {
	a, err := c.query(multipart(multipartMeters, pack([2]uint32{none})))
	return a.meterTable, err
}

func parseMeters(b []byte) ([]Event, error) {
	const fixedSize, rateAt, burstAt, end = 8, 12, 16, 20
	var all meterTable
	err := each(b, 0, fixedSize, func(entry []byte) error {
		m := Meter{ID: MeterID(be.Uint32(entry[4:]))}
		if len(entry) >= end {
			read := Meter{m.ID, be.Uint32(entry[rateAt:]), be.Uint32(entry[burstAt:]), be.Uint16(entry[2:])&inKilobits != 0}
			if string(read.settings()) == string(entry[2:]) {
				m = read
			}
		}
		all = append(all, m)
		return nil
	})
	return []Event{all}, err
}
