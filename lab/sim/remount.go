package sim

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
)

// One seed in remountEvery has a remount.
const remountEvery = 7

// runBare restarts a node on an empty folder, as on a bare mount point. The function that it returns starts it on its own
// again, and reports whether that is still all its memory: the other run has not taken up a new incarnation.
func (n *Node) runBare() (remount func() bool) {
	n.Kill()
	own, tookUp := n.Disk, false
	watch := func(seen func(lost bool)) {
		n.Watch = func(e *replica.Effects) {
			for _, r := range e.Store {
				if m := r.GetMemory(); m != nil {
					seen(m.Lost != "")
				}
			}
		}
	}
	n.SwapDisk(memfs.New())
	watch(func(lost bool) { tookUp = tookUp || !lost })
	n.Start()
	return func() bool {
		n.SwapDisk(own)
		n.Forgetful = tookUp
		watch(func(lost bool) { n.Forgetful = n.Forgetful || lost }) // The request has become final.
		n.Start()
		return !tookUp
	}
}

// remount has a member's request to rejoin get some way, and then gives the member its own folder back. It is then
// needed for a quorum, perhaps after some more faults.
func (c *chaos) remount() {
	honest := c.shuffled(where(c.Members(), sound))
	if len(c.Members())-len(honest) >= c.Oracle.Roster().F() {
		return
	}
	defer c.Load(5 + c.Rand.IntN(20))()
	quorum, victim := honest[:quorumOf(c.Oracle.Roster())], honest[0]
	remount := victim.runBare()
	if !c.demand("an empty folder does not ask to rejoin", func() bool { return victim.watermark.Asked != 0 || victim.Voting() }) {
		return
	}
	c.Network.Impose(Rule{Kinds: Commits | Certificates | c.someKinds()&^Pings, To: c.some(0.5 + c.Rand.Float64()), For: 300 * time.Millisecond})
	_ = c.Run(c.Within(250 * time.Millisecond)) // The world keeps the error.
	whole := remount()
	for whole && c.oneIn(2) && c.err == nil {
		c.Network.Heal()
		c.Network.Isolate(c.some(0.2)...)
		c.ambush(pick(c.World, c.Nodes))
		// A kill in the sync that stores the new incarnation loses it, as the watermark has let it go by then.
		if _ = c.Run(c.Within(time.Second)); c.oneIn(2) && victim.Running() && !victim.process.syncing {
			victim.Kill()
			victim.Start()
		}
	}
	c.Network.Heal()
	if c.Network.Isolate(quorum...); whole {
		healed := c.Oracle.Top.View.Version()
		c.demand("a quorum with a remounted member does not commit", func() bool {
			c.vouch(quorum)
			return !slices.ContainsFunc(quorum, func(n *Node) bool { return !n.Fresh() || n.Head.View.Version() <= healed })
		})
	}
	c.tally.Faults["remount"]++
	c.demandVotes()
}
