package fact

import (
	"encoding/binary"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	// SilentAfter is the limit of silence: a heartbeat, an outage that is too short to notice, and time to reconnect.
	SilentAfter = 90 * time.Second
	// Pacemakers is how many switches, from number 0, report often. While one lives, a short outage can be
	// told from a quiet network.
	Pacemakers = 64
)

// Heartbeat returns the longest that a switch goes without a report.
func Heartbeat(sw ident.Switch) time.Duration {
	if sw < Pacemakers {
		return 10 * time.Second
	}
	return time.Minute
}

// Silent reports whether a report in a block of that time is too old to vouch for anything now. So is
// one from as far in the future, which a block can have had while the controllers' clocks were wrong.
func Silent(reported, now int64) bool {
	return max(now-reported, reported-now) > SilentAfter.Microseconds()
}

// RollCall is the state of the check that marks silent switches absent. Its times are those of blocks.
type RollCall struct {
	// Since is when reports began to commit without a break, and Last is the time of the newest call.
	Since, Last int64
	// Gap is the longest time to the next call that is no break. Only under evidence.Rules1 can a record have 0.
	Gap int64
	// Steady is when the last long break ended. It is 0 while Gap is.
	Steady int64
}

// RollCallKey returns the key of the RollCall. A view has none before its first report.
func RollCallKey() []byte { return []byte{areaRollCall} }

// Append appends the roll call's record.
func (c RollCall) Append(dst []byte) []byte {
	if dst = appendNumbers(dst, uint64(c.Since), uint64(c.Last)); c.Gap != 0 {
		dst = appendNumbers(dst, uint64(c.Gap), uint64(c.Steady))
	}
	return dst
}

// RollCall reads the roll call, or false if none has begun.
func (r *Reader) RollCall() (RollCall, bool) {
	return record(r, RollCallKey(), func(value []byte) (RollCall, error) {
		d := decoder{rest: value}
		c := RollCall{Since: int64(d.number()), Last: int64(d.number())}
		if len(d.rest) > 0 {
			c.Gap, c.Steady = int64(d.number()), int64(d.number())
		}
		return c, d.end()
	})
}

// AbsentPrefix returns the prefix of the keys of all absent switches.
func AbsentPrefix() []byte { return []byte{areaAbsent} }

// AbsentKey returns the key that marks a switch absent, from a roll call that found it silent until its
// next report. A link between two absent switches is unvouched.
func AbsentKey(sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32(AbsentPrefix(), uint32(sw))
}

// AbsentValue returns what an AbsentKey holds.
func AbsentValue() []byte { return []byte{1} }

// AbsentSwitch returns the switch that a key marks absent, if it is an AbsentKey.
func AbsentSwitch(key []byte) (ident.Switch, bool) {
	if len(key) != 5 || key[0] != areaAbsent {
		return 0, false
	}
	return ident.Switch(binary.BigEndian.Uint32(key[1:])), true
}

// Absent reads whether a switch is marked absent.
func (r *Reader) Absent(sw ident.Switch) bool {
	_, marked := r.get(AbsentKey(sw))
	return marked
}
