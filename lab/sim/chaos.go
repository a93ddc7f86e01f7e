package sim

import (
	"errors"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	chaosTime = 1500 * time.Millisecond
	// In one seed of scriptEvery the switches are scripted, and so can fill the lanes as no agent would.
	scriptEvery = 3
	// From this seed on, applications write too. The seeds below it are those that catch the planted bugs.
	writesFrom = 4096
	// In every second seed from this on, folders take up to openTime to open. The seeds below it include those that once failed.
	opensFrom, openTime = 40_000_000, 600 * time.Millisecond
	// recoveryTime is how long a bare quorum gets to save everything once it is connected. It allows
	// for deadlines that the chaos has doubled, and for a pass through all the leaders.
	recoveryTime = 30 * time.Second
)

// chaos is one random schedule. At most f members are impaired at once: they lie, or have lost their
// memory. Any number crash, pause and are cut off, which may cost progress but never safety.
type chaos struct {
	*World
	gang *Gang
	// tolerated is the least f of any roster so far, pending ones included.
	tolerated  int
	reshuffled bool
	over       bool
	forkers    bool
	backups    map[*Node]*memfs.FS
	tally      Tally
}

// Chaos plays the schedule that a seed determines. It then connects only a quorum of honest
// controllers and demands that they save every report, and at last that every honest one votes.
func Chaos(seed uint64, transcript io.Writer) (Tally, ident.Hash, error) {
	w, err := New(Config{Seed: seed, Controllers: sizeOf(seed), Agents: seed%scriptEvery != 0, Transcript: transcript})
	if err != nil {
		return Tally{}, ident.Hash{}, err
	}
	c := &chaos{World: w, tolerated: w.Oracle.Roster().F(), backups: map[*Node]*memfs.FS{}, tally: newTally()}
	c.play()
	return c.count(), w.Digest(), w.err
}

// sizeOf gives four seeds in five a usual number of controllers, and the fifth any other up to 13.
func sizeOf(seed uint64) int {
	usual, other := []int{4, 5, 7, 10, 4, 7, 4}, []int{6, 8, 9, 6, 11, 12, 13}
	if seed%5 == 0 {
		return other[seed/5%uint64(len(other))]
	}
	return usual[seed%uint64(len(usual))]
}

func (c *chaos) play() {
	defer func() {
		if p := recover(); p != nil {
			c.Fail("panic: %v\n%s", p, debug.Stack())
		}
	}()
	c.cast()
	if c.config.Seed >= opensFrom && c.config.Seed%2 == 0 {
		c.After(50*time.Millisecond, func() { c.openIn(openTime) }) // The founders have started.
	}
	stop := c.Load(10 + c.Rand.IntN(50))
	if c.config.Seed >= writesFrom {
		c.Operators.Grant(1000, 100)
		c.write()
	}
	// Each schedule draws on only some kinds of fault, so that each kind is sometimes common.
	repertoire := slices.DeleteFunc(slices.Clone(strikes), func(strike) bool { return !c.oneIn(3) })
	repertoire = append(repertoire, pick(c.World, strikes))
	if slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.twin }) {
		repertoire = append(repertoire, twinSplit) // Twins that are never apart do little harm.
	}
	if c.forkers {
		repertoire = append(repertoire, ambush, ambush) // A fork needs a certificate that the voters have missed.
	}
	pace := 20*time.Millisecond + c.Within(300*time.Millisecond)
	for c.Run(c.Within(pace)) == nil && c.now < chaosTime {
		s, victim := pick(c.World, repertoire), pick(c.World, c.Nodes)
		if c.oneIn(3) {
			victim = c.Leader()
		}
		if s.play(c, victim) {
			c.tally.Faults[s.name]++
		}
	}
	stop()
	c.over = true
	if c.err == nil && (!c.oneIn(12) || c.disaster()) && c.demandProgress() {
		c.demandVotes()
	}
	if c.err == nil && c.tally.Faults["recovery refused"] == 0 && c.oneIn(12) {
		c.loseVersions()
	}
	if c.err == nil && c.tally.Faults["recovery refused"] == 0 && c.config.Seed%relayEvery == 1 {
		c.openIn(0) // It times reports, and takes a node that it has started for back.
		c.relay()
	}
	if c.err == nil && c.tally.Faults["recovery refused"] == 0 && c.config.Seed%remountEvery == c.config.Seed/remountEvery%remountEvery {
		c.remount()
	}
}

func (c *chaos) openIn(d time.Duration) {
	for _, n := range c.Nodes {
		n.OpenTime = d
	}
}

// write has the applications write until the chaos ends.
func (c *chaos) write() {
	pick(c.World, c.Applications).Write(c.Rand.IntN(4), c.oneIn(4), func() []*Node { return c.some(0.4) })
	c.soon(c.write)
}

// cast picks the faulty members and their ways. They are often the first leaders, since a run is short.
func (c *chaos) cast() {
	order := c.Rand.Perm(len(c.Nodes))
	if !c.oneIn(3) {
		slices.Sort(order)
		order = order[c.Rand.IntN(2):]
	}
	var liars []*Node
	acted := func(what string) { c.tally.Lies[what]++ }
	for _, i := range order[:min(c.Rand.IntN(c.tolerated+2), c.tolerated)] {
		switch n := c.Nodes[i]; c.Rand.IntN(11) {
		case 0:
			n.Twin()
			acted("twins")
		case 1, 2:
			c.forkers = true
			n.corrupt(func(m replica.Machine, _ durable.State) replica.Machine {
				return &forker{Machine: m, node: n, acted: acted}
			})
		case 3, 4:
			kinds, rarity := c.someKinds(), 1+c.Rand.IntN(12)
			n.corrupt(func(m replica.Machine, _ durable.State) replica.Machine {
				return &mutator{Machine: m, node: n, kinds: kinds, rarity: rarity, acted: acted}
			})
		case 5, 6, 7:
			cues, rarity := pick(c.World, turningPoints), 1+c.Rand.IntN(2)
			if c.oneIn(4) {
				cues, rarity = c.someKinds(), 1+c.Rand.IntN(100)
			}
			n.corrupt(func(m replica.Machine, _ durable.State) replica.Machine {
				return newImproviser(m, n, cues, rarity, acted)
			})
		default:
			liars = append(liars, n)
		}
	}
	c.gang = NewGang(liars...)
	if len(liars) > 0 && c.oneIn(3) {
		c.gang.Steal(pick(c.World, c.Switches))
	}
	lie := c.someLie()
	for _, n := range liars {
		for again := true; again; again = c.oneIn(3) {
			told := lie
			c.After(c.Within(chaosTime/2), func() { c.gang.Lie(n, told) })
			if c.oneIn(2) {
				lie = c.someLie()
			}
		}
	}
}

// Lies lists the lies that show between controllers. Of those left out, one is told only to readers, one takes a switch over,
// which could then not save its reports as a schedule demands, and two only take up cores, which a schedule does not charge for.
var Lies = slices.DeleteFunc(slices.Clone(workload.LieKinds), func(k workload.LieKind) bool {
	return k == workload.StaleRead || k == workload.Jam || k == workload.Swamp || k == workload.Cram
})

func (c *chaos) someLie() workload.Lie {
	lie := workload.Lie{Kind: pick(c.World, Lies)}
	if c.config.Agents && c.oneIn(4) {
		lie.Kind = pick(c.World, workload.DeliveryLies)
	}
	lie.OneSwitch = lie.Kind == workload.Censor && c.oneIn(2)
	if lie.Kind == workload.Slow {
		lie.Every = time.Duration(50+c.Rand.IntN(500)) * time.Millisecond
	}
	return lie
}

func (c *chaos) someKinds() Kinds {
	return Kinds(c.Rand.Uint32()&c.Rand.Uint32()|1<<c.Rand.IntN(6)) & AllKinds //nolint:gosec // Only the low bits count.
}

func sound(n *Node) bool { return !n.Faulty && !n.Forgetful }

func (c *chaos) impaired() int {
	return len(where(c.Nodes, func(n *Node) bool { return !sound(n) && !n.twin }))
}

func (c *chaos) shuffled(nodes []*Node) []*Node {
	c.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// disaster destroys all but the fewest controllers that a recovery without loss needs, and perhaps
// one liar. It reports false if the tools rightly refuse to promise that.
func (c *chaos) disaster() bool {
	roster := c.Oracle.Roster()
	if c.Operators.Busy() || c.Oracle.Top.Certificate == nil {
		return true
	}
	survivors := c.shuffled(where(c.Members(), sound))[:roster.N()-quorumOf(roster)+1]
	for _, n := range where(c.Nodes, func(n *Node) bool { return !n.Faulty }) {
		n.CutPower()
		// The others are gone for good, and never start again.
		n.Forgetful = !slices.Contains(survivors, n)
	}
	if liars := where(c.Members(), func(n *Node) bool { return n.Faulty && !n.failing }); len(liars) > 0 && c.oneIn(2) {
		// One that has not run since it lost its disk has nothing to seal.
		liar := pick(c.World, liars)
		if _, err := store.ReadOwner(liar.folder().Disk, liar.folder().Dir); err == nil {
			survivors = append(survivors, liar)
		}
	}
	// Under the founding roster these survivors hold all that is needed, so a refusal is a fault.
	mayRefuse := c.reshuffled
	c.reshuffled = true
	recoverFrom := c.Operators.Recover
	if c.oneIn(2) {
		recoverFrom = c.Operators.RecoverFromDesk
	}
	err := recoverFrom(survivors)
	if mayRefuse && errors.Is(err, rescue.ErrLoss) {
		c.tally.Faults["recovery refused"]++
		return false
	}
	c.tally.Faults["recovery"]++
	return c.must(err)
}

// demandProgress connects a quorum of sound members, and leaves the rest as they are. Across a change
// of membership it connects every sound node, since each roster needs a quorum of its own.
func (c *chaos) demandProgress() bool {
	quorum := where(c.Nodes, sound)
	if !c.reshuffled {
		quorum = c.shuffled(where(c.Members(), sound))[:quorumOf(c.Oracle.Roster())]
	}
	c.Network.Heal()
	if c.oneIn(2) {
		c.Network.Isolate(quorum...)
	}
	revive(quorum)
	for _, s := range c.Switches {
		s.Report()
	}
	healed, began := c.Oracle.Top.View.Version(), c.now
	defer func() { c.tally.Resumed[spanOf(c.now-began)]++ }()
	return c.demand("a connected quorum has not saved every report and write", func() bool {
		c.vouch(quorum)
		written := !slices.ContainsFunc(c.Applications, func(a *Application) bool { return !a.Done() })
		return c.Saved() && written && !c.Operators.Busy() && c.all(quorum, func(n *Node) bool { return n.Fresh() && n.Head.View.Version() > healed })
	})
}

// spanOf rounds a time up to 250 ms, or a doubling of that, and gives it in milliseconds.
func spanOf(d time.Duration) int {
	span := 250
	for int(d.Milliseconds()) > span {
		span *= 2
	}
	return span
}

// demandVotes connects every honest member, whatever became of its disk.
func (c *chaos) demandVotes() {
	honest := where(c.Members(), func(n *Node) bool { return !n.Faulty })
	c.Network.Heal()
	for _, n := range honest {
		// Clocks must be within 10 s of each other: nobody votes for a block from further ahead.
		if n.Skew.Abs() > 5*time.Second {
			n.Kill()
			n.Skew = 0
		}
	}
	revive(honest)
	voting := c.demand("an honest member does not vote again", func() bool {
		c.vouch(honest)
		return c.all(honest, func(n *Node) bool { return n.Faulty || n.Fresh() && !n.Forgetful })
	})
	if voting {
		c.demand("block time stays wrong", func() bool { return c.blockTimeError().Abs() < 16*time.Second })
		c.demandTruth()
	}
}

// demandTruth waits until the agents have seen all certified, and compares the view with their switches.
func (c *chaos) demandTruth() {
	if c.config.Agents && c.demand("an agent does not settle", c.settled) {
		c.showsAgents()
	}
}

// vouch gives the operators' word for each sound disk that waits for it, but only if too few honest members are connected to end the wait.
func (c *chaos) vouch(connected []*Node) {
	for _, n := range connected {
		if !n.Status.Unvouched || !sound(n) || n.vouched {
			continue
		}
		roster := n.Status.Lineage.Roster()
		if len(where(connected, func(o *Node) bool { return o != n && !o.Faulty && roster.Member(o.Signer.ID) != nil })) < answersAfterReboot(roster) {
			c.tally.Faults["a wait for the operators' word"]++
			n.Vouch()
		}
	}
}

func revive(nodes []*Node) {
	for _, n := range nodes {
		n.SyncTime, n.JobTime = time.Millisecond, time.Millisecond
		if n.failing {
			n.CutPower()
		}
		n.Resume()
		n.Start()
	}
}

// all reports whether each of the nodes that is still a member passes a test.
func (c *chaos) all(nodes []*Node, test func(*Node) bool) bool {
	return !slices.ContainsFunc(nodes, func(n *Node) bool { return c.Oracle.Roster().Member(n.Signer.ID) != nil && !test(n) })
}

func (c *chaos) demand(otherwise string, done func() bool) bool {
	c.log("the chaos is over, unless %s", otherwise)
	ok, _ := c.RunUntil(recoveryTime, done)
	if !ok {
		c.Fail("%s: %s", otherwise, c.Summary())
	}
	return ok
}

func (c *chaos) count() Tally {
	t, o := c.tally, &c.Oracle
	t.Schedules, t.Sizes[c.config.Controllers] = 1, 1
	t.Blocks, t.Reports, t.LeaderChanges = o.Blocks, o.Reports, max(o.Terms-1, 0)
	t.Epochs, t.Rejoins, t.UnseenRollbacks = len(o.lineage.Since(0)), o.Rejoins, o.Unseen
	for range o.Top.View.Convictions() {
		t.Convictions++
	}
	for name, count := range c.gang.Acts() {
		if !strings.Contains(name, "/") {
			t.Lies[name] += count
		}
	}
	return t
}
