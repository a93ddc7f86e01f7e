package mesh

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// polled is two meshes with sockets, whose turns the test takes.
type polled struct {
	*testing.T
	roster *cert.Roster
	nodes  []*node
	// got has the nonces of the pings that the second has had from the first.
	got []uint64
}

func startPolled(t *testing.T, dialling func(transport.DialFunc) transport.DialFunc) *polled {
	roster, nodes, _ := startWith(t, 2, dialling)
	for i, n := range nodes[:2] {
		socket := must.Get(n.host.PollUDP(roster.Members[i].PeerAddress))
		t.Cleanup(func() { _ = socket.Close() })
		n.UseDatagrams(socket)
	}
	p := &polled{T: t, roster: roster, nodes: nodes[:2]}
	p.open()
	return p
}

// until takes turns until a condition holds.
func (p *polled) until(condition func() bool) {
	p.Helper()
	until(p.T, func() bool {
		for i, n := range p.nodes {
			n.Drain(func(_ ident.Member, m *pb.PeerMessage) {
				if nonce := m.GetPing().GetNonce(); i == 1 && nonce != 0 {
					p.got = append(p.got, nonce)
				}
			})
			n.Flush()
		}
		return condition()
	})
}

func (p *polled) send(m *pb.PeerMessage) {
	p.nodes[0].Send(time.Now(), []ident.Member{2}, Normal, m)
}

// open returns when the first sends by datagrams, and the second has all that went by the connection. Its pings are never late,
// so no stall of the machine ends that.
func (p *polled) open() {
	last := uint64(0)
	p.until(func() bool {
		if !p.nodes[0].Links()[0].Datagrams || last == 0 {
			last++
			p.nodes[0].send(2, Normal, ping(last))
			return false
		}
		return slices.Contains(p.got, last)
	})
	p.got = nil
}

// stalling is a connection that carries nothing from its caller while stalled is set.
type stalling struct {
	net.Conn
	stalled *atomic.Bool
}

func (s stalling) Write(b []byte) (int, error) {
	if s.stalled.Load() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

// No replacement gets through either, so nothing but a datagram can bring the vote.
func TestAVoteGetsPastOneStalledConnection(t *testing.T) {
	stalled, started := new(atomic.Bool), 0
	p := startPolled(t, func(dial transport.DialFunc) transport.DialFunc {
		if started++; started > 1 {
			return dial
		}
		return func(ctx context.Context, address string) (net.Conn, error) { // The first member dials only Normal.
			conn, err := dial(ctx, address)
			return stalling{conn, stalled}, err
		}
	})
	stalled.Store(true)
	p.nodes[0].send(2, Normal, ping(1))
	p.nodes[0].send(2, Bulk, ping(2))
	if p.until(func() bool { return len(p.got) > 0 }); p.got[0] != 1 {
		t.Error("a vote waits though the other connection works")
	}
	p.until(func() bool { // They do not stand in for a connection that stays dead.
		p.send(ping(0))
		return !p.nodes[0].Links()[0].Datagrams
	})
}

func TestMessagesKeepTheirOrderBetweenDatagramsAndTheConnection(t *testing.T) {
	p := startPolled(t, oneAtATime)
	const count = 600
	sent := uint64(0)
	p.until(func() bool {
		if sent < count {
			if sent++; sent%200 == 100 {
				p.send(batchOf(1 << 20))
			}
			p.send(batchOf(int(sent) * 7))
			p.send(ping(sent))
		}
		return len(p.got) >= count
	})
	for i, nonce := range p.got {
		if nonce != uint64(i+1) {
			t.Fatalf("ping %d came in the place of %d", nonce, i+1)
		}
	}
}

func TestBadDatagramsAreRecordedAgainstTheirSender(t *testing.T) {
	for want, frame := range map[string][]byte{
		"c1: oversized frame":     {0xff, 0xff, 0xff, 0xff},
		"c1: malformed message: ": transport.AppendFrame(nil, []byte{0x0a, 0x7f}),
	} {
		p := startPolled(t, oneAtATime)
		p.nodes[0].withID(2).lines[Normal].now().link.Send(ageless, frame)
		p.until(func() bool { return len(p.nodes[1].offences) > 0 })
		p.nodes[1].awaitOffence(t, want)
		deliver(t, p.nodes, 1, 2)
	}
}

func TestDatagramsPayThePeersTokensAndStopAtItsBan(t *testing.T) {
	for name, bar := range map[string]func(*node){
		"in debt": func(n *node) {
			limiter := n.withID(1).in[Normal].limiter
			limiter.SetLimit(1)
			limiter.ReserveN(time.Now(), int(limiter.Tokens())-3*leastCharge+leastCharge/2)
		},
		"banned": func(n *node) { n.CutOff([]ident.Member{1}) },
	} {
		p := startPolled(t, oneAtATime)
		bar(p.nodes[1])
		for i := range uint64(100) {
			p.send(ping(i + 1))
		}
		if p.until(func() bool { return !p.nodes[0].Links()[0].Datagrams }); len(p.got) > 3 {
			t.Errorf("%s: %d messages were read", name, len(p.got))
		}
	}
}

func TestAFloodedPortIsLeftUnreadAndBlamesNobody(t *testing.T) {
	p := startPolled(t, oneAtATime)
	d := p.nodes[1].datagrams.Load()
	d.limiter.SetLimit(1) // A slow machine outruns that too.
	d.limiter.SetBurst(100)
	stranger := must.Get(net.Dial("udp", p.roster.Members[1].PeerAddress))
	defer stranger.Close()
	p.until(func() bool {
		_, _ = stranger.Write(make([]byte, 100))
		return !d.deafUntil.IsZero()
	})
	p.send(ping(1))
	if p.until(func() bool { return len(p.got) > 0 }); p.nodes[0].Links()[0].Datagrams || len(p.nodes[1].offences) > 0 {
		t.Error("datagrams are still used, or somebody is blamed")
	}
}
