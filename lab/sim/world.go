// Package sim runs whole clusters of the production replica, store, delivery core and reporter on a made-up clock,
// network and disk, in one goroutine. A seed determines everything, so it replays any failure. The promises are
// checked after every step.
package sim

import (
	"cmp"
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// maxAgenda is far more events than any run has waiting.
const maxAgenda = 1 << 20

// Config describes a world.
type Config struct {
	Seed uint64
	// Controllers is 7 unless set, and Switches 6.
	Controllers, Switches int
	// Network, if set, takes the place of a ring. It has as many switches.
	Network *netfile.Network
	// Rate, if set, is the promised rate, so that a small load can pass for a storm.
	Rate int
	// Rules, if set, are those that the cluster is founded under, and the latest that its founders know.
	Rules evidence.Rules
	// Workers, if set, is how many jobs each controller runs at once.
	Workers int
	// Agents has each switch run the real reporter. Otherwise a script signs for it.
	Agents bool
	// RoundTrips are those between the sites: Reference unless set.
	RoundTrips RoundTrips
	// Transcript, if set, gets a line for each fault, message and change of state.
	Transcript io.Writer
}

// World is a cluster, its switches, and all that lies between them.
type World struct {
	Cluster *bootstrap.Cluster
	// Nodes[i] is founding member i+1. Twins and later members come after them.
	Nodes        []*Node
	Network      Network
	Switches     []*Switch
	Applications []*Application
	Oracle       Oracle
	Rand         *rand.Rand
	// Operators change the plan.
	Operators Operators
	Traffic   Traffic
	// Waits has the time from each change on a switch until its agent saw that certified.
	Waits []time.Duration

	certificates receipt.Cache

	config Config
	start  time.Time
	now    time.Duration
	agenda agenda
	serial uint64
	trace  hash.Hash
	err    error
}

// New founds a cluster and starts its controllers.
func New(config Config) (*World, error) {
	merkle.PoisonFreedNodes()
	evidence.PoisonReleasedEntries()
	if config.Controllers == 0 {
		config.Controllers = 7
	}
	if config.Switches == 0 {
		config.Switches = 6
	}
	config.RoundTrips = cmp.Or(config.RoundTrips, Reference)
	options := bootstrap.Options{Rules: config.Rules, N: config.Controllers, Rate: config.Rate, Seed: config.Seed%16 + 1}
	if config.RoundTrips != Reference {
		options.RoundTrip = slices.Max(config.RoundTrips[:])
	}
	cluster, err := bootstrap.New(cmp.Or(config.Network, viewtest.Ring(config.Switches, 1)), options)
	if err != nil {
		return nil, err
	}
	w := &World{
		Cluster: cluster, Rand: rand.New(rand.NewPCG(config.Seed, 0)), config: config, trace: sha256.New(),
		start: time.UnixMicro(cluster.Plan.Founded()).Add(time.Hour),
	}
	w.Network, w.Oracle, w.Operators = newNetwork(w), newOracle(w), Operators{world: w}
	for _, m := range cluster.Plan.Roster().Members {
		n := w.addNode(cluster.Signer(m.ID), m.FirstIncarnation)
		n.Rules = config.Rules
		w.After(w.Within(20*time.Millisecond), n.Start)
	}
	for id := range config.Switches {
		w.Switches = append(w.Switches, newSwitch(w, ident.Switch(id)))
	}
	if config.Agents {
		w.startAgents()
	}
	return w, w.err
}

func (w *World) clock() time.Time { return w.start.Add(w.now) }

// Now returns the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// blockTimeError returns how far the newest version's time is ahead of the true time.
func (w *World) blockTimeError() time.Duration {
	return time.UnixMicro(w.Oracle.Top.Header.Time).Sub(w.start.Add(w.now))
}

// Digest returns a hash of every message so far, with its sender, receivers and time.
func (w *World) Digest() ident.Hash { return ident.Hash(w.trace.Sum(nil)) }

func (w *World) record(from *Node, to []ident.Member, wire []byte) {
	line := binary.AppendVarint(binary.AppendVarint(nil, int64(w.now)), int64(from.index))
	for _, id := range to {
		line = binary.AppendUvarint(line, uint64(id))
	}
	w.trace.Write(line)
	w.trace.Write(wire)
}

// Node returns a member's node, and not its twin.
func (w *World) Node(id ident.Member) *Node {
	return w.Nodes[slices.IndexFunc(w.Nodes, func(n *Node) bool { return n.Signer.ID == id })]
}

// Members returns the nodes of the newest roster, without their twins.
func (w *World) Members() []*Node {
	var nodes []*Node
	for _, m := range w.Oracle.Roster().Members {
		nodes = append(nodes, w.Node(m.ID))
	}
	return nodes
}

// Leader returns the leader of the newest term that an honest node has reached, or of the first.
func (w *World) Leader() *Node {
	roster, term := w.Oracle.Roster(), uint64(1)
	for _, n := range w.Nodes {
		if l := n.Status.Lineage; !n.Faulty && l != nil && l.Roster().Epoch == roster.Epoch {
			term = max(term, n.Status.Term)
		}
	}
	return w.Node(roster.Leader(term))
}

// Summary says where each node stands, and each agent that has not settled.
func (w *World) Summary() string {
	s := ""
	for _, n := range w.Nodes {
		h := &n.Head.Header
		s += fmt.Sprintf("\n  %v: running %t, faulty %t, %s in term %d at block %d/%d/%d, %d pending, deadline %v %s",
			n, n.Running(), n.Faulty, n.Status.Phase, n.Status.Term, h.Epoch, h.Term, h.Height, n.Status.Pending, n.Status.Deadline, n.Status.Why)
	}
	for _, sw := range w.Switches {
		if sw.agent != nil && (sw.Pending() > 0 || !sw.agent.machine.Status().Settled) {
			s += fmt.Sprintf("\n  %s: robbed %t, epoch %d, %d changes wait, %+v", sw.name, sw.robbed, sw.agent.machine.Roster().Epoch, len(sw.changed), sw.agent.machine.Status())
		}
	}
	return s
}

func pick[T any](w *World, list []T) T { return list[w.Rand.IntN(len(list))] }

// oneIn reports true once in n times.
func (w *World) oneIn(n int) bool { return w.Rand.IntN(n) == 0 }

// happens reports true with that chance.
func (w *World) happens(chance float64) bool { return chance > 0 && w.Rand.Float64() < chance }

// some returns a random part of the nodes, each with that chance.
func (w *World) some(chance float64) []*Node {
	return where(w.Nodes, func(*Node) bool { return w.Rand.Float64() < chance })
}

func where(nodes []*Node, test func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !test(n) })
}

// must fails the world if a step of the simulator's own has gone wrong.
func (w *World) must(err error) bool {
	if err != nil {
		w.Fail("%v", err)
	}
	return err == nil
}

// Within returns a random duration below d.
func (w *World) Within(d time.Duration) time.Duration { return time.Duration(w.Rand.Int64N(int64(d))) }

// After has f called that much later.
func (w *World) After(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.agenda, appointment{w.now + max(d, 0), w.serial, f})
}

// Run lets time pass, and returns the first broken promise.
func (w *World) Run(d time.Duration) error {
	_, err := w.RunUntil(d, func() bool { return false })
	return err
}

// RunUntil is Run, but stops as soon as done reports true, and says whether it did.
func (w *World) RunUntil(limit time.Duration, done func() bool) (bool, error) {
	end := w.now + limit
	for w.err == nil && !done() {
		if len(w.agenda) == 0 || w.agenda[0].at > end {
			w.now = end
			return false, nil
		}
		if len(w.agenda) > maxAgenda {
			w.Fail("messages multiply without end")
		}
		next := heap.Pop(&w.agenda).(appointment)
		w.now = next.at
		next.f()
	}
	return w.err == nil, w.err
}

// Fail records a broken promise, which ends the run.
func (w *World) Fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("seed %d, at %v: %s", w.config.Seed, w.now, fmt.Sprintf(format, args...))
	}
}

func (w *World) log(format string, args ...any) {
	if w.config.Transcript != nil {
		_, _ = fmt.Fprintf(w.config.Transcript, "%9.3f %s\n", w.now.Seconds()*1000, fmt.Sprintf(format, args...))
	}
}

// alarm is the time of the soonest call that is scheduled for one purpose.
type alarm time.Duration

// set has f called after a wait, unless a call is due sooner.
func (a *alarm) set(w *World, wait time.Duration, f func()) {
	if at := alarm(w.now + max(wait, 10*time.Microsecond)); *a <= alarm(w.now) || at < *a {
		*a = at
		w.After(time.Duration(at)-w.now, func() {
			if *a == at {
				f()
			}
		})
	}
}

type appointment struct {
	at     time.Duration
	serial uint64
	f      func()
}

// agenda is a heap of appointments. Those for one time keep the order in which they were made.
type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}
func (a *agenda) Push(x any) { *a = append(*a, x.(appointment)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
