package versions

import (
	"testing"
	"time"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// beforeSuspension returns a reading from just before the machine slept until now. Package time has no way to move one clock alone.
func beforeSuspension(now time.Time, slept time.Duration) time.Time {
	then := now.Add(-slept)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&then)).monotonic += int64(slept) //nolint:gosec // The test checks the result.
	return then
}

func TestAVersionThatWaitedOutASuspensionIsNotNew(t *testing.T) {
	now := time.Now()
	then := beforeSuspension(now, time.Hour)
	if now.Sub(then) != 0 || now.Round(0).Sub(then.Round(0)) != time.Hour {
		t.Fatalf("%v is not an hour before %v by the wall clock alone", then, now)
	}
	r := NewRing(nil, new(cert.Lineage))
	r.SetFreshUntil(then.Add(2 * time.Second))
	for n, added := range []time.Time{then, then, now} {
		v := version(uint64(1+n), 0)
		v.Header.Time = then.UnixMicro()
		r.Add(added, v)
	}
	if fresh, age := r.Fresh(); fresh || age < time.Hour {
		t.Errorf("fresh is %v, and the age %v", fresh, age)
	}
}
