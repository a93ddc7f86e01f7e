package wan

import (
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/alarm"
)

// courierIdle is how long a courier's goroutine outlives its last packet.
const courierIdle = 200 * time.Millisecond

// courier sends a controller's delayed packets from one thread. It runs inside the process that is
// being measured, where a timer for each connection would wake several threads for each vote.
type courier struct {
	mu    sync.Mutex
	alarm *alarm.Alarm // It is nil while there is no goroutine.
	nudge nudge
	calls []call // They are in order of time.
	// busy is set while the goroutine is awake, and will set the alarm itself.
	busy bool
}

// call is a connection, and when its first packet is due.
type call struct {
	conn *conn
	due  time.Time
}

// expect has the courier call on a connection at that time.
func (k *courier) expect(c *conn, due time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.alarm == nil {
		k.alarm, k.nudge = alarm.New(), newNudge()
		go k.run(k.alarm)
	}
	i, _ := slices.BinarySearchFunc(k.calls, due, func(c call, t time.Time) int { return c.due.Compare(t) })
	if k.calls = slices.Insert(k.calls, i, call{c, due}); i == 0 && !k.busy {
		k.alarm.By(due)
		k.nudge.at(due)
	}
}

func (k *courier) run(a *alarm.Alarm) {
	for a.Wait(); k.deliver(); {
		a.Wait()
	}
}

// deliver makes the calls that are due, and reports whether the goroutine is still needed.
func (k *courier) deliver() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.calls) == 0 {
		k.alarm = nil
		k.nudge.close()
		return false
	}
	k.busy = true
	for len(k.calls) > 0 && passed(k.calls[0].due, time.Now()) {
		c := k.calls[0].conn
		k.calls = slices.Delete(k.calls, 0, 1)
		k.mu.Unlock()
		c.tryTransmit()
		k.mu.Lock()
	}
	if k.busy = false; len(k.calls) > 0 {
		k.alarm.Set(k.calls[0].due)
		k.nudge.at(k.calls[0].due)
	} else {
		k.alarm.Set(time.Now().Add(courierIdle))
	}
	return true
}
