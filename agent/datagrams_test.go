package agent_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// socket loses every nth datagram that is sent, and repeats the one after.
type socket struct {
	transport.UDPConn
	nth  int32
	sent atomic.Int32
	// cookies says of the start of each whether it is to be spoilt, as if the controller had lost its key.
	cookies sync.Map
	// barred has the addresses that are out of reach.
	barred sync.Map
}

func (s *socket) Send(b []byte, to transport.Ends) {
	if spoilt, _ := s.cookies.LoadOrStore(string(b[:12]), false); spoilt.(bool) {
		b = bytes.Clone(b)
		b[0]++
		b[4]++
	}
	if _, barred := s.barred.Load(to.Remote.String()); barred {
		return
	}
	switch s.sent.Add(1) % s.nth {
	case 0:
		return
	case 1:
		s.UDPConn.Send(b, to)
	}
	s.UDPConn.Send(b, to)
}

// Serve gives a refusal back the association that was spoilt.
func (s *socket) Serve(take func([]byte, transport.Ends)) error {
	const refusalSize = 32
	return s.UDPConn.Serve(func(b []byte, from transport.Ends) {
		if len(b) == refusalSize {
			b[0]--
		}
		take(b, from)
	})
}

func (r *ring) shareSocket(losesEvery int32) *socket {
	s := &socket{UDPConn: agent.UDP(must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))), nth: losesEvery}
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

func TestASwitchNeedsNoConnectionEvenWhenItsKeysAreRefused(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b, s := r.boxes[0], r.shareSocket(1000)
	b.uplink = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	r.start()
	must.Await(t, "it has its homes' keys", func() bool { return b.agent.Load().Status().Connected == 3 })
	b.mute.Store(true)
	b.change()
	b.awaitSaved()

	for cookie := range s.cookies.Range {
		s.cookies.Store(cookie, true)
	}
	b.change()
	b.awaitSaved()
	must.Await(t, "its homes answer", func() bool { return b.agent.Load().Status().Connected == 3 })
}

func TestASwitchWhoseHomesAreOutOfReachGetsOtherKeys(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b, s := r.boxes[0], r.shareSocket(1000)
	for _, m := range r.Plan.Roster().Members {
		if b.isHome(m.SwitchAddress) {
			s.barred.Store(m.SwitchAddress, true)
		}
	}
	b.start()
	b.change()
	b.awaitSaved()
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
