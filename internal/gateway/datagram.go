package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// datagramBuffer holds a burst, as far as the kernel allows.
	datagramBuffer = 8 << 20
	// maxDatagramReport is the largest report that may come by datagram. It never has to wait at the gate.
	maxDatagramReport = int(expressWork-evidence.SignatureWork) * bytesPerWork
)

// datagrams is the UDP socket that small reports and their receipts may take, many to a system call.
type datagrams struct {
	socket   *ipv4.PacketConn
	sessions sync.Map // by channel id
}

// shortcut is a session's use of datagrams.
type shortcut struct {
	*transport.Channel
	// from is where the last report came from, or nil if that came by TLS.
	from atomic.Pointer[net.UDPAddr]
	// echo is where a probe came from that is yet to be answered.
	echo atomic.Pointer[net.UDPAddr]
}

func listenForDatagrams(l net.Listener) (*datagrams, error) {
	conn, err := net.ListenPacket("udp", l.Addr().String())
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.UDPConn).SetReadBuffer(datagramBuffer) // A smaller one only loses more.
	if lab, ok := l.(interface{ Accompany(net.PacketConn) }); ok {
		lab.Accompany(conn)
	}
	return &datagrams{socket: ipv4.NewPacketConn(conn)}, nil
}

// open gives a session a channel, and returns the message that tells its switch.
func (d *datagrams) open(s *session) *pb.HomeMessage {
	var secret [8 + transport.ChannelKeySize]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	id, key := binary.BigEndian.Uint64(secret[:])|1, [transport.ChannelKeySize]byte(secret[8:])
	s.shortcut.Store(&shortcut{Channel: transport.NewChannel(id, key, true)})
	d.sessions.Store(id, s)
	context.AfterFunc(s.ctx, func() { d.sessions.Delete(id) })
	return &pb.HomeMessage{Kind: &pb.HomeMessage_Channel{Channel: &pb.DatagramChannel{Id: id, Key: key[:]}}}
}

func newMessages(n int) []ipv4.Message {
	messages := make([]ipv4.Message, n)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, transport.MaxDatagram)}
	}
	return messages
}

// read takes datagrams until the socket is closed.
func (d *datagrams) read() {
	for batch := newMessages(pollBatch); ; {
		n, err := d.socket.ReadBatch(batch, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, m := range batch[:max(n, 0)] {
			if s, ok := d.sessions.Load(transport.ChannelOf(m.Buffers[0][:m.N])); ok {
				s.(*session).receiveDatagram(m.Buffers[0][:m.N], m.Addr.(*net.UDPAddr))
			}
		}
	}
}

// receiveDatagram takes a report, or an empty probe. What is over the switch's allowance is lost.
func (s *session) receiveDatagram(datagram []byte, from *net.UDPAddr) {
	cut := s.shortcut.Load()
	raw, whole, _ := cut.Open(datagram) // Anyone could have sent a bad one.
	switch {
	case !whole || len(raw) > maxDatagramReport || !s.limiter.AllowN(time.Now(), int(messageWork)+len(raw)/bytesPerWork):
	case len(raw) == 0:
		cut.echo.Store(from)
		s.nudge()
	default:
		cut.from.Store(from)
		if _, err := s.report(raw, false); err != nil {
			s.gateway.config.Offence("switch "+s.name, err)
			s.close()
		}
	}
}

// outbox is a worker's datagrams, which go together.
type outbox struct {
	messages []ipv4.Message
	n        int
}

func (o *outbox) add(cut *shortcut, to *net.UDPAddr, message []byte) {
	if o.messages == nil {
		o.messages = newMessages(writeBatch * (transport.MaxParts + 1))
	}
	for part := range transport.Parts(message) {
		m := &o.messages[o.n]
		m.Buffers[0], m.Addr = cut.Seal(m.Buffers[0], message, part), to
		o.n++
	}
}

func (o *outbox) flush(d *datagrams) {
	for rest := o.messages[:o.n]; len(rest) > 0; {
		n, _ := d.socket.WriteBatch(rest, 0) // One that fails is lost.
		rest = rest[max(n, 1):]
	}
	o.n = 0
}

// sendByDatagram answers a probe, and takes a lone receipt if its report came that way.
func (s *session) sendByDatagram(out *outbox, frames []byte, loneReceipt bool) bool {
	cut := s.shortcut.Load()
	if cut == nil {
		return false
	}
	if to := cut.echo.Swap(nil); to != nil {
		out.add(cut, to, nil)
	}
	to := cut.from.Load()
	if to == nil || !loneReceipt || transport.Parts(frames[transport.FrameHeaderSize:]) > transport.MaxParts {
		return false
	}
	out.add(cut, to, frames[transport.FrameHeaderSize:])
	return true
}
