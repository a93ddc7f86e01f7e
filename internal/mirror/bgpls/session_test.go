package bgpls

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// scene is a speaker whose calls go to the test.
type scene struct {
	*viewtest.Net
	ring  *versions.Ring
	calls chan *peer
	stop  func()
}

func freshRing(n *viewtest.Net) *versions.Ring {
	ring := versions.NewRing(n.Plan, n.Lineage())
	ring.Add(time.Now(), &versions.Version{View: n.View})
	ring.SetFreshUntil(time.Now().Add(time.Hour))
	return ring
}

func run(tb testing.TB, s *Speaker) (stop func()) {
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(tb.Context())
	running.Go(func() { s.Run(ctx) })
	tb.Cleanup(running.Wait)
	return stop
}

func simulate(t *testing.T, test func(*testing.T, *scene)) {
	n := viewtest.New(t, viewtest.Ring(4, 1)).Boot().Connect()
	synctest.Test(t, func(t *testing.T) {
		s := &scene{Net: n, ring: freshRing(n), calls: make(chan *peer, 100)}
		speaker := New(settings, s.ring, prometheus.NewRegistry(), slog.New(slog.NewTextHandler(t.Output(), nil)))
		speaker.dial = func(context.Context) (net.Conn, netip.Addr, error) {
			ours, theirs := net.Pipe()
			s.calls <- newPeer(t, theirs)
			return ours, settings.RouterID, nil
		}
		s.stop = run(t, speaker)
		test(t, s)
	})
}

type peer struct {
	*learned
	t    testing.TB
	conn net.Conn
	in   *bufio.Scanner
}

func newPeer(t testing.TB, conn net.Conn) *peer {
	p := &peer{newLearned(), t, conn, bufio.NewScanner(conn)}
	p.in.Split(splitMessages)
	return p
}

func offer(as, hold uint16, capabilities ...bgp.ParameterCapabilityInterface) *bgp.BGPMessage {
	return must.Get(bgp.NewBGPOpenMessage(as, hold, netip.MustParseAddr("192.0.2.2"), []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability(capabilities)}))
}

var (
	linkState, longAS = bgp.NewCapMultiProtocol(bgp.RF_LS), bgp.NewCapFourOctetASNumber(65000)
	goodOffer         = offer(65000, 90, linkState, longAS)
)

func (p *peer) send(m *bgp.BGPMessage) { must.Get(p.conn.Write(must.Get(m.Serialize()))) }

func (p *peer) next() bgp.BGPBody {
	if !p.in.Scan() {
		p.t.Fatal("the connection has ended: ", p.in.Err())
	}
	return must.Get(bgp.ParseBGPMessage(p.in.Bytes())).Body
}

// await returns the next message of a type, and passes over the others.
func await[Body bgp.BGPBody](p *peer) Body {
	for {
		if body, ok := p.next().(Body); ok {
			return body
		}
	}
}

func (p *peer) open() *peer {
	await[*bgp.BGPOpen](p)
	p.send(goodOffer)
	await[*bgp.BGPKeepAlive](p)
	p.send(bgp.NewBGPKeepAliveMessage())
	return p
}

// learn reads up to the End-of-RIB marker.
func (p *peer) learn() *peer {
	for {
		update := await[*bgp.BGPUpdate](p)
		if end, _ := update.IsEndOfRib(); end {
			return p
		}
		p.take(update)
	}
}

func (p *peer) wantEnd(code, subcode uint8, text string) {
	p.t.Helper()
	if n := await[*bgp.BGPNotification](p); n.ErrorCode != code || n.ErrorSubcode != subcode || !bytes.Contains(n.Data, []byte(text)) {
		p.t.Errorf("the session ended with %d, %d, %q", n.ErrorCode, n.ErrorSubcode, n.Data)
	}
}

func TestASessionFollowsTheViewUntilTheMirrorStops(t *testing.T) {
	simulate(t, func(t *testing.T, s *scene) {
		p := (<-s.calls).open().learn()
		p.check(t, s.View)
		p.send(bgp.NewEndOfRib(bgp.RF_LS))
		setLink(s.Net, 2, 0)
		s.ring.Add(time.Now(), &versions.Version{View: s.View})
		p.take(await[*bgp.BGPUpdate](p))
		p.take(await[*bgp.BGPUpdate](p))
		p.check(t, s.View)
		s.stop()
		p.wantEnd(bgp.BGP_ERROR_CEASE, bgp.BGP_ERROR_SUB_ADMINISTRATIVE_SHUTDOWN, "stopping")
	})
}

func TestAStaleMirrorEndsTheSessionUntilItIsFresh(t *testing.T) {
	simulate(t, func(t *testing.T, s *scene) {
		p, stale := (<-s.calls).open().learn(), time.Now()
		s.ring.SetFreshUntil(stale)
		if p.wantEnd(bgp.BGP_ERROR_CEASE, bgp.BGP_ERROR_SUB_ADMINISTRATIVE_SHUTDOWN, "stale"); time.Since(stale) != settings.StaleAfter {
			t.Errorf("the session ended after %v", time.Since(stale))
		}
		if time.Sleep(time.Minute); len(s.calls) > 0 {
			t.Fatal("a stale mirror called")
		}
		s.ring.SetFreshUntil(time.Now().Add(time.Hour))
		(<-s.calls).open().learn().check(t, s.View)
	})
}

func TestASilentPeerIsDropped(t *testing.T) {
	simulate(t, func(_ *testing.T, s *scene) {
		p := (<-s.calls).open().learn()
		await[*bgp.BGPKeepAlive](p)
		p.wantEnd(bgp.BGP_ERROR_HOLD_TIMER_EXPIRED, 0, "")
	})
}

func TestAPeerThatSendsButNeverReadsIsDropped(t *testing.T) {
	simulate(t, func(t *testing.T, s *scene) {
		p := (<-s.calls).open()
		for start := time.Now(); len(s.calls) == 0; time.Sleep(time.Second) {
			if _, _ = p.conn.Write(must.Get(bgp.NewBGPKeepAliveMessage().Serialize())); time.Since(start) > 2*holdTime {
				t.Fatal("the session goes on")
			}
		}
		(<-s.calls).open().learn().check(t, s.View)
	})
}

func TestAnUnfitPeerIsToldWhy(t *testing.T) {
	simulate(t, func(_ *testing.T, s *scene) {
		for m, want := range map[*bgp.BGPMessage][2]uint8{
			offer(65001, 90, linkState):        {bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_BAD_PEER_AS},
			offer(65000, 0, linkState, longAS): {bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNACCEPTABLE_HOLD_TIME},
			offer(65000, 90, linkState):        {bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNSUPPORTED_CAPABILITY},
			offer(65000, 90, longAS):           {bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNSUPPORTED_CAPABILITY},
			bgp.NewEndOfRib(bgp.RF_LS):         {bgp.BGP_ERROR_FSM_ERROR, 0},
		} {
			p := <-s.calls
			await[*bgp.BGPOpen](p)
			p.send(m)
			p.wantEnd(want[0], want[1], "")
		}
	})
}

// sink is a connection that takes anything.
type sink struct{ net.Conn }

func (sink) Write(b []byte) (int, error)      { return len(b), nil }
func (sink) SetReadDeadline(time.Time) error  { return nil }
func (sink) SetWriteDeadline(time.Time) error { return nil }

func FuzzPeersMessages(f *testing.F) {
	var e encoder
	for _, m := range []*bgp.BGPMessage{goodOffer, bgp.NewBGPKeepAliveMessage(), bgp.NewEndOfRib(bgp.RF_LS), bgp.NewBGPNotificationMessage(6, 2, nil)} {
		e.add(m)
		f.Add(e.out)
	}
	f.Fuzz(func(t *testing.T, said []byte) {
		s := &session{encoder{BGPPeer: settings}, sink{}, bufio.NewReader(bytes.NewReader(said)), holdTime}
		err := s.open()
		if err == nil {
			err = s.listen()
		}
		if s.notify(err); s.hold < 3*time.Second {
			t.Errorf("the hold time is %v", s.hold)
		}
	})
}
