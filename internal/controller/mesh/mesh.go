// Package mesh connects a controller to its peers.
//
// Two controllers share one connection for each channel, and each dials one of the two. Both send on
// both, so that TCP's acknowledgements travel with the data. Where UDP passes, the Normal channel's messages go by
// datagrams instead, in the same order, and its connection is the fallback; see package express. Sending never blocks, and may lose
// messages. Each peer's input is bounded in size and rate and has its own queue, so a peer that
// floods slows only itself, and loses its backlog. One that is cut off is not read at all.
package mesh

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Channel is one of the connections to a peer.
type Channel int

// The channels. Nothing on Bulk delays anything on Normal.
const (
	Normal Channel = iota
	Bulk
	channels
)

// protocols names the channels in the TLS handshake.
var protocols = [channels]string{"cairn-peer", "cairn-bulk"}

// Config is what a mesh needs.
type Config struct {
	Self     ident.Member
	Identity *transport.Identity
	Dial     transport.DialFunc
	// Offence is told of bad input, from any goroutine. Who is a member's name or an address.
	Offence func(who string, err error)
	// Arrived is told that Drain has something to give. It is called by the peer's reader, which waits for it.
	Arrived func()
	Log     *slog.Logger
	// Lineage returns the rosters that the controller knows. Introduced is given each later change that
	// another controller has proved to be in effect, in order. Both are called from any goroutine.
	Lineage    func() *cert.Lineage
	Introduced func(*pb.EpochChange)
	// Newest, if set, returns the newest commit certificate, or nil. Without one nobody takes a recovery from this controller.
	Newest func() *pb.Certificate
	// FirstLost, if set, returns that part of a pb.Testimony, or nil. Testified, if set, is given what others show, unverified, or nil.
	FirstLost func() *pb.Certificate
	Testified func(*pb.Testimony)
}

// Mesh is one controller's connections to the others.
type Mesh struct {
	config Config
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup
	peers  atomic.Pointer[[]*peer]
	// datagrams is nil while there is no socket.
	datagrams atomic.Pointer[datagrams]
	// turns has a *rate.Limiter for each key that has testified.
	turns sync.Map
}

type peer struct {
	id            ident.Member
	name, address string
	key           transport.Key
	// ctx ends when the peer leaves the roster.
	ctx   context.Context
	drop  context.CancelFunc
	out   [channels]*outbox
	in    [channels]*inbox
	lines [channels]line
	// cutOff is set while the peer is not read.
	cutOff atomic.Bool
	// otherProtocol is the peer's protocol while that is not this program's, and else 0.
	otherProtocol atomic.Int64

	// reached is the address at which it last took a call. Its datagrams go there.
	reached atomic.Pointer[netip.AddrPort]

	// sent counts only the datagrams' bytes.
	sent, received, dropped atomic.Uint64
}

// New starts dialling the members of a roster.
func New(config Config, roster *cert.Roster) *Mesh {
	config.Identity = config.Identity.AmongPeers()
	for _, f := range []*func() *pb.Certificate{&config.Newest, &config.FirstLost} {
		if *f == nil {
			*f = func() *pb.Certificate { return nil }
		}
	}
	if config.Testified == nil {
		config.Testified = func(*pb.Testimony) {}
	}
	m := &Mesh{config: config}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.peers.Store(new([]*peer))
	m.SetRoster(roster)
	return m
}

// Close ends every connection, and waits for them.
func (m *Mesh) Close() {
	m.stop()
	m.tasks.Wait()
}

// SetRoster changes who the peers are. Connections to members that are unchanged stay up. One
// goroutine at a time may call it.
func (m *Mesh) SetRoster(roster *cert.Roster) {
	old := *m.peers.Load()
	var next []*peer
	for _, member := range roster.Members {
		if member.ID == m.config.Self {
			continue
		}
		p := m.withID(member.ID)
		if p == nil || p.key != member.Key.Public().Array() || p.address != member.PeerAddress {
			p = m.addPeer(member)
		}
		next = append(next, p)
	}
	m.peers.Store(&next)
	for _, p := range old {
		if !slices.Contains(next, p) {
			p.drop()
		}
	}
}

func (m *Mesh) addPeer(member cert.Member) *peer {
	p := &peer{id: member.ID, name: member.Name, address: member.PeerAddress, key: member.Key.Public().Array()}
	p.ctx, p.drop = context.WithCancel(m.ctx)
	for channel := range channels {
		p.out[channel], p.in[channel] = newOutbox(), newInbox()
		if m.calls(p, channel) {
			m.tasks.Go(func() { m.maintain(p, channel) })
		}
	}
	return p
}

func (m *Mesh) find(match func(*peer) bool) *peer {
	peers := *m.peers.Load()
	if i := slices.IndexFunc(peers, match); i >= 0 {
		return peers[i]
	}
	return nil
}

func (m *Mesh) withID(id ident.Member) *peer {
	return m.find(func(p *peer) bool { return p.id == id })
}

func (m *Mesh) withKey(key transport.Key) *peer {
	return m.find(func(p *peer) bool { return p.key == key })
}

// Send queues a message for some peers, encoding it once. Call Flush after the last one.
func (m *Mesh) Send(now time.Time, to []ident.Member, channel Channel, message *pb.PeerMessage) {
	frame := transport.AppendMessage(nil, message)
	for _, id := range to {
		p := m.withID(id)
		if p == nil {
			continue
		}
		if c := p.lines[channel].now(); c != nil && c.link != nil {
			c.link.Send(now, frame)
		} else {
			p.dropped.Add(p.out[channel].push(queued{at: now, frame: frame}))
		}
	}
}

// Flush starts writing what Send has queued, with one write for each connection. It never waits.
// It returns when the datagrams next need Drain and Flush, or the zero time.
func (m *Mesh) Flush() (due time.Time) {
	if d := m.datagrams.Load(); d != nil {
		due = m.sendDatagrams(d)
	}
	for _, p := range *m.peers.Load() {
		for _, out := range p.out {
			out.flush()
		}
	}
	return due
}

// Waiting reports whether the connections have brought something for Drain.
func (m *Mesh) Waiting() bool {
	return m.find(func(p *peer) bool { return len(p.in[Normal].queue)+len(p.in[Bulk].queue) > 0 }) != nil
}

// Drain passes on a bounded share of each peer's waiting messages, and returns how many it passed.
// A nil message says that the peer has closed its connection. One goroutine at a time may call it.
func (m *Mesh) Drain(receive func(from ident.Member, message *pb.PeerMessage)) int {
	total, now, d := 0, time.Now(), m.datagrams.Load()
	from := func(p *peer) func(*pb.PeerMessage) {
		return func(message *pb.PeerMessage) { total++; receive(p.id, message) }
	}
	drain := func(channel Channel) {
		for _, p := range *m.peers.Load() {
			p.in[channel].drain(now, from(p))
		}
	}
	drain(Normal)
	if d != nil {
		again := m.readDatagrams(d, now)
		for p, c := range m.conversations {
			if m.drainDatagrams(now, p, c, from(p)) {
				again = now
			}
		}
		d.mu.Lock()
		d.again = again
		d.mu.Unlock()
	}
	drain(Bulk)
	return total
}

// WithoutBulk appends the peers to which the Bulk channel does not work.
func (m *Mesh) WithoutBulk(list []ident.Member) []ident.Member {
	for _, p := range *m.peers.Load() {
		if !p.lines[Bulk].connected() {
			list = append(list, p.id)
		}
	}
	return list
}

// Link describes the connections to one peer.
type Link struct {
	Name      string
	Key       transport.Key
	Connected bool
	// Datagrams is set while the Normal channel's messages go to the peer by UDP.
	Datagrams bool
	// Banned is set while the peer is cut off.
	Banned bool
	// OtherProtocol is the peer's protocol while that is not this program's, and else 0.
	OtherProtocol int64
	// Sent and Received count bytes; Dropped counts messages that were never written.
	Sent, Received, Dropped uint64
}

// Links describes the connections to every peer.
func (m *Mesh) Links() []Link {
	var links []Link
	for _, p := range *m.peers.Load() {
		c := p.lines[Normal].now()
		links = append(links, Link{
			Name: p.name, Key: p.key, Connected: p.lines[Normal].connected() && p.lines[Bulk].connected(), Datagrams: c != nil && !c.link.Resting(),
			Banned: p.cutOff.Load(), OtherProtocol: p.otherProtocol.Load(),
			Sent: p.sent.Load() + p.out[Normal].sent.Load() + p.out[Bulk].sent.Load(), Received: p.received.Load(), Dropped: p.dropped.Load(),
		})
	}
	return links
}

// closeWith closes a connection when ctx ends. The function that it returns closes it sooner.
func closeWith(ctx context.Context, conn net.Conn) func() {
	release := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func() {
		release()
		_ = conn.Close()
	}
}
