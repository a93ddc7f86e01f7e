package mesh

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// All peers share one socket, and anybody can send to it. Past these limits it is left unread for deafFor, and the connections,
// which keep the peers apart, carry everything. Thirty honest peers send a third as many datagrams, and a full socket holds half the burst.
const (
	datagramRate, datagramBurst = 50_000, 20_000
	deafFor                     = 5 * time.Second
)

// Datagrams outlive a silent connection for as long as it may take to replace. A peer that no connection reaches could send
// votes and no long batch, which is worse than its absence.
const outlive = 2 * silenceLimit

// datagrams is the mesh's UDP socket.
type datagrams struct {
	socket transport.PolledUDP
	// Only Drain touches these two.
	limiter   *rate.Limiter
	deafUntil time.Time

	mu sync.Mutex
	// again is when Drain should be called though nothing comes, or zero.
	again  time.Time
	buffer []byte
	batch  []transport.Datagram
}

// UseDatagrams has the Normal channel go by a socket at the listener's address wherever that works, until it is called with nil.
// The caller must call Drain and Flush whenever the socket is readable, and at the time that Flush returns.
func (m *Mesh) UseDatagrams(socket transport.PolledUDP) {
	if socket == nil {
		m.datagrams.Store(nil)
		return
	}
	m.datagrams.Store(&datagrams{socket: socket, limiter: rate.NewLimiter(datagramRate, datagramBurst)})
}

// conversations visits those of the Normal channel that are still read, each peer's older one first.
func (m *Mesh) conversations(visit func(*peer, *conversation) bool) {
	for _, p := range *m.peers.Load() {
		for _, c := range p.lines[Normal].open() {
			if c != nil && !visit(p, c) {
				return
			}
		}
	}
}

// readDatagrams gives what has come to the links that it names.
func (m *Mesh) readDatagrams(d *datagrams, now time.Time) (again time.Time) {
	if now.Before(d.deafUntil) {
		return d.deafUntil
	}
	count := 0
	again = d.socket.Receive(now, func(datagram []byte, _ transport.Ends) {
		count++
		for p, c := range m.conversations {
			if c.link.Names(datagram) {
				if !p.cutOff.Load() && c.ear.silence() < outlive && c.link.Receive(now, datagram) {
					p.received.Add(uint64(len(datagram)))
				}
				break
			}
		}
	})
	if count == 0 || d.limiter.AllowN(now, count) {
		return again
	}
	m.config.Log.Warn("the peers' UDP port is flooded, so votes go by TCP for a while")
	for _, c := range m.conversations {
		c.link.Deafen(now)
	}
	d.deafUntil = now.Add(deafFor)
	return d.deafUntil
}

// drainDatagrams passes on one turn's share of the messages that a peer's datagrams have brought, and reports whether there may be more.
func (m *Mesh) drainDatagrams(now time.Time, p *peer, c *conversation, receive func(*pb.PeerMessage)) (more bool) {
	limiter := p.in[Normal].limiter
	for n, total := 0, 0; n < turnMessages && total < turnWeight; n++ {
		if limiter.TokensAt(now) < 0 { // The sender will miss its acknowledgement, and turn to the connection.
			return false
		}
		frame, ok, err := c.link.Next(now)
		if !ok && err == nil {
			return false
		}
		var weight int
		var message *pb.PeerMessage
		if err == nil {
			weight, err = weigh(frame)
		}
		if err == nil {
			message, err = decode(frame, Normal)
		}
		if err != nil {
			c.stop()
			p.lines[Normal].detach(c)
			m.config.Offence(p.name, Abuse{p.id, err})
			return false
		}
		limiter.ReserveN(now, max(weight, leastCharge))
		total += weight
		receive(message)
	}
	return true
}

// sendDatagrams sends all links' with one call, and returns when Drain and Flush are next needed.
func (m *Mesh) sendDatagrams(d *datagrams) (due time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	due, d.buffer, d.batch = d.again, d.buffer[:0], d.batch[:0]
	for p, c := range m.conversations {
		var to netip.AddrPort
		if reached := p.reached.Load(); reached != nil {
			to = *reached
		}
		var next time.Time
		d.buffer, next = c.link.Flush(now, d.buffer, func(datagram []byte) {
			if to.IsValid() {
				d.batch = append(d.batch, transport.Datagram{To: to, Bytes: datagram})
				p.sent.Add(uint64(len(datagram)))
			}
		})
		if due.IsZero() || next.Before(due) {
			due = next
		}
	}
	d.socket.SendAll(d.batch)
	return due
}
