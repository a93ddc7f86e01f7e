package trace

import (
	"fmt"
	"math"
)

// These start the text of a ct action that translates no address, and that of a condition on what it has found.
const track, trackingState = "ct:table=", "ct_state="

// track follows the copy of a packet that such an action sends to a table, if it names one.
func (f *follower) track(steps []Step, action string, w wrapping) {
	at := steps[len(steps)-1]
	var table uint8
	if _, err := fmt.Sscanf(action, track+"%d", &table); err != nil {
		f.end(steps, Unknown)
	} else if w.tracked = true; table != math.MaxUint8 {
		f.look(steps, Step{End: at.End, table: uint32(table), wrapping: w, doubtful: at.doubtful, again: table == 0 && w.aside == 0 && !w.screening})
	}
}

// hasState judges such a condition. Of a packet that has been tracked, only that is known.
func (s *Step) hasState(condition string) (met, known bool) {
	const trackedBit = 0x20
	value, mask := uint32(0), uint32(math.MaxUint32)
	if n, _ := fmt.Sscanf(condition, "0x%x/0x%x", &value, &mask); n == 0 {
		return false, false
	}
	if !s.tracked {
		return value == 0, true
	}
	met = value&trackedBit == mask&trackedBit
	return met, !met || mask == trackedBit
}
