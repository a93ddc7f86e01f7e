package reporter

import (
	"time"
)

// A switch's own line seldom fails. When the cluster does, all switches would retry at once, and try the other controllers and
// streams, which cost handshakes. So in a network of thriftySize all but the first few are thrifty: they keep to their homes, and after the
// second retry to one of those that have not answered. Only each stayFor-th retry goes further.
const (
	thriftySize, thriftyFrom = 50_000, 1024
	// A network of any size then sends about 80,000 datagrams a second, with timers of up to slowestPoll.
	retryPerSwitch, slowestPoll = 16 * time.Microsecond, 3 * time.Second
)

// size is a lower bound on the switches of the network. It goes by the least that a home has said, so no liar can raise it.
func (c *courier) size() uint32 {
	said := c.all[0].switches
	for i := range c.all[:c.homes] {
		said = min(said, c.all[i].switches)
	}
	return max(said, uint32(c.number))
}

func (c *courier) thrifty() bool { return c.number >= thriftyFrom && c.size() >= thriftySize }

// thin reports whether this retry is a thrifty one.
func (c *courier) thin() bool { return c.tries > 1 && c.tries%stayFor != 0 && c.thrifty() }

// spares reports whether a retry leaves a controller out.
func (c *courier) spares(now time.Time, k *contact) bool {
	answers := c.waits() && k.unanswered == 0 && k.quietUntil.After(c.since)
	return k.quiet(now) || c.tries > 2 && c.thin() && !answers && k != &c.all[c.tries%c.homes]
}

// longest bounds the timer in an outage.
func (c *courier) longest() time.Duration {
	if !c.thrifty() {
		return retryLimit
	}
	return min(time.Duration(c.size())*retryPerSwitch, slowestPoll)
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
