package gateway

import (
	"net"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Sockets are where switches call.
type Sockets struct {
	Streams   net.Listener
	Datagrams transport.UDPConn
}

// ListenForDatagrams opens UDP sockets at the address and port of the streams.
func (s *Sockets) ListenForDatagrams(network transport.Network) (err error) {
	s.Datagrams, err = network.ListenUDP(s.Streams.Addr().String())
	return err
}

// Close closes those that are open.
func (s Sockets) Close() {
	if s.Streams != nil {
		_ = s.Streams.Close()
	}
	if s.Datagrams != nil {
		_ = s.Datagrams.Close()
	}
}

func (g *Gateway) listed(key transport.Key) *keys.Verifier[keys.Switch] {
	p := g.core.Plan()
	if sw, ok := p.WithKey(key); ok {
		return p.SwitchKey(sw, p.Switch(sw).Generation)
	}
	return nil
}

// takeDatagrams takes a message, unless its key has left the plan or its switch has had more than its share.
func (g *Gateway) takeDatagrams(p *datagram.Path, message []byte) {
	plan := g.core.Plan()
	sw, listed := p.Switch(plan.Hash(), plan.WithKey)
	if !listed {
		return
	}
	if wait := g.core.Admit(time.Now(), sw, len(message)); wait > 0 {
		p.Mute(wait)
		return
	}
	g.receive(sw, delivery.Path{Way: datagramWay{p}}, message)
}

// datagramWay is the way by datagrams.
type datagramWay struct{ *datagram.Path }

func (s datagramWay) key() transport.Key { return s.Holder() }

func (s datagramWay) send(m *pb.HomeMessage) bool {
	size := m.SizeVT()
	if size > datagram.MaxMessage {
		return false
	}
	buffer := buffers.Get().(*[datagram.MaxMessage]byte)
	defer buffers.Put(buffer)
	_, _ = m.MarshalToSizedBufferVT(buffer[:size]) // It never fails.
	return s.Send(buffer[:size])
}

var buffers = sync.Pool{New: func() any { return new([datagram.MaxMessage]byte) }}
