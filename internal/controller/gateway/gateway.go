// Package gateway joins package delivery, which decides, to the switches: by sealed datagrams (datagrams.go), and by TLS
// streams (streams.go), whose handshakes wait their turn (handshakes.go). It saves its cookie keys and the ways back to the switches (saved.go).
//
// Whoever reads a message answers it. One goroutine sees to all that is sent later, such as receipts, and another to
// the records of switches that ask for many.
package gateway

import (
	"context"
	"crypto/rand"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxShards bounds the shards, which otherwise may use half of the cores.
	maxShards = 4
	// warmTogether is how many receipts' proofs fit in the processor's cache.
	warmTogether = 64
	// leastPart is how many replies are worth a goroutine: a few milliseconds of work.
	leastPart = 256
	// maxGreedy is more replies than one switch's savings pay for.
	maxGreedy = 4096
	// Once decoded, a message may take weightPerByte times its size, and leastWeight. That is what its switch is charged for.
	weightPerByte, leastWeight = 4, 16 << 10
)

// Config is what a Gateway needs.
type Config struct {
	Self ident.Member
	Key  keys.Private[keys.Controller]
	// Plan and Lineage stand until Follow gives newer ones.
	Plan    *plan.Plan
	Lineage *cert.Lineage
	Disk    vfs.FS
	DataDir string
	Log     *slog.Logger
	// Submit and Post pass something on to the replica, and never wait. Submit returns false if there is no room.
	Submit func(*evidence.Entry) bool
	Post   func(replica.Event)
	// Offence records bad input against whoever is proved to have sent it.
	Offence func(who string, err error)
	// Count is shown each output, and must not keep it.
	Count func(*delivery.Output)
	// Connections bounds the open connections.
	Connections int
	// Filter may be nil.
	Filter Filter
}

// Filter stands between a gateway and the switches.
type Filter interface {
	Hears(*pb.SwitchMessage) *pb.SwitchMessage
	Tells(*pb.HomeMessage) *pb.HomeMessage
}

// Gateway serves switches.
type Gateway struct {
	// Datagrams gets the saved keys when Serve begins.
	Datagrams *datagram.Server

	config  Config
	core    *delivery.Core
	due     chan struct{}
	greedy  chan *delivery.Reply
	streams streams
	// pings has, by pingKey, the channel on which a result is awaited.
	pings sync.Map
}

// New returns a Gateway.
func New(config Config) *Gateway {
	g := &Gateway{config: config, due: make(chan struct{}, 1), greedy: make(chan *delivery.Reply, maxGreedy), streams: streams{open: map[transport.Key][]*stream{}}}
	g.Datagrams = datagram.NewServer(datagram.Host{Cluster: config.Lineage.Cluster(), Key: config.Key, Listed: g.listed}, datagram.NewCookieKey())
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	g.core = delivery.New(delivery.Config{Self: config.Self, Key: config.Key, Shards: min(max(cores.Count()/2, 1), maxShards), Plan: config.Plan, Lineage: config.Lineage, Secret: secret})
	return g
}

// Serve works until ctx ends, and returns once all connections are closed.
func (g *Gateway) Serve(ctx context.Context, sockets Sockets) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { g.advance(ctx); return nil })
	group.Go(func() error { g.serveGreedy(ctx); return nil })
	defer sockets.Close()
	context.AfterFunc(ctx, sockets.Close)
	cookieKeys := g.loadKeys()
	group.Go(func() error { g.keepFiles(ctx, cookieKeys, sockets.Datagrams); return nil })
	group.Go(func() error { return g.Datagrams.Serve(sockets.Datagrams, g.takeDatagrams) })
	group.Go(func() error { g.serveStreams(ctx, sockets.Streams); return nil })
	return group.Wait()
}

// Follow takes the effects of each of the replica's flushes. It never waits.
func (g *Gateway) Follow(e *replica.Effects) {
	if g.core.Follow(e) {
		wake.Signal(g.due)
	}
}

// Remember takes the final headers from before the controller's start, in order.
func (g *Gateway) Remember(headers iter.Seq[cert.Header]) { g.core.Remember(headers) }

// advance takes the shards in turn, since to wake a goroutine for each would cost more than their usual work.
func (g *Gateway) advance(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-g.due:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		var crowds sync.WaitGroup
		wait := time.Second
		for shard := range g.core.Shards() {
			out := outputs.Get().(*delivery.Output)
			if wait = min(wait, time.Until(g.core.Advance(time.Now(), shard, out))); len(out.Replies)+len(out.Submit) > warmTogether {
				crowds.Go(func() { g.carryOut(out) })
			} else {
				g.carryOut(out)
			}
		}
		timer.Reset(wait)
		crowds.Wait()
	}
}

var outputs = sync.Pool{New: func() any { return new(delivery.Output) }}

// Decide sends a switch its decision of a version. It calls prove, on any goroutine, only if the switch is to be sent that.
func (g *Gateway) Decide(sw ident.Switch, version uint64, prove func() *pb.Decision) {
	out := outputs.Get().(*delivery.Output)
	g.core.Decide(time.Now(), sw, version, prove, out)
	g.carryOut(out)
}

// Census counts a controller's switches, and the datagrams that it could not open.
type Census struct {
	Streams, Contacts, Relayed int
	Rejected                   uint64
}

// Census takes one.
func (g *Gateway) Census() Census {
	c := Census{Streams: g.streams.count(), Relayed: g.core.Relayed(time.Now()), Rejected: g.Datagrams.Rejected()}
	g.core.Contacts(time.Now(), func(delivery.Contact) { c.Contacts++ })
	return c
}

var switchMessage = new(pb.SwitchMessage).ProtoReflect().Descriptor()

// receive takes a message that has been admitted, and keeps its bytes. It returns false for bad input.
func (g *Gateway) receive(sw ident.Switch, path delivery.Path, raw []byte) bool {
	m := new(pb.SwitchMessage)
	_, err := transport.Weigh(raw, switchMessage, leastWeight+weightPerByte*len(raw))
	if err == nil {
		err = m.UnmarshalVTUnsafe(raw)
	}
	if err != nil {
		g.config.Offence(g.nameOf(sw), err)
		return false
	}
	if g.config.Filter != nil {
		m = g.config.Filter.Hears(m)
	}
	g.pinged(sw, m.Pinged)
	out := outputs.Get().(*delivery.Output)
	g.core.Receive(time.Now(), sw, path, m, out)
	defer g.carryOut(out)
	return len(out.Offences) == 0
}

func (g *Gateway) nameOf(sw ident.Switch) string {
	if p := g.core.Plan(); int(sw) < p.NumSwitches() {
		return "switch " + p.Switch(sw).Name
	}
	return "switch" // A recovery has just taken its number back.
}

// carryOut empties an output, and returns it to the pool.
func (g *Gateway) carryOut(out *delivery.Output) {
	defer outputs.Put(out)
	defer out.Reset()
	for _, e := range out.Submit {
		g.config.Submit(e) // If there is no room, a standby or the switch's timer makes up for it.
	}
	g.sendAll(out.Replies)
	for _, event := range out.Events {
		g.config.Post(event)
	}
	for _, o := range out.Offences {
		g.config.Offence(g.nameOf(o.Switch), o.Err)
	}
	for _, sw := range out.Stranded {
		g.config.Log.Warn("a switch reaches the controllers only through its neighbours", "switch", sw)
	}
	g.config.Count(out)
}

// sendAll gives one shard's part of a burst's receipts that shard's part of the cores.
func (g *Gateway) sendAll(replies []delivery.Reply) {
	inOrder := func(part []delivery.Reply) {
		for few := range slices.Chunk(part, warmTogether) {
			delivery.Warm(few)
			for i := range few {
				if r := &few[i]; !r.Greedy() || !g.setAside(*r) {
					g.send(r)
				}
			}
		}
	}
	if len(replies) < 2*leastPart {
		inOrder(replies)
		return
	}
	var senders sync.WaitGroup
	for part := range slices.Chunk(replies, max(leastPart, 1+len(replies)*g.core.Shards()/cores.Count())) {
		senders.Go(func() { inOrder(part) })
	}
	senders.Wait()
}

// setAside reports whether serveGreedy has room for a reply.
func (g *Gateway) setAside(r delivery.Reply) bool {
	select {
	case g.greedy <- &r:
		return true
	default:
		return false
	}
}

func (g *Gateway) serveGreedy(ctx context.Context) {
	for {
		select {
		case r := <-g.greedy:
			g.send(r)
		case <-ctx.Done():
			return
		}
	}
}

// way leads back to the holder of a key.
type way interface {
	key() transport.Key
	// send returns false if the message is too large to go this way. It never waits for the switch.
	send(*pb.HomeMessage) bool
}

// send sends a reply, unless the key that its path leads to is no longer the switch's. What is too large for datagrams goes
// by the switch's stream. If none is open, the switch is asked to open one.
func (g *Gateway) send(r *delivery.Reply) {
	way := r.Path.Way.(way)
	if sw, ok := g.core.Plan().WithKey(way.key()); !ok || sw != r.To {
		return
	}
	m := r.Message()
	if g.config.Filter != nil {
		m = g.config.Filter.Tells(m)
	}
	if way.send(m) {
		return
	}
	if s := g.streams.newest(way.key()); s != nil {
		s.send(m)
		return
	}
	m.EpochNews, m.Records, m.Decision, m.Relayed, m.Fetch = nil, nil, nil, nil, new(pb.StreamCall)
	if m.Receipt = nil; r.Query != nil {
		m.Fetch.Queries = []*pb.RecordQuery{r.Query}
	}
	way.send(m)
}
