package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// strike is one kind of fault. It reports false if it could not be played just then.
type strike struct {
	name string
	play func(c *chaos, victim *Node) bool
}

func always(play func(*chaos, *Node)) func(*chaos, *Node) bool {
	return func(c *chaos, n *Node) bool { play(c, n); return true }
}

var (
	twinSplit = strike{"split twins", (*chaos).splitTwins}
	ambush    = strike{"ambush", always((*chaos).ambush)}
)

var strikes = []strike{
	{"kill", always(func(c *chaos, n *Node) { n.Kill(); c.later(n.Start) })},
	{"crash", always(func(c *chaos, n *Node) { n.Crash(); c.later(n.Start) })},
	{"broken connections", always(func(c *chaos, n *Node) { c.Network.hangUp(n) })},
	{"power cut", always(func(c *chaos, n *Node) { n.CutPower(); c.soon(n.Start) })},
	{"blackout", always((*chaos).blackout)},
	{"pause", always(func(c *chaos, n *Node) { n.Pause(); c.later(n.Resume) })},
	{"clock skew", always((*chaos).skew)},
	{"checkpoint", always(func(_ *chaos, n *Node) { n.Deliver(replica.CheckpointDue{}) })},
	{"slow disk", always(func(c *chaos, n *Node) { n.SyncTime = time.Millisecond + c.Within(60*time.Millisecond) })},
	{"slow jobs", always((*chaos).starve)},
	{"burst", always(func(c *chaos, _ *Node) { c.later(c.burst); c.later(c.burst) })},
	{"full lanes", always((*chaos).fillLanes)},
	{"failing disk", always((*chaos).failDisk)},
	{"wipe", forgetting(func(_ *chaos, n *Node) { n.Wipe() })},
	{"bit rot", forgetting(func(_ *chaos, n *Node) { n.Rot() })},
	{"rollback", (*chaos).rollBack},
	{"partition", always(func(c *chaos, _ *Node) { c.Network.Isolate(c.some(0.35)...); c.later(c.Network.Heal) })},
	twinSplit,
	{"one-way cut", always(func(c *chaos, n *Node) { c.Network.Cut(n, pick(c.World, c.Nodes)); c.later(c.Network.Heal) })},
	{"bad network", always((*chaos).degrade)},
	{"unplugged", always(func(c *chaos, n *Node) { c.Network.Unplug(append(c.some(0.2), n)...); c.later(c.Network.Heal) })},
	{"agent restart", (*chaos).restartAgent},
	{"sieve", always((*chaos).sieve)},
	ambush,
	{"witness", always((*chaos).witness)},
	{"stolen key", always((*chaos).steal)},
	{"plan change", changing((*chaos).changePlan)},
	{"pardon", changing((*chaos).pardon)},
	{"new switch key", changing(func(c *chaos, _ *Node) bool { c.Operators.Rekey(pick(c.World, c.Switches)); return true })},
	{"add a member", changing(func(c *chaos, _ *Node) bool { return c.reshuffle(nil, 1) })},
	{"remove a member", changing(func(c *chaos, n *Node) bool { return c.reshuffle(n, 0) })},
	{"replace a member", changing(func(c *chaos, n *Node) bool { return c.reshuffle(n, 1) })},
	{"a change of members that only liars see certified", changing((*chaos).reshuffleInTheDark)},
	{"all clocks jump", always((*chaos).jumpClocks)},
}

// within has something done in less than that time, unless the chaos ends first.
func (c *chaos) within(d time.Duration, f func()) {
	c.After(c.Within(d), func() {
		if !c.over {
			f()
		}
	})
}

func (c *chaos) soon(f func())  { c.within(50*time.Millisecond, f) }
func (c *chaos) later(f func()) { c.within(400*time.Millisecond, f) }

func (c *chaos) blackout(*Node) {
	for _, n := range c.Nodes {
		n.CutPower()
		c.soon(n.Start)
	}
}

// skew sets a clock wrong, a little or by more than voters allow. Within a process it never jumps.
func (c *chaos) skew(n *Node) {
	n.Kill()
	bound := pick(c.World, []time.Duration{time.Second, time.Minute})
	n.Skew = c.Within(2*bound) - bound
	c.soon(n.Start)
}

// starve has jobs finish late and out of order, while messages are still taken at once.
func (c *chaos) starve(victim *Node) {
	for _, n := range append(c.some(0.3), victim) {
		n.JobTime = time.Millisecond + c.Within(150*time.Millisecond)
		c.later(func() { n.JobTime = time.Millisecond })
	}
}

// burst makes blocks that are large enough to be built and applied by jobs.
func (c *chaos) burst() {
	for range 3 {
		pick(c.World, c.Switches).ReportFlows(c.Rand.Uint32N(100), 60+c.Rand.IntN(100))
	}
}

// fillLanes has every switch send enough of the longest reports to fill windows, and cuts, between them.
func (c *chaos) fillLanes(*Node) {
	for _, s := range c.Switches {
		for range c.Rand.IntN(12) {
			s.offer(longestReport())
		}
	}
}

// failDisk has a write fail, which may be a checkpoint's, or one that a restart makes.
func (c *chaos) failDisk(n *Node) {
	n.Stopped = func() { c.soon(n.Start) }
	if c.oneIn(3) {
		n.CutPower()
	}
	n.FailDisk(c.Rand.IntN(16))
	n.Start()
	if c.oneIn(2) {
		n.Deliver(replica.CheckpointDue{})
	}
}

// forgetting plays a fault that costs a node its memory, if the cluster can bear that.
func forgetting(play func(*chaos, *Node)) func(*chaos, *Node) bool {
	return func(c *chaos, n *Node) bool {
		if sound(n) && c.impaired() >= c.tolerated {
			return false
		}
		// A later rollback to this disk goes back to an incarnation that has been replaced.
		before := n.Disk.Clone()
		play(c, n)
		c.backups[n] = before
		c.soon(n.Start)
		return true
	}
}

// rollBack puts back a backup that an earlier strike took, or else takes one and puts it back later.
func (c *chaos) rollBack(n *Node) bool {
	restore := func(c *chaos, n *Node) bool {
		// A rejoin that is still on its way would cost the node its memory a second time, at any later moment.
		return !n.Forgetful && forgetting(func(c *chaos, n *Node) { pick(c.World, []func(*memfs.FS){n.RollBack, n.SwapDisk})(c.backups[n]) })(c, n)
	}
	if old := where(c.Nodes, func(n *Node) bool { return c.backups[n] != nil }); len(old) > 0 && c.oneIn(2) {
		return restore(c, pick(c.World, old))
	}
	c.backups[n] = n.Disk.Clone()
	c.later(func() {
		if restore(c, n) {
			c.tally.Faults["rollback"]++
		}
	})
	return false
}

// splitTwins parts the cluster in two halves, with one of each pair of twins on either side.
func (c *chaos) splitTwins(*Node) bool {
	twins := where(c.Nodes, func(n *Node) bool { return n.twin })
	if len(twins) == 0 {
		return false
	}
	honest := c.shuffled(where(c.Nodes, func(n *Node) bool { return !n.Faulty }))
	c.Network.Heal()
	c.Network.Isolate(append(twins, honest[:(len(honest)+c.Rand.IntN(2))/2]...)...)
	c.later(c.Network.Heal)
	return true
}

func (c *chaos) degrade(*Node) {
	nw := &c.Network
	nw.Loss, nw.Duplication, nw.Jitter = c.Rand.Float64()*0.3, c.Rand.Float64()*0.2, 1+c.Within(60*time.Millisecond)
	nw.Access.Loss, nw.Access.Duplication, nw.Access.Jitter = nw.Loss, nw.Duplication, nw.Jitter
	c.later(nw.Heal)
}

func (c *chaos) restartAgent(*Node) bool {
	if c.config.Agents {
		pick(c.World, c.Switches).Restart()
	}
	return c.config.Agents
}

// sieve drops or holds some kinds of message between some nodes.
func (c *chaos) sieve(n *Node) {
	r := Rule{Kinds: c.someKinds(), For: c.Within(600 * time.Millisecond), Hold: c.oneIn(2)}
	switch c.Rand.IntN(3) {
	case 0:
		r.To = []*Node{n}
	case 1:
		r.From, r.To = []*Node{n}, c.some(0.6)
	default:
		r.To = c.some(0.6)
	}
	c.Network.Impose(r)
}

// ambush sets up a change of leader as a fork needs it. Only one node learns what was certified, and
// only some what was locked. The next leaders may not hear from that node, nor get the blocks in flight.
func (c *chaos) ambush(n *Node) {
	length := 150*time.Millisecond + c.Within(400*time.Millisecond)
	impose := func(kinds Kinds, from, to []*Node) {
		c.Network.Impose(Rule{Kinds: kinds, From: from, To: to, For: length - c.Within(length/3), Hold: c.oneIn(2)})
	}
	others := where(c.Nodes, func(o *Node) bool { return o != n })
	impose(Commits|Certificates|Probes|EpochChanges, nil, others)
	impose(Prepares, nil, c.some(c.Rand.Float64()*0.6))
	if c.oneIn(2) {
		impose(AllKinds, []*Node{n}, nil)
	}
	if c.oneIn(2) {
		impose(Cuts|Blocks|Batches&c.someKinds(), nil, c.some(0.3))
	}
}

// witness has a reader show a node the newest certificate, now or much later, and a forgery that would conflict with it.
func (c *chaos) witness(n *Node) {
	genuine := c.Oracle.Top.Certificate
	if genuine == nil {
		return
	}
	forged, header := proto.CloneOf(genuine), c.Oracle.Top.Header
	header.Root[0]++
	forged.Header = header.Bytes()
	for _, shown := range []*pb.Certificate{genuine, forged} {
		pick(c.World, []func(func()){c.soon, c.later})(func() { n.Deliver(replica.Witnessed{Certificate: shown}) })
	}
}

// steal has a thief of a switch's key send reports of its own to any controllers, and one of the two holders contest the key.
func (c *chaos) steal(*Node) {
	s := pick(c.World, c.Switches)
	for i := range 6 {
		c.later(func() {
			e := s.Rival()
			if i == 5 && s.generation > 0 {
				e = s.Contest()
			}
			for _, n := range c.some(0.4) {
				n.Deliver(replica.Submitted{Entry: e})
			}
		})
	}
}

func changing(play func(*chaos, *Node) bool) func(*chaos, *Node) bool {
	return func(c *chaos, n *Node) bool { return !c.Operators.Busy() && play(c, n) }
}

func (c *chaos) changePlan(*Node) bool {
	target := &pb.PlanPort{Switch: uint32(pick(c.World, c.Switches).ID)}
	until := c.start.Add(c.now + c.Within(time.Second)).UnixMicro()
	c.Operators.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: target, Until: until, Reason: "works"}}})
	return true
}

// pardon gives a convicted member a new key, or else any.
func (c *chaos) pardon(*Node) bool {
	members := c.shuffled(c.Members())
	i := slices.IndexFunc(members, func(n *Node) bool { return c.Oracle.Top.View.Standing(n.Signer.ID).Convicted })
	return c.reshuffle(members[max(i, 0)], 1)
}

// reshuffle changes the membership, if the new roster can bear the members that are impaired.
func (c *chaos) reshuffle(remove *Node, add int) bool {
	roster := c.Oracle.Roster()
	size, leavers := roster.N()+add, []*Node(nil)
	if remove != nil {
		size, leavers = size-1, []*Node{remove}
	}
	f := (size - 1) / 3
	if size < cert.MinMembers || c.impaired() > f || remove != nil && roster.Member(remove.Signer.ID) == nil {
		return false
	}
	c.tolerated, c.reshuffled = min(c.tolerated, f), true
	for _, n := range c.Operators.Reshuffle(leavers, add) {
		c.later(n.Start)
	}
	return true
}

// reshuffleInTheDark leaves the honest to hear from the faulty that their epoch has ended. Meanwhile
// some of them restart, work slowly, or write a checkpoint.
func (c *chaos) reshuffleInTheDark(victim *Node) bool {
	honest := where(c.Nodes, func(n *Node) bool { return !n.Faulty })
	if len(honest) == len(c.Nodes) || !c.reshuffle(victim, 1) {
		return false
	}
	c.Network.Impose(Rule{Kinds: Commits | Certificates | Probes, To: honest, For: 100*time.Millisecond + c.Within(400*time.Millisecond)})
	for _, n := range honest {
		c.within(150*time.Millisecond, pick(c.World, []func(){
			func() {},
			func() { n.CutPower(); n.Start() },
			func() { c.starve(n) },
		}))
		c.later(func() { n.Deliver(replica.CheckpointDue{}) })
	}
	return true
}

// jumpClocks has every clock run up to a day wrong for a while, as with a bad time server.
func (c *chaos) jumpClocks(*Node) {
	set := func(skew time.Duration) {
		for _, n := range c.Nodes {
			n.Kill()
			n.Skew = skew
			c.soon(n.Start)
		}
	}
	set(c.Within(25*time.Hour) - time.Hour)
	c.within(time.Second, func() { set(0) })
}
