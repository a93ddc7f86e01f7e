package sim

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// loseVersions recovers a cluster in good health from an old backup. The switches and up to f controllers run on
// through it, with the boots, keys and numbers that they were given after the backup.
func (c *chaos) loseVersions() {
	honest := c.shuffled(where(c.Members(), sound))
	// The operators have only the founding trust file, so the backup must tell them of the newest roster.
	c.demand("a member does not enter the newest epoch", func() bool {
		return honest[0].Head.Header.Epoch == c.Oracle.Top.View.Plan().Roster().Epoch
	})
	backup, err := honest[0].folder().Backup()
	if !c.must(err) {
		return
	}
	stop, since := c.Load(50), len(c.Oracle.evidence)
	defer stop()
	rekeyed, newcomers := pick(c.World, c.Switches), []*Switch{c.newcomer(), c.newcomer()}
	for _, s := range newcomers {
		c.operate(func() { c.Operators.Enrol(s) })
	}
	c.operate(func() { c.Operators.Rekey(rekeyed) })
	for _, s := range c.Switches {
		if c.oneIn(2) && c.demand("a switch's reports stay unsaved", func() bool { return s.Pending() == 0 }) {
			s.Restart()
		}
	}
	_ = c.Run(c.Within(200 * time.Millisecond))

	roster := c.Oracle.Roster()
	kept := honest[:c.Rand.IntN(roster.N()-quorumOf(roster)+1)]
	for _, n := range where(c.Nodes, func(n *Node) bool { return !slices.Contains(kept, n) }) {
		n.CutPower()
		n.Forgetful = true // It is gone for good.
	}
	// Those that are kept take reports that they cannot commit.
	if c.Run(time.Second) != nil || !c.must(c.Operators.RecoverFrom(backup, kept)) {
		return
	}
	c.tally.Faults["recovery with a loss"]++
	c.reshuffled = true
	lost := c.Oracle.evidence[since:]
	c.replay(lost)
	if c.oneIn(2) {
		c.Network.Isolate(kept...)
	}
	c.demand("the recovered cluster commits nothing", func() bool { return c.Oracle.Top.Header.Epoch > roster.Epoch })
	c.reinstall(kept)
	for _, s := range slices.Backward(newcomers) {
		c.operate(func() { c.Operators.Enrol(s) })
		c.replay(lost)
	}
	c.operate(func() { c.Operators.Rekey(rekeyed) })
	c.replay(lost)
	if stop(); c.err == nil && c.demandProgress() {
		c.demandVotes()
	}
}

// reinstall gives a new trust file to each agent that knows none of the controllers that are left.
func (c *chaos) reinstall(left []*Node) {
	for _, s := range c.Switches {
		if s.agent != nil && !slices.ContainsFunc(left, func(n *Node) bool { return s.lineage.Roster().Member(n.Signer.ID) != nil }) {
			s.lineage = c.Oracle.lineage
			s.startAgent()
		}
	}
}

// operate makes a change of the plan, and waits for it.
func (c *chaos) operate(change func()) {
	if c.err == nil {
		change()
		c.demand("a change of the plan does not commit", func() bool { return !c.Operators.Busy() })
	}
}

// replay offers old reports to every controller.
func (c *chaos) replay(reports []*evidence.Entry) {
	for _, n := range c.Members() {
		for _, e := range reports {
			n.Deliver(replica.Submitted{Entry: e})
		}
	}
}
