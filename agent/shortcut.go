package agent

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxDatagramReport is the largest report that a home takes by datagram.
	maxDatagramReport = 896
	// probeEvery spaces the probes of a path that is not known to carry datagrams.
	probeEvery = time.Second
)

// shortcut takes small reports to a home by UDP, and their receipts back. It repairs no loss: once a
// receipt is overdue the reports go again by TLS, as do later ones until a probe has been answered.
// It is used in the runner's turns.
type shortcut struct {
	channel *transport.Channel
	address *net.UDPAddr
	// socket is opened at the first report, so that a home which gets none has none.
	socket *net.UDPConn
	works  atomic.Bool
	probed time.Time
	// unconfirmed has the reports that went this way.
	unconfirmed []*pb.SwitchMessage
	buffer      []byte
	// receive is given each message, on the shortcut's own goroutine. Closed ends that.
	receive func(frame []byte)
	closed  <-chan struct{}
}

// send reports whether the message has gone.
func (s *shortcut) send(m *pb.SwitchMessage) bool {
	report := m.GetReport()
	if s == nil || report == nil || m.Copy || len(report) > maxDatagramReport {
		return false
	}
	if s.works.Load() {
		s.unconfirmed = append(s.unconfirmed, m)
		s.write(report)
		return true
	}
	if now := time.Now(); now.Sub(s.probed) >= probeEvery {
		if s.probed = now; s.socket != nil || s.open() {
			s.write(nil)
		}
	}
	return false
}

func (s *shortcut) write(message []byte) {
	s.buffer = s.channel.Seal(s.buffer, message, 0)
	_, _ = s.socket.Write(s.buffer) // It counts as lost.
}

func (s *shortcut) open() bool {
	socket, err := net.DialUDP("udp", nil, s.address)
	if err != nil {
		return false
	}
	s.socket = socket
	go func() {
		<-s.closed
		_ = socket.Close()
	}()
	go s.read()
	return true
}

func (s *shortcut) read() {
	for datagram := make([]byte, transport.MaxDatagram); ; {
		n, err := s.socket.Read(datagram)
		select {
		case <-s.closed:
			return
		default:
		}
		if message, whole, _ := s.channel.Open(datagram[:n]); err == nil && whole {
			if len(message) == 0 {
				s.works.Store(true)
			} else {
				s.receive(message)
			}
		}
	}
}

// settle forgets the reports that have receipts, and appends as frames those that must go again.
func (s *shortcut) settle(frames []byte, status Status) []byte {
	if s == nil {
		return frames
	}
	if len(s.unconfirmed) > status.Unconfirmed {
		s.unconfirmed = append(s.unconfirmed[:0], s.unconfirmed[len(s.unconfirmed)-status.Unconfirmed:]...)
	}
	if status.Overdue && len(s.unconfirmed) > 0 {
		for _, m := range s.unconfirmed {
			frames = transport.AppendMessage(frames, m)
		}
		s.unconfirmed = nil
		s.works.Store(false)
	}
	return frames
}
