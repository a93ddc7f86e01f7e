package reporter

import (
	"cmp"
	"time"
)

// A switch's own line seldom fails. When the cluster does, all switches would retry at once, and try the other controllers and
// streams, which cost handshakes. So all but the first few of a network are thrifty: after the first retry they keep to their homes,
// and to one of those that have not answered. Only each stayFor-th retry goes further.
const (
	thriftyFrom = 1024
	// A network of any size then sends about 80,000 datagrams a second, with timers of up to slowestPoll.
	retryPerSwitch, slowestPoll = 16 * time.Microsecond, 3 * time.Second
)

func (c *courier) thrifty() bool { return c.number >= thriftyFrom }

// thin reports whether this retry is a thrifty one.
func (c *courier) thin() bool { return c.thrifty() && c.tries > 1 && c.tries%stayFor != 0 }

// spares reports whether a retry leaves a controller out.
func (c *courier) spares(now time.Time, k *contact) bool {
	answers := c.waits() && k.unanswered == 0 && k.quietUntil.After(c.since)
	return k.quiet(now) || c.thin() && !answers && k != &c.all[c.tries%c.homes]
}

// search counts the retries that have gone beyond the homes.
func (c *courier) search() int {
	if c.thrifty() {
		return c.tries / stayFor
	}
	return c.tries - 2
}

// longest bounds the timer in an outage. It goes by the least size that a home has given, so no liar can draw it out.
func (c *courier) longest() time.Duration {
	if !c.thrifty() {
		return retryLimit
	}
	var size uint32
	for i := range c.all[:c.homes] {
		if said := c.all[i].switches; said > 0 {
			size = min(cmp.Or(size, said), said)
		}
	}
	return min(max(time.Duration(max(size, uint32(c.number)))*retryPerSwitch, retryLimit/2), slowestPoll)
}

// putOffProbes takes a receipt in place of the next probe. It shows that the switch is not cut off, and its report has kept the
// way to each home open. Each is still probed every probeSeldom, for its distance and as a witness.
func (c *courier) putOffProbes() {
	if !c.thrifty() || c.tries > 0 {
		return
	}
	for i := range c.all[:c.homes] {
		if k := &c.all[i]; k.unanswered == 0 {
			k.probeAt = latest(k.probeAt, earliest(c.since.Add(c.idle*time.Duration(i+1)/time.Duration(c.homes)), k.echoedAt.Add(probeSeldom)))
		}
	}
}
