package catchup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	oneWay     = 10 * time.Millisecond
	blockEvery = 20 * time.Millisecond
	loaded     = 40 // blocks that fill the view before the storm
)

// history is a view of some twenty pieces, and then ten seconds of small blocks.
type history struct {
	*chain.Chain
	founding durable.Head
	steps    []chain.Step
}

var shared = sync.OnceValue(func() *history {
	h := &history{Chain: chain.New(64, 1)}
	h.founding = h.Head
	for range loaded {
		h.steps = append(h.steps, h.Next(12, 300))
	}
	for range 500 {
		h.steps = append(h.steps, h.Next(1, 2))
	}
	return h
})

// A lie turns the true reply into what is sent, and says how much later. Nil is silence.
type lie func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration)

type event struct {
	at  time.Time
	run func()
}

// world is member 1 catching up from the other six, on a simulated clock.
type world struct {
	*history
	t        testing.TB
	now      time.Time
	events   []event
	rng      *rand.Rand
	servers  map[ident.Member]*Server
	lies     map[ident.Member]lie
	follower *Follower
	have     durable.Head
	height   int           // of the cluster
	work     time.Duration // of each job
	// trunks has the link from each peer that is behind a narrow one.
	trunks map[ident.Member]*trunk
	storm  bool // the cluster goes on committing

	blamed                                 map[ident.Member]bool
	lied, transfers, pieceBytes, throttled int
}

// newWorld starts with the cluster at a height, and its servers holding the blocks above kept.
func newWorld(t testing.TB, kept, height int) *world { return shared().world(t, kept, height) }

func (h *history) world(t testing.TB, kept, height int) *world {
	w := &world{
		history: h, t: t, now: time.Unix(1e9, 0), rng: rand.New(rand.NewPCG(1, 1)), follower: NewFollower(1, 0),
		servers: map[ident.Member]*Server{}, lies: map[ident.Member]lie{}, blamed: map[ident.Member]bool{}, height: kept - 1,
	}
	w.have = w.founding
	for id := ident.Member(2); id <= 7; id++ {
		w.servers[id] = NewServer()
	}
	w.commit(false)
	for w.height < height {
		w.commit(true)
	}
	return w
}

func (w *world) head(height int) durable.Head {
	if height == 0 {
		return w.founding
	}
	return w.steps[height-1].Head
}

func (w *world) commit(withBlock bool) {
	w.height++
	var blocks []*pb.Block
	if withBlock {
		blocks = append(blocks, w.steps[w.height-1].Block)
	}
	for _, s := range w.servers {
		s.Add(w.now, Keep(w.head(w.height).Finals(blocks)), w.head(w.height))
	}
}

func (w *world) after(d time.Duration, run func()) {
	e := event{w.now.Add(d), run}
	i := slices.IndexFunc(w.events, func(o event) bool { return o.at.After(e.at) })
	if i < 0 {
		i = len(w.events)
	}
	w.events = slices.Insert(w.events, i, e)
}

func (w *world) tick() {
	head := w.head(w.height)
	w.follower.Want(w.now, w.Lineage.Roster(), head.Header, head.Certificate)
	if w.storm && w.height < len(w.steps) {
		w.after(blockEvery, func() { w.commit(true); w.tick() })
	}
}

// catchUp runs until the follower is at the cluster's height, or in a storm as
// near as a round trip allows, and fails if that takes longer than limit.
func (w *world) catchUp(limit time.Duration) {
	w.t.Helper()
	start, slack := w.now, 0
	if w.storm {
		slack = 2
	}
	w.tick()
	var wake time.Time
	for {
		out := w.follower.Poll(w.now, w.have)
		w.carryOut(out)
		if int(w.have.Header.Height)+slack >= w.height {
			return
		}
		if !out.Wake.IsZero() && !out.Wake.Equal(wake) {
			wake = out.Wake
			w.after(wake.Sub(w.now), func() {})
		}
		if len(w.events) == 0 || w.now.Sub(start) > limit {
			w.t.Fatalf("after %v with %d events left: %v", w.now.Sub(start), len(w.events), w.follower.Progress())
		}
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.run()
	}
}

func (w *world) carryOut(out Output) {
	for _, o := range out.Offences {
		if w.blamed[o.Member] = true; w.lies[o.Member] == nil {
			w.t.Fatalf("honest member %d was blamed: %v", o.Member, o.Err)
		}
	}
	for _, job := range out.Jobs {
		w.after(w.jitter(), func() {
			result := job()
			w.after(w.work+w.jitter(), func() { w.follower.Done(w.now, result) })
		})
	}
	for _, r := range out.Requests {
		w.after(oneWay+w.jitter(), func() { w.serve(r) })
	}
	if a := out.Advance; a != nil {
		w.adopt(a)
	}
}

func (w *world) jitter() time.Duration { return time.Duration(w.rng.IntN(1000)) * time.Microsecond }

func (w *world) serve(r Request) {
	answer := w.servers[r.To].Serve(w.now, 1, r.Request)
	if answer == nil {
		w.throttled++
		return
	}
	reply, late := new(pb.CatchupReply), time.Duration(0)
	must.Get(0, reply.UnmarshalVT(must.Get(answer().MarshalVT())))
	if lie := w.lies[r.To]; lie != nil {
		w.lied++
		if reply, late = lie(r.Request, reply); reply == nil {
			return
		}
	}
	w.pieceBytes += len(reply.GetPiece())
	if trunk := w.trunks[r.To]; trunk != nil {
		late += trunk.carry(w.now, reply.SizeVT())
	}
	w.after(oneWay+late, func() { w.follower.Receive(w.now, r.To, reply) })
}

// adopt checks that an advance is true, and applies each block once.
func (w *world) adopt(a *Advance) {
	from, to := int(w.have.Header.Height), int(a.Head.Header.Height)
	want := w.head(to)
	if to <= from || a.Head.Header != want.Header || a.Head.View.Root() != want.Header.Root || a.Head.View.Version() != uint64(to) ||
		!slices.Equal(must.Get(a.Head.Certificate.MarshalVT()), must.Get(want.Certificate.MarshalVT())) {
		w.t.Fatalf("a wrong advance from %d to %d", from, to)
	}
	if a.Blocks == nil {
		w.transfers++
	} else if !slices.EqualFunc(a.Blocks, w.steps[from:to], func(b *pb.Block, s chain.Step) bool {
		return slices.Equal(must.Get(b.MarshalVT()), must.Get(s.Block.MarshalVT()))
	}) {
		w.t.Fatalf("wrong blocks from %d to %d", from, to)
	}
	w.have = a.Head
}
