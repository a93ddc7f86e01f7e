package datagram_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// No real socket is used.
var here, there, elsewhere = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:2"), netip.MustParseAddrPort("192.0.2.1:3")

type packet struct {
	data    []byte
	address netip.AddrPort
}

// tray is a socket that seems closed whenever it is empty, so its reader returns.
type tray struct {
	mu      sync.Mutex
	in, out []packet
	// unread is how long each datagram has waited in the kernel.
	unread time.Duration
	// called is the server's address in what comes, and answered in the last that it sent.
	called, answered netip.Addr
	// heard is when the end that it last sent to had spoken, by the sender's word.
	heard int64
}

func (t *tray) Serve(take func([]byte, transport.Ends)) error {
	for ; len(t.in) > 0; t.in = t.in[1:] {
		take(t.in[0].data, transport.Ends{Remote: t.in[0].address, Local: t.called, Arrived: time.Now().Add(-t.unread).UnixNano()})
	}
	return nil
}

func (t *tray) Send(b []byte, ends transport.Ends) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.out, t.answered, t.heard = append(t.out, packet{bytes.Clone(b), ends.Remote}), ends.Local, ends.Arrived
}

func (t *tray) Close() error { return nil }

func (t *tray) take() (out []packet) {
	out, t.out = t.out, nil
	return out
}

// pair is a client and a server, with what each has been given.
type pair struct {
	key       datagram.CookieKey
	sw        keys.Private[keys.Switch]
	host      datagram.Host
	server    *datagram.Server
	socket    *datagram.Socket
	link      *datagram.Link
	path      *datagram.Path
	near, far tray
	up, down  [][]byte
	refusals  int
	roundTrip time.Duration
}

func (p *pair) Welcomed(l *datagram.Link, roundTrip time.Duration) {
	p.link, p.roundTrip = l, roundTrip
}

func (p *pair) Message(m []byte) { p.down = append(p.down, bytes.Clone(m)) }

func (p *pair) Refused() { p.refusals++ }

func newPair(t testing.TB) *pair {
	p := &pair{key: datagram.NewCookieKey(), sw: keys.Generate[keys.Switch]()}
	listed := map[transport.Key]*keys.Verifier[keys.Switch]{p.sw.Public().Array(): keys.NewVerifier(p.sw.Public())}
	p.host = datagram.Host{Key: controller, Listed: func(k transport.Key) *keys.Verifier[keys.Switch] { return listed[k] }}
	p.server, p.socket, p.far.called = datagram.NewServer(p.host, p.key), datagram.NewSocket(&p.near), there.Addr()
	p.fetchKeys(t, here)
	return p
}

var (
	controller = keys.Generate[keys.Controller]()
	verifier   = keys.NewVerifier(controller.Public())
)

func (p *pair) hello(key keys.Private[keys.Switch], server *keys.Verifier[keys.Controller]) []packet {
	p.link = nil
	p.socket.Link(p.host.Cluster, key, server, p).Greet(there)
	return p.near.take()
}

// fetchKeys gives the client a new link.
func (p *pair) fetchKeys(t testing.TB, from netip.AddrPort) {
	if p.toClient(p.toServer(p.hello(p.sw, verifier), from)); p.link == nil {
		t.Fatal("one round trip brings no keys")
	}
}

// toServer returns what the server sends at once.
func (p *pair) toServer(packets []packet, from netip.AddrPort) []packet {
	for _, sent := range packets {
		p.far.in = append(p.far.in, packet{sent.data, from})
	}
	_ = p.server.Serve(&p.far, func(path *datagram.Path, m []byte) { p.path, p.up = path, append(p.up, m) })
	return p.far.take()
}

func (p *pair) toClient(packets []packet) []packet {
	p.near.in = packets
	_ = p.socket.Run()
	return p.near.take()
}

func (p *pair) sent(message []byte) []packet {
	p.link.Send(message)
	return p.near.take()
}

var report = bytes.Repeat([]byte("report"), 25)

func TestMessagesOfEverySizeOutlastCopiesAndReordering(t *testing.T) {
	p, random := newPair(t), rand.New(rand.NewPCG(1, 1))
	jumble := func(packets []packet) []packet {
		random.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
		return packets
	}
	for size := datagram.MaxMessage; size > 0; size -= 97 {
		message := make([]byte, size)
		for i := range message {
			message[i] = byte(random.Uint32())
		}
		p.up, p.down = nil, nil
		p.toServer(jumble(slices.Repeat(slices.Concat(p.sent(message), p.sent(message)), 2)), here)
		p.path.Send(message)
		p.path.Send(message)
		p.toClient(jumble(p.far.take()))
		if both := [][]byte{message, message}; !slices.EqualFunc(p.up, both, bytes.Equal) || !slices.EqualFunc(p.down, both, bytes.Equal) {
			t.Fatalf("of two messages of %d bytes, %d and %d came", size, len(p.up), len(p.down))
		}
	}
	if p.toServer(p.sent(make([]byte, datagram.MaxRequest)), here); len(p.up[len(p.up)-1]) != datagram.MaxRequest {
		t.Error("the largest request is lost")
	}
	if large := make([]byte, datagram.MaxRequest+1); p.link.Send(large) || p.path.Send(large[:datagram.MaxMessage+1]) || p.path.Holder() != p.sw.Public().Array() {
		t.Error("too large a message is sent, or the path is another's")
	}
	if p.path.Send(make([]byte, 1392)); len(p.far.out) != 1 {
		t.Errorf("the largest receipt takes %d datagrams", len(p.far.out))
	}
}

func TestARestartedServerHearsAndPushesAtOnce(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	saved := p.path.Append(nil)
	p.server = datagram.NewServer(p.host, datagram.NewCookieKey(), p.key)
	if answers := p.toServer(p.sent(report), here); len(p.up) != 2 || len(answers) > 0 {
		t.Errorf("%d messages came, and the server sent %d datagrams", len(p.up), len(answers))
	}
	p.far = tray{}
	must.Get(datagram.NewServer(p.host, p.key).Restore(&p.far, saved)).Send(report)
	if pushed := p.far.take(); pushed[0].address != here || p.far.answered != there.Addr() || len(p.toClient(pushed)) > 0 || len(p.down) != 1 {
		t.Error("the push is lost")
	}
}

func TestAReplayIsNeitherRedirectedNorAmplified(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		for size := range 20 {
			p := newPair(t)
			sent := p.sent(report[:1+size])
			if p.toServer(sent, here); restarted {
				p.server = datagram.NewServer(p.host, p.key)
			}
			answers := p.toServer(sent, elsewhere)
			if len(p.up) != 1 || len(answers) > 1 || len(answers) == 1 && len(answers[0].data) >= len(sent[0].data) {
				t.Fatalf("%d messages came, and the replay of %d bytes drew %v", len(p.up), len(sent[0].data), answers)
			}
		}
	}
	p := newPair(t)
	first := p.sent(report)
	p.toServer(first, here)
	for range 100 {
		p.toServer(slices.Concat(p.sent(report), first), here)
	}
	if len(p.up) != 101 {
		t.Errorf("101 messages came as %d", len(p.up))
	}
}

func TestANewAddressCostsOneRoundTripAndAnOldCookieCannotBeForcedBack(t *testing.T) {
	p := newPair(t)
	stray := p.toServer(p.sent(report), there)
	p.toServer(p.toClient(p.toServer(p.sent(report), elsewhere)), elsewhere)
	p.toClient(stray)
	p.server = datagram.NewServer(p.host, p.key)
	if p.toServer(p.sent(report), elsewhere); len(p.up) != 2 {
		t.Errorf("%d of two messages came", len(p.up))
	}
}

func TestAServerWhoseKeyIsGoneSaysSoInFewerBytes(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	p.server.SetKeys(datagram.NewCookieKey())
	sent := p.sent(report[:1])
	answers := p.toServer(sent, here)
	if p.toClient(answers); len(p.up) != 1 || p.refusals != 1 || len(answers[0].data) >= len(sent[0].data) {
		t.Fatalf("%d messages and %d refusals came", len(p.up), p.refusals)
	}
	p.sent(report)
	if p.toClient(answers); p.refusals != 1 {
		t.Error("an old refusal counts again")
	}
	if _, err := p.server.Restore(&p.far, p.path.Append(nil)); err == nil {
		t.Error("a path outlasts its key")
	}
}

func TestNoChangedOrReflectedDatagramIsTaken(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	p.path.Send(report)
	up, down := p.sent(report), p.far.take()
	p.toServer(down, here)
	p.toClient([]packet{up[0], {data: up[0].data[4:]}})
	for _, sent := range slices.Concat(up, down) {
		for i := range sent.data {
			changed := []packet{{data: bytes.Clone(sent.data)}, {data: sent.data[:i]}}
			changed[0].data[i]++
			p.toServer(changed, here)
			p.toClient(changed)
		}
	}
	if len(p.up) != 1 || len(p.down)+p.refusals > 0 {
		t.Errorf("the server took %d messages, and the client %d and %d refusals", len(p.up), len(p.down), p.refusals)
	}
}

func FuzzDatagram(f *testing.F) {
	other := newPair(f)
	f.Add(other.sent(report)[0].data)
	p := newPair(f)
	f.Add(append(p.sent(report)[0].data[:134], report...))
	f.Add(append(p.sent(report)[0].data[4:12], report...))
	hello := p.hello(p.sw, keys.NewVerifier(keys.Generate[keys.Controller]().Public()))[0].data
	f.Add(hello)
	f.Add(slices.Concat(hello[4:], report[:3])) // That has the form of its welcome.
	f.Fuzz(func(t *testing.T, data []byte) {
		answers := p.toServer([]packet{{data: data}}, here)
		p.toClient([]packet{{data: data}})
		_, err := p.server.Restore(&p.far, data)
		if len(p.up)+len(p.down) > 0 || len(answers) > 0 && len(answers[0].data) >= len(data) || err == nil {
			t.Fatal("a false datagram or path is taken, or draws more bytes than it has")
		}
	})
}

func TestAPathAsksEachPlanWhoItsHolderIs(t *testing.T) {
	p, asked := newPair(t), 0
	p.toServer(p.sent(report), here)
	for _, step := range []struct {
		plan   byte
		sw     ident.Switch
		listed bool
		asked  int
	}{{1, 7, true, 1}, {1, 7, true, 1}, {2, 0, false, 2}, {2, 0, false, 3}, {3, 9, true, 4}} {
		sw, listed := p.path.Switch(ident.Hash{step.plan}, func(k [keys.PublicSize]byte) (ident.Switch, bool) {
			asked++
			return step.sw, step.listed && k == p.sw.Public().Array()
		})
		if sw != step.sw || listed != step.listed || asked != step.asked {
			t.Errorf("%+v gives switch %d, %v, after %d questions", step, sw, listed, asked)
		}
	}
}

func TestAPathTellsTheSocketWhenItsClientLastSpoke(t *testing.T) {
	p := newPair(t)
	for _, ago := range []time.Duration{24 * time.Hour, 0} {
		p.far.unread = ago
		p.toServer(p.sent([]byte("a report")), here)
		p.path.Send([]byte("a receipt"))
		if got := time.Since(time.Unix(0, p.far.heard)).Round(24 * time.Hour); got != ago {
			t.Errorf("it spoke %v ago, and the socket is told %v", ago, got)
		}
	}
}
