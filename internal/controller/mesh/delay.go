package mesh

import "time"

const (
	// delayLimit is how far behind the connection for votes may fall. TCP can keep a connection slow for many seconds after
	// a congestion has ended, while a new one is quick at once, and has no backlog.
	delayLimit = 600 * time.Millisecond
	// The two clocks may differ in rate by one part in drift.
	drift = 100
)

// delay works out how much longer a connection takes than it did at its best. It compares the gaps between heartbeats as they
// were sent and as they are read, so the two clocks need not agree. The zero value is ready for use.
type delay struct {
	// The last heartbeat was sent and read at those times, and was that late.
	read       time.Time
	sent, late time.Duration
}

func (d *delay) beat(now time.Time, sent time.Duration) {
	if !d.read.IsZero() {
		gap := now.Sub(d.read)
		d.late = max(d.late+gap-gap/drift-(sent-d.sent), 0)
	}
	d.read, d.sent = now, sent
}

// at returns the least by which a frame is late that is read now, ahead of the next heartbeat.
func (d *delay) at(now time.Time) time.Duration {
	if d.read.IsZero() {
		return 0
	}
	return d.late + max(now.Sub(d.read)-heartbeatEvery, 0)
}
