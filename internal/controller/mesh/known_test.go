package mesh

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestPaddingHoldsNoVoteUpOnANarrowLink(t *testing.T) {
	const roundTrip, bitsPerMicrosecond = 25 * time.Millisecond, 10
	e, sent, longest := &ear{roundTrip: roundTrip}, time.Duration(0), time.Duration(0)
	for padding := 0; e.hasRoomFor(padding); padding, sent = max(2*padding, firstPadding), sent+heartbeatEvery {
		longest = time.Duration(8*padding/bitsPerMicrosecond) * time.Microsecond
		late := time.Duration(min(padding, 1))*roundTrip + longest
		e.hear(origin.Add(sent+late), append(binary.BigEndian.AppendUint64([]byte{0}, uint64(sent)), make([]byte, padding)...), Bulk)
	}
	known.Bug(t, "padding-fills-narrow-links", "the time that one heartbeat holds the link, past the slack", longest-paddingSlack, 75*time.Millisecond)
}
