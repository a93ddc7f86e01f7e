package sim

import (
	"slices"
	"time"
)

const (
	// One seed in relayEvery has a relay, in which a fault moves relayLegs times.
	relayEvery, relayLegs = 11, 5
	// A short fault is over before or soon after a leader is deposed. A long one outlasts the deadlines and the buffers.
	shortFault, longFault = 700 * time.Millisecond, 6 * time.Second
)

// relay has faults move from one controller to the next in a cluster that has been healed. As many are out as a
// quorum can spare, so each that comes back is needed at once. Without liars, the promise must hold all the same.
func (c *chaos) relay() {
	honest := where(c.Members(), sound)
	spare := len(honest) - quorumOf(c.Oracle.Roster())
	if spare < 1 {
		return
	}
	limit, _ := c.Cluster.Plan.Promise()
	if len(honest) < len(c.Members()) {
		limit = recoveryTime // Liars may lead in a row.
	}
	defer c.Load(5 + c.Rand.IntN(20))()
	var out []*Node
	longLeg := c.Rand.IntN(relayLegs)
	for leg := 0; leg < spare+relayLegs && c.err == nil; leg++ {
		victim := c.Leader()
		if !slices.Contains(honest, victim) || slices.Contains(out, victim) || c.oneIn(3) {
			victim = pick(c.World, where(honest, func(n *Node) bool { return !slices.Contains(out, n) }))
		}
		if len(out) == spare {
			revive(out[:1])
			out = out[1:]
		}
		out = append(out, victim)
		end := c.now + c.takeOut(victim, leg == longLeg)
		c.Network.Heal()
		for _, n := range where(out, func(n *Node) bool { return n.Running() && !n.process.paused }) {
			c.Network.Isolate(n)
		}
		c.demandSaved(limit, out)
		_ = c.Run(max(0, end-c.now)) // The world keeps the error.
	}
	c.demandVotes()
}

// takeOut strikes a node, and returns the least time for which it is to stay out.
func (c *chaos) takeOut(n *Node, long bool) time.Duration {
	if long {
		c.tally.Faults["long pause"]++
		n.PauseWithBuffers(1 << (10 + c.Rand.IntN(7)))
		return longFault/3 + c.Within(longFault*2/3)
	}
	fault := pick(c.World, []struct {
		name string
		play func()
	}{
		{"moving crash", n.Crash}, {"moving power cut", n.CutPower}, {"moving pause", n.Pause}, {"moving pause", n.Pause},
		{"moving cut", func() {}}, // Any that is out and runs on is cut off.
	})
	c.tally.Faults[fault.name]++
	fault.play()
	return c.Within(shortFault)
}

// demandSaved has a switch report that has an honest home left, and waits until all that it has signed is saved.
func (c *chaos) demandSaved(limit time.Duration, out []*Node) {
	i := slices.IndexFunc(c.Switches, func(s *Switch) bool {
		return s.generation > 0 && slices.ContainsFunc(s.Homes(), func(n *Node) bool { return sound(n) && !slices.Contains(out, n) })
	})
	if i < 0 {
		return
	}
	s := c.Switches[i]
	s.ReportFlows(0, 1)
	signed, tag, connected := s.signed, s.tags, where(c.Members(), func(n *Node) bool { return !slices.Contains(out, n) })
	saved := func() bool {
		c.vouch(connected)
		_, waits := s.changed[tag]
		return s.Saved.Compare(signed) >= 0 && !waits
	}
	if ok, _ := c.RunUntil(limit, saved); !ok {
		c.Fail("with only %v out, a report has waited for %v: %s", out, limit, c.Summary())
	}
}
