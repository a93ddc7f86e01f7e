package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
)

const (
	dataDir  = "/data"
	maxSpins = 1000
)

// Node is one machine: a disk, and a controller's process while that runs. It does for the replica
// what the server's driver does.
type Node struct {
	Signer cert.Signer
	Disk   *memfs.FS
	// Faulty nodes are held to no promise.
	Faulty bool
	// Wrap, if set, stands between the driver and the replica from the next start on.
	Wrap func(replica.Machine, durable.State) replica.Machine
	// Rules, if set, are the latest that its release knows, from the next start on.
	Rules evidence.Rules
	// Doorman, if set, may change or drop what the switches and the controller say to each other.
	Doorman Doorman
	// SyncTime bounds how long a sync takes, and JobTime a job. Skew is added to the wall clock.
	SyncTime, JobTime, Skew time.Duration
	// OpenTime, if set, bounds how long its folder takes to open. A head start runs meanwhile.
	OpenTime time.Duration
	// EntryTime is added to a job for each entry of a peer that it checks.
	EntryTime time.Duration
	// CPU, if set, is one core that the jobs and the switches' messages share.
	CPU *CPU
	// Wall, if set, steps the time of day without moving the timers, from the next start on.
	Wall func(now time.Time) time.Time
	// DiskRate, if set, is how many bytes a second the disk can sync.
	DiskRate int
	// Watch, if set, is shown all that the process does.
	Watch func(*replica.Effects)
	// Status and Head are the latest that the process has reported, and Shown is what it gives readers, if anything.
	Status      replica.Status
	Head, Shown durable.Head

	// Forgetful is set from when the disk is lost, damaged or put back until the node votes again.
	Forgetful bool
	// Stopped, if set, is called when a disk error has ended the process.
	Stopped func()

	world   *World
	index   int
	twin    bool
	failing bool
	// trusted is the lineage that a member which joined later was given.
	trusted *cert.Lineage
	// watermark and vouched last until the machine starts afresh.
	watermark durable.Watermark
	vouched   bool
	process   *process
	// opening is set from a start until there is a process, if that takes time.
	opening *replica.HeadStart
}

// addNode adds a machine with a founding or joining data folder. It is not started.
func (w *World) addNode(signer cert.Signer, incarnation uint64) *Node {
	n := &Node{Signer: signer, Disk: memfs.New(), SyncTime: time.Millisecond, JobTime: time.Millisecond, world: w, index: len(w.Nodes), vouched: true}
	w.Nodes = append(w.Nodes, n)
	w.must(store.Create(n.Disk, dataDir, n.owner(), incarnation))
	return n
}

// Twin adds and starts a second honest controller with a founding member's key. Both are then faulty.
func (n *Node) Twin() *Node {
	w := n.world
	twin := w.addNode(n.Signer, w.Cluster.Plan.Roster().Member(n.Signer.ID).FirstIncarnation)
	n.Faulty, twin.Faulty, twin.twin = true, true, true
	w.After(w.Within(20*time.Millisecond), twin.Start)
	return twin
}

func (n *Node) genesis() (durable.Head, *cert.Lineage, error) {
	head, lineage := durable.Founding(n.world.Cluster.Plan)
	return head, cmp.Or(n.trusted, lineage), nil
}

func (n *Node) owner() store.Owner {
	return store.Owner{Cluster: n.Signer.Cluster, Member: n.Signer.ID}
}

func (n *Node) String() string {
	if n.twin {
		return fmt.Sprintf("c%d'", n.Signer.ID)
	}
	return fmt.Sprintf("c%d", n.Signer.ID)
}

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.process != nil }

// Voting reports whether the process exists and votes.
func (n *Node) Voting() bool { return n.Running() && n.Status.Phase == replica.Voting }

// Fresh reports whether a read would now be tagged fresh.
func (n *Node) Fresh() bool { return n.Running() && n.clock().Before(n.Status.FreshUntil) }

func (n *Node) clock() time.Time { return n.world.start.Add(n.world.now + n.Skew) }

// Start starts the process, unless it is running.
func (n *Node) Start() {
	w := n.world
	if n.Running() || n.opening != nil {
		return
	}
	s, state, err := store.Open(n.Disk, dataDir, n.owner(), n.genesis)
	if !n.check(err) {
		return
	}
	w.log("%v starts at version %d %s", n, state.Head.View.Version(), state.Memory.GetLost())
	if w.Oracle.started(n, &state); n.OpenTime > 0 {
		n.headStart(&state, func(gathered replica.Event) { n.launch(s, state, gathered) })
	} else {
		n.launch(s, state)
	}
}

// launch makes the process of an open folder.
func (n *Node) launch(s *store.Store, state durable.State, first ...replica.Event) {
	w := n.world
	config := replica.Config{Signer: n.Signer, Workers: cmp.Or(w.config.Workers, 1+w.Rand.IntN(4)), Wall: n.Wall, Watermark: n.watermark, Replayed: s.Replayed()}
	binary.LittleEndian.PutUint64(config.Seed[:], w.Rand.Uint64())
	r := replica.New(n.clock(), config, state)
	r.LimitRules(cmp.Or(n.Rules, evidence.CurrentRules))
	p := &process{machine: r, store: s}
	p.core = delivery.New(delivery.Config{Self: n.Signer.ID, Key: n.Signer.Key, Shards: 2, Plan: state.Head.View.Plan(), Lineage: state.Lineage})
	if n.Wrap != nil {
		p.machine = n.Wrap(p.machine, state)
	}
	n.process, n.Head, n.Shown, n.Status = p, state.Head, durable.Head{}, replica.Status{}
	if n.vouched {
		first = append(first, replica.Vouched{})
	}
	for _, event := range first {
		p.machine.Step(n.clock(), event)
	}
	n.flush(p)
}

// Vouch gives an operator's word that the disk is current.
func (n *Node) Vouch() {
	n.world.log("%v is vouched for", n)
	n.vouched = true
	n.Deliver(replica.Vouched{})
}

func (n *Node) loseMemory() {
	n.watermark, n.vouched = durable.Watermark{}, false
	n.world.Oracle.ledger(n).spokeSinceBoot = false
}

// Kill ends the process. What it had written stays with the operating system.
func (n *Node) Kill() {
	n.world.log("%v is killed", n)
	n.process, n.opening, n.failing = nil, nil, false
	n.Disk.Kill()
}

// Crash is Kill on a machine that stays in reach, and so closes the process's connections.
func (n *Node) Crash() {
	n.Kill()
	n.world.Network.hangUp(n)
}

// CutPower ends the process, and loses the watermark and some of what it had not synced.
func (n *Node) CutPower() {
	n.Kill()
	n.loseMemory()
	n.Disk.Crash(n.world.Rand.Uint64())
}

// Pause freezes the process, and Resume lets it find all that came meanwhile.
func (n *Node) Pause() {
	if n.Running() {
		n.world.log("%v pauses", n)
		n.process.paused = true
	}
}

// PauseWithBuffers is Pause, but only the first so many bytes from each peer wait. The peers drop the rest.
func (n *Node) PauseWithBuffers(size int) {
	if n.Pause(); n.Running() {
		n.process.buffer, n.process.buffered = size, map[ident.Member]int{}
	}
}

// Resume undoes Pause.
func (n *Node) Resume() {
	if p := n.process; p != nil && p.paused {
		n.world.log("%v resumes", n)
		inbox := p.inbox
		p.paused, p.inbox, p.buffer = false, nil, 0
		for _, f := range inbox {
			n.run(p, f)
		}
	}
}

// Deliver gives the process an event, if there is a process.
func (n *Node) Deliver(event replica.Event) {
	if r, received := event.(replica.Received); received && n.opening != nil {
		n.opening.Receive(n.clock(), r.From, r.Message)
	} else if p := n.process; p != nil && !p.overflows(event) {
		n.run(p, func() { n.step(p, event) })
	}
}
