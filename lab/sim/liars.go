package sim

import (
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/liar"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Gang is a group of nodes that tell the lies of package liar, and work together.
type Gang struct {
	// Fierce, if set before its nodes start, has them lie at the strength of a drill, which is slow to simulate.
	Fierce bool

	loot *liar.Loot
	lies map[*Node][]workload.Lie
	// liars holds every process that its nodes have had, and running the newest of each.
	liars   []*liar.Liar
	running map[*Node]*liar.Liar
}

// NewGang makes nodes faulty, though honest until told to lie. They must not have started.
func NewGang(nodes ...*Node) *Gang {
	g := &Gang{lies: map[*Node][]workload.Lie{}, running: map[*Node]*liar.Liar{}}
	var fellows []ident.Member
	for _, n := range nodes {
		fellows = append(fellows, n.Signer.ID)
	}
	for _, n := range nodes {
		clock := new(liar.Clock)
		n.Wall = clock.Wall
		n.corrupt(func(m replica.Machine, state durable.State) replica.Machine {
			l := liar.New(m, liar.Config{Signer: n.Signer, Seed: n.world.Rand.Uint64(), Gentle: !g.Fierce, Clock: clock}, state.Head.View)
			l.SetFellows(fellows)
			l.SetLoot(g.loot)
			for _, lie := range g.lies[n] {
				l.Lie(lie)
			}
			g.liars, g.running[n], n.Doorman = append(g.liars, l), l, l
			return l
		})
	}
	return g
}

// corrupt makes a node faulty, and puts one more layer round its replica.
func (n *Node) corrupt(wrap func(replica.Machine, durable.State) replica.Machine) {
	inner := n.Wrap
	n.Faulty, n.Wrap = true, wrap
	if inner != nil {
		n.Wrap = func(m replica.Machine, state durable.State) replica.Machine { return wrap(inner(m, state), state) }
	}
}

// Lie has one of the gang add a lie, which lasts across restarts.
func (g *Gang) Lie(n *Node, lie workload.Lie) {
	n.world.log("%v lies: %v", n, lie)
	g.lies[n] = append(g.lies[n], lie)
	if l := g.running[n]; l != nil {
		l.Lie(lie)
	}
}

// Steal gives the gang a switch's key.
func (g *Gang) Steal(sw *Switch) {
	sw.robbed = true
	g.loot = &liar.Loot{Switch: sw.ID, Key: sw.key, Signed: func(entries [][]byte) {
		for _, raw := range entries {
			e, err := evidence.Parse(raw)
			if sw.world.must(err); err == nil {
				sw.world.Oracle.Signed(e)
			}
		}
	}}
	for _, l := range g.running {
		l.SetLoot(g.loot)
	}
}

// Honest ends the lies of one of the gang.
func (g *Gang) Honest(n *Node) {
	delete(g.lies, n)
	if l := g.running[n]; l != nil {
		l.Honest()
	}
}

// Acts counts how often each lie has really changed, made up or withheld something.
func (g *Gang) Acts() map[string]int {
	acts := map[string]int{}
	for _, l := range g.liars {
		for name, count := range l.Acts() {
			acts[name] += int(count) //nolint:gosec // A run has far fewer events than an int holds.
		}
	}
	return acts
}
