package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// patience only turns a hang into a failure.
const patience = 30 * time.Second

// ageless dates messages that must not be dropped for their age, as a heartbeat would drop those of the past.
var ageless = time.Now().AddDate(1, 0, 0)

type node struct {
	*Mesh
	host     *wan.Host
	offences chan string
	ready    chan struct{}
}

// start returns a roster of four, and the meshes of the first running members.
func start(t *testing.T, running int) (*cert.Roster, []*node, []*transport.Identity) {
	return startWith(t, running, func(dial transport.DialFunc) transport.DialFunc { return dial })
}

func startWith(t *testing.T, running int, dialling func(transport.DialFunc) transport.DialFunc) (*cert.Roster, []*node, []*transport.Identity) {
	roster := new(cert.Roster)
	sites := wan.Map{SiteOf: func(string) string { return "" }}
	var nodes []*node
	var identities []*transport.Identity
	var starts []func()
	for i := range 4 {
		id, key, name := ident.Member(i+1), keys.Generate[keys.Controller](), fmt.Sprint("c", i+1)
		n := &node{host: sites.Host(name, "127.0.0.1:0"), offences: make(chan string, 1000), ready: make(chan struct{}, 1)}
		l, err := n.host.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		roster.Members = append(roster.Members, cert.Member{ID: id, Name: name, Key: keys.NewVerifier(key.Public()), PeerAddress: l.Addr().String()})
		nodes, identities = append(nodes, n), append(identities, transport.NewIdentity(key))
		starts = append(starts, func() {
			offence := func(who string, err error) { n.offences <- who + ": " + err.Error() }
			n.Mesh = New(Config{
				Self: id, Identity: identities[i], Dial: dialling(n.host.Dial), Offence: offence, Arrived: func() { wake.Signal(n.ready) },
				Log: slog.New(slog.DiscardHandler), Lineage: func() *cert.Lineage { return cert.NewLineage(roster) },
			}, roster)
			n.Serve(l)
			t.Cleanup(n.Close)
		})
	}
	for _, start := range starts[:running] {
		start()
	}
	return roster, nodes, identities
}

// steady returns connected meshes that replace no connection while it is open. A stall of the machine looks like a
// silent peer, and messages are rightly lost with the connection that is replaced for it.
func steady(t *testing.T, running int) []*node {
	_, nodes, _ := startWith(t, running, oneAtATime)
	for _, n := range nodes[:running] {
		for _, p := range (*n.peers.Load())[:running-1] {
			until(t, func() bool { return p.lines[Normal].now() != nil && p.lines[Bulk].now() != nil })
		}
	}
	return nodes
}

// oneAtATime makes a dial wait until the last connection to its address is closed.
func oneAtATime(dial transport.DialFunc) transport.DialFunc {
	var turns sync.Map
	return func(ctx context.Context, address string) (net.Conn, error) {
		stored, _ := turns.LoadOrStore(address, make(chan struct{}, 1))
		turn := stored.(chan struct{})
		if !offer(ctx, turn, struct{}{}) {
			return nil, ctx.Err()
		}
		conn, err := dial(ctx, address)
		if err != nil {
			<-turn
			return nil, err
		}
		return inTurn{conn, transport.TryWriterOf(conn), sync.OnceFunc(func() { <-turn })}, nil
	}
}

type inTurn struct {
	net.Conn
	transport.TryWriter
	end func()
}

func (c inTurn) Close() error {
	defer c.end()
	return c.Conn.Close()
}

func ping(nonce uint64) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Ping{Ping: &pb.Ping{Nonce: nonce}}}
}

func (n *node) send(to ident.Member, channel Channel, message *pb.PeerMessage) {
	n.Send(ageless, []ident.Member{to}, channel, message)
	n.Flush()
}

// await drains until done returns true.
func (n *node) await(t *testing.T, done func(ident.Member, *pb.PeerMessage) bool) {
	t.Helper()
	for finished := false; !finished; {
		select {
		case <-n.ready:
			n.Drain(func(from ident.Member, m *pb.PeerMessage) { finished = m != nil && done(from, m) || finished })
			if n.Waiting() {
				wake.Signal(n.ready)
			}
		case <-time.After(patience):
			t.Fatal("the message did not come")
		}
	}
}

func (n *node) awaitOffence(t *testing.T, want string) {
	t.Helper()
	select {
	case got := <-n.offences:
		if !strings.Contains(got, want) {
			t.Fatalf("the offence is %q; want %q", got, want)
		}
	case <-time.After(patience):
		t.Fatalf("no offence %q", want)
	}
}

func until(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the condition never held")
		}
	}
}

// deliver sends pings until one arrives. The mesh may lose any one of them while a connection is replaced.
func deliver(t *testing.T, nodes []*node, from, to ident.Member) {
	t.Helper()
	heard := false
	until(t, func() bool {
		nodes[from-1].send(to, Normal, ping(1))
		nodes[to-1].Drain(func(id ident.Member, m *pb.PeerMessage) { heard = heard || id == from && m.GetPing() != nil })
		return heard
	})
}

func TestMessagesArriveInOrderUnderTheirSendersName(t *testing.T) {
	nodes := steady(t, 2)
	for i := range uint64(1000) {
		nodes[0].Send(ageless, []ident.Member{1, 2, 3, 9}, Normal, ping(i))
	}
	nodes[0].Flush()
	next := uint64(0)
	nodes[1].await(t, func(from ident.Member, m *pb.PeerMessage) bool {
		if from != 1 || m.GetPing().GetNonce() != next {
			t.Fatalf("got %v from %d; want ping %d from 1", m, from, next)
		}
		next++
		return next == 1000
	})
	large := &pb.Block{Entries: [][]byte{bytes.Repeat([]byte{7}, 4<<20)}}
	nodes[1].send(1, Bulk, &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: large}})
	nodes[0].await(t, func(_ ident.Member, m *pb.PeerMessage) bool {
		return bytes.Equal(m.GetBlock().Entries[0], large.Entries[0])
	})
}

func TestAPeersEndFollowsItsLastMessage(t *testing.T) {
	for i := range 2 { // The one that ends is the caller, and then the callee.
		nodes := steady(t, 2)
		ending, other := nodes[i], nodes[1-i]
		ending.send(ident.Member(2-i), Normal, ping(1))
		until(t, other.Waiting)
		ending.Close()
		var got []*pb.PeerMessage
		until(t, func() bool {
			other.Drain(func(_ ident.Member, m *pb.PeerMessage) { got = append(got, m) })
			return len(got) >= 2
		})
		if len(got) != 2 || got[0].GetPing() == nil || got[1] != nil {
			t.Errorf("got %v", got)
		}
	}
}

func TestTwoPeersShareOneConnectionForEachChannel(t *testing.T) {
	nodes := steady(t, 2)
	for i, n := range nodes[:2] {
		for channel := range channels {
			n.send(ident.Member(2-i), channel, ping(7))
			nodes[1-i].await(t, func(_ ident.Member, m *pb.PeerMessage) bool { return m.GetPing().GetNonce() == 7 })
		}
	}
	for channel := range channels {
		var ends [2]net.Conn
		for i := range ends {
			out := nodes[i].withID(ident.Member(2 - i)).out[channel]
			out.writing.Lock()
			ends[i] = out.conn
			out.writing.Unlock()
		}
		if ends[0].LocalAddr().String() != ends[1].RemoteAddr().String() {
			t.Errorf("on channel %d one sends from %v, and the other to %v", channel, ends[0].LocalAddr(), ends[1].RemoteAddr())
		}
	}
}

func TestAFloodFillsOnlyItsOwnQueue(t *testing.T) {
	nodes := steady(t, 3)
	for range 20 * queuedMessages {
		nodes[1].send(1, Normal, ping(0))
	}
	until(t, func() bool { return len(nodes[0].withID(2).in[Normal].queue) == queuedMessages })
	nodes[2].send(1, Normal, ping(1))
	until(t, func() bool { return len(nodes[0].withID(3).in[Normal].queue) == 1 })
	got := map[ident.Member]int{}
	nodes[0].Drain(func(from ident.Member, _ *pb.PeerMessage) { got[from]++ })
	if got[2] != turnMessages || got[3] != 1 {
		t.Fatalf("one turn gave %v", got)
	}
}

func TestADeadPeersQueueIsBounded(t *testing.T) {
	out, now := newOutbox(), time.Now()
	frame := make([]byte, 1<<20)
	for range 100 {
		out.push(queued{at: now, frame: frame})
	}
	if out.size > maxQueued {
		t.Errorf("%d bytes are queued", out.size)
	}
	out.push(queued{at: now.Add(2 * maxWait), frame: []byte("new")})
	if got := out.next(make([]byte, 0, maxWrite)); string(got) != "new" {
		t.Errorf("an old frame of %d bytes was kept", len(got))
	}
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	_, nodes, _ := start(t, 2)
	connected := func() bool { return nodes[0].Links()[0].Connected }
	until(t, connected)
	nodes[1].host.Isolate(nil)
	until(t, func() bool { return !connected() })
	nodes[1].host.Heal()
	until(t, connected)
	deliver(t, nodes, 1, 2)
	deliver(t, nodes, 2, 1)
}

func call(t *testing.T, id *transport.Identity, to cert.Member) (*tls.Conn, error) {
	raw, err := wan.Map{SiteOf: func(string) string { return "" }}.Host("", "").Dial(t.Context(), to.PeerAddress)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = raw.Close() })
	config := id.AmongPeers().Client(to.Key.Public().Array())
	config.NextProtos = protocols[Bulk:] // The tests call as a later member.
	conn := tls.Client(raw, config)
	first := make([]byte, 1)
	if _, err = conn.Read(first); err != nil {
		return conn, err
	}
	if _, err = conn.Write(greeting); first[0] == whoAreYou {
		_ = conn.Close()
		return conn, errUnknown
	}
	return conn, err
}

func TestASlowPeerIsNotSwampedWithHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster, key := new(cert.Roster), keys.Generate[keys.Controller]()
		for id := range ident.Member(2) {
			roster.Members = append(roster.Members, cert.Member{ID: id + 1, Key: keys.NewVerifier(key.Public())})
		}
		var dials atomic.Int64
		unread := func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			conn, _ := net.Pipe()
			return conn, nil
		}
		m := New(Config{Self: 1, Identity: transport.NewIdentity(key), Dial: unread, Log: slog.New(slog.DiscardHandler)}, roster)
		time.Sleep(time.Minute)
		m.Close()
		if n := dials.Load(); n < 60 || n > 180 {
			t.Errorf("%d handshakes in a minute", n)
		}
	})
}

func TestOnlyTheNewestRosterIsAdmitted(t *testing.T) {
	roster, nodes, identities := start(t, 1)
	if _, err := call(t, transport.NewIdentity(keys.Generate[keys.Reader]()), roster.Members[0]); err == nil {
		t.Fatal("a reader was admitted")
	}
	nodes[0].awaitOffence(t, "stranger at 127.0.0.1")
	conn, err := call(t, identities[3], roster.Members[0])
	if err != nil {
		t.Fatal(err)
	}
	nodes[0].SetRoster(&cert.Roster{Members: roster.Members[:3]})
	until(t, func() bool {
		_, err := conn.Read(make([]byte, 100))
		return err != nil
	})
	if _, err := call(t, identities[3], roster.Members[0]); err == nil {
		t.Fatal("an evicted controller was admitted")
	}
}

// swollen is small on the wire, and would be over 100 MB in memory.
func swollen() []byte {
	votes := bytes.Repeat([]byte{7<<3 | 2, 0}, 1<<20)
	reply := new(pb.ProbeReply)
	reply.ProtoReflect().SetUnknown(votes)
	b, _ := (&pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: reply}}).MarshalVT()
	return b
}

func TestBadFramesAreRecordedAgainstTheirSender(t *testing.T) {
	roster, nodes, identities := start(t, 1)
	for want, stream := range map[string][]byte{
		"c2: oversized frame":                          {0xff, 0xff, 0xff, 0xff},
		"c2: malformed message: ":                      transport.AppendFrame(nil, []byte{0x0a, 0x7f}),
		"c2: malformed message: it has too many parts": transport.AppendFrame(nil, swollen()),
	} {
		conn, err := call(t, identities[1], roster.Members[0])
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write(stream)
		nodes[0].awaitOffence(t, want)
	}
}

func TestABannedPeerIsNotReadAndLosesItsBacklog(t *testing.T) {
	_, nodes, _ := start(t, 3)
	// Any one ping may be lost with a connection that is replaced.
	hear := func(from ident.Member, nonce uint64) {
		heard := false
		until(t, func() bool {
			nodes[from-1].send(1, Normal, ping(nonce))
			nodes[0].Drain(func(id ident.Member, m *pb.PeerMessage) {
				if m.GetPing().GetNonce() == 3 {
					t.Error("a message from the time of the ban was read")
				}
				heard = heard || id == from && m.GetPing().GetNonce() == nonce
			})
			return heard
		})
	}
	hear(2, 1)
	nodes[0].CutOff([]ident.Member{2})
	nodes[1].send(1, Normal, ping(2)) // The reader may already be waiting for this one.
	nodes[1].send(1, Normal, ping(3))
	until(t, func() bool { return nodes[1].withID(1).out[Normal].queued() == 0 })
	hear(3, 4)
	time.Sleep(heartbeatEvery)
	nodes[0].CutOff(nil)
	hear(2, 5)
}

func TestOnlyALastingExcessIsABacklog(t *testing.T) {
	in, now := newInbox(), time.Now()
	var l lag
	send := func(perSecond int, span time.Duration) (behind bool) {
		for range span / time.Millisecond {
			now = now.Add(time.Millisecond)
			behind = l.tooLong(now, in) || behind
			in.limiter.AllowN(now, min(perSecond/1000, int(in.limiter.TokensAt(now))))
		}
		return behind
	}
	if send(refillRate*9/10, time.Minute) || send(100*refillRate, maxLag*9/10) || send(0, time.Second) {
		t.Error("a busy peer, or a burst, counts as a backlog")
	}
	if !send(2*refillRate, time.Second) {
		t.Error("a backlog is not seen")
	}
	if l = (lag{}); send(2*refillRate, maxLag*9/10) {
		t.Error("a new connection has no time of its own")
	}
}

func batchOf(size int) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: &pb.Block{Entries: [][]byte{make([]byte, size)}}}}
}

func TestABacklogIsDroppedWithItsConnectionAndIsNoOffence(t *testing.T) {
	_, nodes, _ := start(t, 2)
	p := nodes[0].withID(2)
	current := p.lines[Normal].now
	until(t, func() bool { return current() != nil })
	// With few tokens, the peer outruns them even on a slow machine.
	first, limiter := current(), p.in[Normal].limiter
	limiter.SetLimit(refillRate / 100)
	limiter.ReserveN(time.Now(), burst)
	until(t, func() bool {
		nodes[1].send(1, Normal, batchOf(64<<10))
		nodes[0].Drain(func(ident.Member, *pb.PeerMessage) {})
		return current() != first
	})
	limiter.SetLimit(refillRate)
	deliver(t, nodes, 2, 1)
	if nodes[0].Close(); len(nodes[0].offences) > 0 {
		t.Error(<-nodes[0].offences)
	}
}

func TestAnHonestHolderCanPassOnTwoLyingLanes(t *testing.T) {
	const lanes, batchesASecond, ownASecond = 2, 4096, 2000
	in, frame := newInbox(), transport.AppendMessage(nil, batchOf(4096))
	in.limiter.SetLimit(0)
	must.Pass(t, in.put(t.Context(), frame[transport.FrameHeaderSize:], Normal, place{}))
	if each := burst - in.limiter.Tokens(); each*(lanes*batchesASecond+ownASecond) > refillRate*3/4 {
		t.Errorf("each batch takes %.0f tokens", each)
	}
}

func FuzzDecodingCostsNoMoreThanItsWeight(f *testing.F) {
	block, _ := (&pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: &pb.Block{Entries: make([][]byte, 5000)}}}).MarshalVT()
	f.Add(block)
	f.Add(swollen()[:100])
	f.Fuzz(func(t *testing.T, frame []byte) {
		weight, err := weigh(frame)
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = decode(frame, Bulk)
		runtime.ReadMemStats(&after)
		// Growing slices leave garbage behind, and the fuzzing engine allocates too.
		if used := int(after.TotalAlloc - before.TotalAlloc); used > 5*weight+1<<20 {
			t.Fatalf("a weight of %d allocated %d bytes", weight, used)
		}
	})
}

func TestSendingNeverWaitsForAPeerThatHasStoppedReading(t *testing.T) {
	nodes := steady(t, 2)
	// Each is small enough for Flush to write, and together they overfill the peer's queue and the sockets. They go
	// as bulk, since the other connection is dropped if it falls behind.
	const count = 1800
	for i := range count {
		block := &pb.Block{Header: fmt.Append(nil, i), Entries: [][]byte{make([]byte, maxDirect/2)}}
		nodes[0].Send(ageless, []ident.Member{2}, Bulk, &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: block}})
		nodes[0].Flush()
	}
	next := 0
	nodes[1].await(t, func(_ ident.Member, m *pb.PeerMessage) bool {
		if got := string(m.GetBlock().Header); got != fmt.Sprint(next) {
			t.Fatalf("got block %s; want %d", got, next)
		}
		next++
		return next == count
	})
}

func TestAPeerWithAnotherProtocolIsNamed(t *testing.T) {
	roster, listener := new(cert.Roster), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	own, other := keys.Generate[keys.Controller](), keys.Generate[keys.Controller]()
	for i, key := range []keys.Private[keys.Controller]{own, other} {
		roster.Members = append(roster.Members, cert.Member{ID: ident.Member(i + 1), Key: keys.NewVerifier(key.Public()), PeerAddress: listener.Addr().String()})
	}
	config := transport.NewIdentity(other).Server(func(transport.Key) error { return nil })
	config.NextProtos = protocols[:]
	go transport.Accept(t.Context(), listener, func(raw net.Conn) {
		defer raw.Close()
		_ = tls.Server(raw, config).HandshakeContext(t.Context())
	})
	m := New(Config{Self: 1, Identity: transport.NewIdentity(own), Dial: transport.TCP{}.Dial, Log: slog.New(slog.DiscardHandler)}, roster)
	defer m.Close()
	until(t, func() bool { return m.Links()[0].OtherProtocol == transport.Protocol })
}

func TestARemovedControllerCallsSeldom(t *testing.T) {
	roster, nodes, identities := start(t, 1)
	without := &cert.Roster{Members: roster.Members[:3]}
	nodes[0].SetRoster(without)
	began := time.Now()
	removed := New(Config{
		Self: 4, Identity: identities[3], Dial: nodes[3].host.Dial, Arrived: func() {},
		Log: slog.New(slog.DiscardHandler), Lineage: func() *cert.Lineage { return cert.NewLineage(without) },
	}, without)
	defer removed.Close()
	for range 6 { // A slow machine may have a few attempts under way at once.
		nodes[0].awaitOffence(t, errStranger.Error())
	}
	if took := time.Since(began); took < answeredPause {
		t.Errorf("it called six times in %v", took)
	}
}
