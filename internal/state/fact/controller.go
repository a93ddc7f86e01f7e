package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Controller is what the log has said of a controller. It is zero until that
// controller rejoins or is convicted.
type Controller struct {
	// Incarnation is from the latest rejoin. It is 0 if there has been none.
	Incarnation uint64
	Rejoins     uint32
	Convictions uint32
	// ConvictedUnder is its plan.Pardon at the latest conviction.
	ConvictedUnder uint64
}

// Append appends the controller's record.
func (c Controller) Append(dst []byte) []byte {
	return appendNumbers(dst, c.Incarnation, uint64(c.Rejoins), uint64(c.Convictions), c.ConvictedUnder)
}

// DecodeController reads a controller's record.
func DecodeController(value []byte) (Controller, error) {
	d := decoder{rest: value}
	c := Controller{d.number(), uint32(d.number()), uint32(d.number()), d.number()}
	return c, d.end()
}

// Controller reads a controller's record.
func (r *Reader) Controller(m ident.Member) Controller {
	c, _ := record(r, ControllerKey(m), DecodeController)
	return c
}

// Standing is what voters judge a controller's messages by.
type Standing struct {
	// Incarnation is the one whose votes count.
	Incarnation uint64
	Convicted   bool
}

// Standing joins the record with what the plan says: the incarnation that the
// controller joined with, and its plan.Pardon.
func (c Controller) Standing(firstIncarnation, pardon uint64) Standing {
	s := Standing{c.Incarnation, c.Convictions > 0 && c.ConvictedUnder == pardon}
	if c.Rejoins == 0 {
		s.Incarnation = firstIncarnation
	}
	return s
}

// Conviction is a committed proof that a controller lied. A pardon does not remove it.
type Conviction struct {
	Member ident.Member
	// Number counts the member's convictions from 1.
	Number uint32
	// Time is that of the proof's block, in microseconds since 1970.
	Time int64
	// Pardon is the member's plan.Pardon at the time. The conviction stands while it still is.
	Pardon uint64
	// Entry is the proof as it was committed, for evidence.Parse and accuse.Verify.
	Entry []byte
}

// Append appends the conviction's record.
func (c *Conviction) Append(dst []byte) []byte {
	return append(appendNumbers(dst, uint64(c.Time), c.Pardon), c.Entry...)
}

// DecodeConviction reads a conviction's record. The result refers to value.
func DecodeConviction(key, value []byte) (Conviction, error) {
	d := decoder{rest: value}
	c := Conviction{Time: int64(d.number()), Pardon: d.number(), Entry: d.take(uint64(len(d.rest)))}
	if len(key) != 1+4+4 || key[0] != areaConviction {
		return Conviction{}, ErrRecord
	}
	c.Member, c.Number = ident.Member(binary.BigEndian.Uint32(key[1:])), binary.BigEndian.Uint32(key[5:])
	return c, d.end()
}

// ConvictionsOf asks for a page of all convictions, by member and then by age.
// The first page is from nil. Each may take up to 120 KiB.
func ConvictionsOf(from []byte, limit int) Query[Page[Conviction]] {
	return func(r *Reader) Page[Conviction] {
		return page(r, ConvictionPrefix(), from, limit, DecodeConviction)
	}
}
