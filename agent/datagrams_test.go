package agent_test

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// socket loses every nth datagram that is sent, and repeats the one after.
type socket struct {
	*net.UDPConn
	nth  int32
	sent atomic.Int32
	// cookies says of the start of each whether it is to be spoilt, as if the controller had lost its key.
	cookies sync.Map
}

func (s *socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if spoilt, _ := s.cookies.LoadOrStore(string(b[:12]), false); spoilt.(bool) {
		b = bytes.Clone(b)
		b[0]++
		b[4]++
	}
	switch s.sent.Add(1) % s.nth {
	case 0:
		return len(b), nil
	case 1:
		_, _ = s.UDPConn.WriteToUDPAddrPort(b, to)
	}
	return s.UDPConn.WriteToUDPAddrPort(b, to)
}

// ReadFromUDPAddrPort gives a refusal back the association that was spoilt.
func (s *socket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	const refusalSize = 32
	n, from, err := s.UDPConn.ReadFromUDPAddrPort(b)
	if n == refusalSize {
		b[0]--
	}
	return n, from, err
}

func (r *ring) shareSocket(losesEvery int32) *socket {
	s := &socket{UDPConn: must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), nth: losesEvery}
	r.datagrams = agent.NewDatagrams(s)
	read := make(chan error)
	go func() { read <- r.datagrams.Run() }()
	r.t.Cleanup(func() {
		must.Pass(r.t, s.Close())
		must.Pass(r.t, <-read)
	})
	return s
}

func TestAgentsShareALossySocketAndUseStreamsForWhatIsLarge(t *testing.T) {
	t.Parallel()
	r, installed := newRing(t, 8, 2, 50), new(tally)
	b := r.boxes[0]
	b.flows, b.installer = 5000, installed
	r.shareSocket(11)
	r.start()
	b.stop()
	b.flows = 4000
	b.start()
	r.settle()
	must.Await(t, "it takes a decision that no datagrams hold", func() bool {
		r.decide(0, 4096, 3)
		return installed.Load() > 0
	})
	if len(r.Offences) > 0 {
		t.Error(<-r.Offences)
	}
}

func TestASwitchWithKeysNeedsNoConnectionUntilTheyAreRefused(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b, s := r.boxes[0], r.shareSocket(1000)
	var barred atomic.Bool
	b.reachOnlyHomes(func(ctx context.Context, address string) (net.Conn, error) {
		if barred.Load() {
			return nil, net.ErrClosed
		}
		conn, err := transport.TCP{}.Dial(ctx, address)
		return proxied{conn, &barred}, err
	})
	r.start()
	must.Await(t, "it has its homes' keys", func() bool { return b.agent.Load().Status().Connected == 3 })
	barred.Store(true)
	b.mute.Store(true)
	b.change()
	b.awaitSaved()

	barred.Store(false)
	for cookie := range s.cookies.Range {
		s.cookies.Store(cookie, true)
	}
	b.change()
	b.awaitSaved()
	must.Await(t, "its homes answer", func() bool { return b.agent.Load().Status().Connected == 3 })
}

func TestAnAgentWithNoDialOpensItsOwnSocket(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	a := must.Get(agent.New(agent.Config{Key: r.boxes[0].key, Trust: r.Lineage(), Driver: r.boxes[0]}))
	ctx, cancel := context.WithCancel(t.Context())
	ran := make(chan error)
	go func() { ran <- a.Run(ctx) }()
	must.Await(t, "it has booted, and holds no stream", func() bool {
		streams := 0
		for _, g := range r.Gateways {
			streams += g.Census().Streams
		}
		return a.Status().Booted && a.Status().Connected == 3 && streams == 0
	})
	cancel()
	must.Pass(t, <-ran)
}
