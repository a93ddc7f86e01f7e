package reporter_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	floor = 10
	// hop is the delay of a link, and of a connection to a home, each way.
	hop = 5 * time.Millisecond
)

// world runs machines, fibres and homes on a fake clock, in front of a real view.
type world struct {
	testing.TB
	*notary.Notary
	now    time.Time
	random *rand.Rand
	agenda []appointment
	nodes  []*node
	fibres []*fibre
	// conns holds what the controllers know of the switches, and lies how each lying home alters what it sends.
	conns []*conn
	lies  map[ident.Member]lie
	// down homes are out of reach. While stale there are no blocks, and while busy no room.
	down        map[ident.Member]bool
	stale, busy bool
	// spread has the reports that some controller has carried.
	spread map[string]bool
	// loss and copies are the chances of a message to or from a controller, and jitter an extra delay.
	loss, copies float64
	jitter       time.Duration
	// While halted, reports are taken and no block is made.
	halted bool
	// tellsNeighbours has the homes answer the query that saves a switch asking for each key.
	tellsNeighbours bool
	// discard says which reports the homes take and then lose.
	discard   func(*evidence.Report) bool
	keepAlive time.Duration
	// fences has the machines tell their drivers which ports to trust.
	fences bool
	// echoes has the drivers promise echoes.
	echoes bool
	// onGates sees each list of trusted ports before it takes effect.
	onGates func(*node, []reporter.Gate)
	cache   receipt.Cache
	// The polls that neighbours carry are lost unless answersPolls is set. polls counts them.
	answersPolls bool
	polls        int
	// slowness is how long a carrier takes to submit a report. Its lane shows the report at once, even if it is a liar's.
	slowness time.Duration
	// claimedSize is how many switches the homes say that there are.
	claimedSize uint32
	// onCommit sees every version.
	onCommit  func(*view.View)
	lastTag   reporter.Tag
	certified map[reporter.Tag]time.Time
}

type appointment struct {
	at time.Time
	do func()
}

// fibre joins two ports.
type fibre struct {
	ends [2]*node
	port [2]string
	cost uint32
	cut  bool
	// A short fibre takes a fifth of a hop.
	short bool
	// deaf[i] loses all that is sent to end i. loss and copies are chances, and jitter an extra delay.
	deaf         [2]bool
	loss, copies float64
	jitter       time.Duration
}

// newWorld wires switch i to i+1, by fibre i from port "east" to port "west". Nothing runs yet.
func newWorld(t testing.TB, switches int, seed uint64) *world {
	return newWorldOf(t, 7, switches, seed)
}

func newWorldOf(t testing.TB, controllers, switches int, seed uint64) *world {
	return newWorldWith(t, bootstrap.Options{N: controllers, Seed: 1}, switches, seed)
}

func newWorldWith(t testing.TB, options bootstrap.Options, switches int, seed uint64) *world {
	network := new(netfile.Network)
	for i := range switches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
		if i > 0 {
			network.Links = append(network.Links, netfile.Link{A: fmt.Sprint("s", i-1), APort: "east", B: fmt.Sprint("s", i), BPort: "west", Cost: floor})
		}
	}
	cluster, err := bootstrap.New(network, options)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		TB: t, now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), random: rand.New(rand.NewPCG(seed, 0)),
		lies: map[ident.Member]lie{}, down: map[ident.Member]bool{}, certified: map[reporter.Tag]time.Time{}, spread: map[string]bool{},
	}
	w.Notary = notary.New(cluster, w.now)
	for i := range switches {
		w.nodes = append(w.nodes, w.newNode(ident.Switch(i)))
		if i > 0 {
			w.fibres = append(w.fibres, &fibre{ends: [2]*node{w.nodes[i-1], w.nodes[i]}, port: [2]string{"east", "west"}, cost: floor})
		}
	}
	w.blocks(0)
	return w
}

// started returns a world whose every link is certified.
func started(t testing.TB, switches int, seed uint64) *world {
	return newWorld(t, switches, seed).start()
}

func (w *world) start() *world {
	for _, n := range w.nodes {
		n.start()
	}
	w.settle()
	return w
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	i := sort.Search(len(w.agenda), func(i int) bool { return w.agenda[i].at.After(at) })
	w.agenda = slices.Insert(w.agenda, i, appointment{at, do})
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.agenda) > 0 && !w.agenda[0].at.After(end) {
		next := w.agenda[0]
		w.agenda, w.now = w.agenda[1:], next.at
		next.do()
	}
	w.now = end
}

// blocks commits every 10 ms if there is work, and otherwise once a second.
func (w *world) blocks(beat int) {
	if !w.stale && !w.halted && (w.Pending() > 0 || beat%100 == 0 || slices.ContainsFunc(w.conns, (*conn).isRefused)) {
		w.commit()
	}
	w.after(10*time.Millisecond, func() { w.blocks(beat + 1) })
}

func (w *world) commit() {
	v, _ := w.Commit(w.now)
	if w.onCommit != nil {
		w.onCommit(v.View)
	}
	for _, c := range w.conns {
		c.committed()
	}
}

// settle runs until every live machine says that it is settled, and checks that the view agrees.
func (w *world) settle() {
	w.Helper()
	unsettled := func(n *node) bool { return n.machine != nil && !n.machine.Status().Settled }
	for limit := w.now.Add(2 * time.Minute); slices.ContainsFunc(w.nodes, unsettled); w.run(10 * time.Millisecond) {
		if w.now.After(limit) {
			n := w.nodes[slices.IndexFunc(w.nodes, unsettled)]
			w.Fatalf("switch %d does not settle: %+v", n.id, n.machine.Status())
		}
	}
	for i, f := range w.fibres {
		want := f.cost
		if !f.lit() || f.deaf != [2]bool{} {
			want = 0
		}
		if got := f.costIn(w.View()); got != want {
			w.Fatalf("fibre %d has cost %d in the view, not %d", i, got, want)
		}
	}
	for _, n := range w.nodes {
		certified := map[string]string{}
		for f := range w.View().Flows(n.id) {
			certified[flowKey(f)] = f.Actions[0].GetOutput()
		}
		if n.machine != nil && !maps.EqualFunc(certified, n.flows, func(out string, f *pb.Flow) bool { return out == f.Actions[0].GetOutput() }) {
			w.Fatalf("switch %d has %d flows, and the view %d that differ", n.id, len(n.flows), len(certified))
		}
	}
}

func (w *world) tag() reporter.Tag {
	w.lastTag++
	return w.lastTag
}

// timeTo runs until a tag is certified, and returns how long that took.
func (w *world) timeTo(tag reporter.Tag) time.Duration {
	w.Helper()
	start := w.now
	for w.certified[tag].IsZero() {
		if w.run(time.Millisecond); w.now.Sub(start) > 2*time.Minute {
			w.Fatalf("change %d is never certified", tag)
		}
	}
	return w.certified[tag].Sub(start)
}

// keepUp fails the test if any version from now on lacks a link.
func (w *world) keepUp() {
	w.onCommit = func(v *view.View) {
		for i, f := range w.fibres {
			if f.costIn(v) == 0 {
				w.Fatalf("fibre %d is down at version %d", i, v.Version())
			}
		}
	}
}

func (f *fibre) lit() bool { return !f.cut && !f.ends[0].dead && !f.ends[1].dead }

func (f *fibre) costIn(v *view.View) uint32 {
	l := fact.Link{A: v.Port(f.ends[0].id, f.port[0]), B: v.Port(f.ends[1].id, f.port[1])}
	return l.Cost()
}

// tell gives one end the fibre's light, and perhaps a new cost.
func (f *fibre) tell(end int, cost uint32) reporter.Tag {
	n := f.ends[end]
	state, tag := reporter.Port{Name: f.port[end], Light: f.lit()}, n.world.tag()
	if cost != 0 {
		f.cost, state.Cost, state.CostSet = cost, cost, n.world.now
		n.costs[state.Name] = state
		if other := f.ends[1-end].costs[f.port[1-end]]; other.CostSet.Equal(state.CostSet) {
			f.cost = max(cost, other.Cost) // Of two at once the dearer holds.
		}
	}
	n.do(func(m *reporter.Machine) { m.SetPort(n.world.now, state, tag) })
	return tag
}

func (f *fibre) setCut(cut bool) (low, high reporter.Tag) {
	f.cut = cut
	return f.tell(0, 0), f.tell(1, 0)
}

func (f *fibre) carry(to int, frame []byte) {
	n, port, w, delay := f.ends[to], f.port[to], f.ends[to].world, hop
	if f.short {
		delay /= 5
	}
	for again := f.lit() && !f.deaf[to]; again; again = w.random.Float64() < f.copies {
		if w.random.Float64() >= f.loss {
			w.after(delay+time.Duration(w.random.Int64N(int64(f.jitter)+1)), func() {
				n.do(func(m *reporter.Machine) { m.Deliver(w.now, port, frame) })
			})
		}
	}
}

func flow(i int, out string) *pb.Flow {
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
	return &pb.Flow{
		Priority: 1, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)},
		Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: out}}},
	}
}

func flowKey(f *pb.Flow) string { return string(f.Match.Prefix) }

func count(errs []error, target error) (n int) {
	for _, err := range errs {
		if errors.Is(err, target) {
			n++
		}
	}
	return n
}
