package agent

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

const (
	// Keys that nothing waits for are fetched one at a time, after pauses that grow with the switch's number, and so with the network.
	leisure, leisurePerSwitch, leisureLimit = time.Second, 25 * time.Millisecond, 20 * time.Minute
	// So are those of a controller that is tried while an honest one answers. Most likely the cluster is slow, and all switches try at once.
	strayPerSwitch, strayLimit = 10 * time.Millisecond, 30 * time.Second
	// crowdTakes is how long the homes have to answer a switch that has just started, as a whole network may have.
	crowdTakes = 2 * time.Second
	// A hello is repeated with the first message after greetAgain. That doubles, up to greetHome for a home and else greetOther.
	greetAgain, greetHome, greetOther = 100 * time.Millisecond, 500 * time.Millisecond, 8 * time.Second
)

// DatagramConn is the UDP sockets of Datagrams.
type DatagramConn = transport.UDPConn

// UDP returns the DatagramConn of a socket that is not connected.
func UDP(conn *net.UDPConn) DatagramConn { return transport.PlainUDP(conn) }

// Datagrams is a socket by which any number of agents talk to the controllers.
type Datagrams struct {
	socket *datagram.Socket
	// open returns another socket. It is nil if the program has made the first.
	open func() (DatagramConn, error)
}

func openSocket() (DatagramConn, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	return UDP(conn), nil
}

// NewDatagrams returns Datagrams that have yet to be run.
func NewDatagrams(conn DatagramConn) *Datagrams { return &Datagrams{socket: datagram.NewSocket(conn)} }

// Run reads the socket, and returns nil once that is closed.
func (d *Datagrams) Run() error { return d.socket.Run() }

// keying is an uplink's datagram keys.
type keying struct {
	// link is nil until the first keys have come. It is used until others replace it, which is due at renewAt.
	link    *datagram.Link
	renewAt time.Time
	silence
	// next, unless nil, waits for its welcome. It has sent so many hellos, the last at greetedAt.
	next      *datagram.Link
	hellos    int
	greetedAt time.Time
	// refused says that the controller cannot use these keys, and missed that a message was lost for want of keys.
	refused, missed bool
}

// sendDatagrams reports whether the message is dealt with. With no keys it is lost, and the machine is told when they come.
func (u *uplink) sendDatagrams(now time.Time, e reporter.Envelope) bool {
	if u.link == nil || u.refused {
		if u.missed = true; u.home || u.next != nil || u.runner.mayStray(now, u.runner.machine.Status()) {
			u.greet(now)
		}
	}
	raw, _ := e.Message.MarshalVT() // It never fails.
	if u.link != nil && !u.link.Send(raw) {
		return false
	}
	if e.Message.Probe != nil {
		u.probed(now, raw)
	}
	return true
}

// reserve reports whether a controller's word of some size may wait for a turn. No more may than a turn would read.
func (u *uplink) reserve(size int) bool {
	if u.waiting.Add(int64(max(size, minMessage))) > maxWaiting {
		u.release(size)
		return false
	}
	return true
}

func (u *uplink) release(size int) { u.waiting.Add(-int64(max(size, minMessage))) }

// Message implements datagram.Receiver.
func (u *uplink) Message(message []byte) {
	if prefetch.Value(u); u.reserve(len(message)) {
		u.runner.agent.post(false, newInbound(u, message).take)
	}
}

// Refused implements datagram.Receiver.
func (u *uplink) Refused() {
	if !u.reserve(0) {
		return
	}
	u.runner.agent.post(false, func(_ *reporter.Machine, now time.Time) {
		// New keys are not refused in good faith, so a liar cannot have each report cost a handshake.
		if u.release(0); !u.refused && now.Sub(u.refusedAt) > complainEvery {
			u.refused, u.missed, u.refusedAt = true, true, now
			u.greet(now)
		}
	})
}

// renewKeys fetches the keys of one controller, if some are lacking or old and it is time.
func (r *runner) renewKeys(now time.Time, s Status) {
	if r.agent.config.Datagrams == nil || !s.Booted || s.Late || now.Before(r.leisureAt) {
		return
	}
	first, pause := r.leisureAt.IsZero(), min(leisure+time.Duration(s.Switch)*leisurePerSwitch, leisureLimit)
	if r.leisureAt = now.Add(pause/2 + rand.N(pause)); first {
		return
	}
	var oldest *uplink
	for _, u := range r.uplinks {
		if now.After(u.renewAt) && (oldest == nil || u.greetedAt.Before(oldest.greetedAt)) {
			oldest = u
		}
	}
	if oldest != nil {
		oldest.greet(now)
	}
}

// mayStray reports whether the first keys of a controller that is no home may be fetched for a message.
func (r *runner) mayStray(now time.Time, s Status) bool {
	pause := min(time.Duration(s.Switch)*strayPerSwitch, strayLimit)
	if s.Starved || pause < reporter.RetryAfter {
		return s.Booted || now.Sub(r.started) > crowdTakes
	}
	if now.Before(r.strayAt) {
		return false
	}
	waited := now.Sub(r.strayAt) < strayLimit
	r.strayAt = now.Add(pause/2 + rand.N(pause/2))
	return waited
}

// greet asks for new keys.
func (u *uplink) greet(now time.Time) {
	r, longest := u.runner, greetOther
	if u.home {
		longest = greetHome
	}
	if u.closed || now.Sub(u.greetedAt) < (backoff.Doubling{First: greetAgain / 2, Longest: longest}).After(u.hellos) {
		return
	}
	if config := &r.agent.config; u.next == nil {
		u.next = config.Datagrams.socket.Link(config.Trust.Cluster(), config.Key, u.member.Key, u)
		u.next.Use(u.newPort(now))
	}
	u.hellos, u.greetedAt = u.hellos+1, now
	link := u.next
	u.locate(now, func(all []netip.AddrPort) { link.Greet(all...) })
}

// Welcomed implements datagram.Receiver.
func (u *uplink) Welcomed(link *datagram.Link, roundTrip time.Duration) {
	u.runner.agent.post(false, func(m *reporter.Machine, now time.Time) {
		if u.closed {
			return
		}
		if m.Measured(u.member.ID, roundTrip); u.home || u.missed {
			m.Reached(now, u.member.ID)
		}
		u.link.Close()
		u.keying = keying{link: link, greetedAt: now, renewAt: now.Add(datagram.KeyLife/4 + rand.N(datagram.KeyLife/2))}
	})
}
