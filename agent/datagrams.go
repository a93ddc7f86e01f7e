package agent

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

const (
	// maxFetches is how many of one socket's agents fetch keys from one controller at once. More only queue for
	// the process's cores, where they hold up the others' receipts.
	maxFetches = 4
	// Keys that nothing waits for are fetched one at a time, after pauses that grow with the switch's number, and so with the network.
	leisure, leisurePerSwitch, leisureLimit = time.Second, 25 * time.Millisecond, 20 * time.Minute
	// So are those of a controller that is tried beside the homes. Most likely the cluster is slow or down, and all switches try at once.
	strayPerSwitch, strayLimit = 10 * time.Millisecond, 30 * time.Second
	// firstAnswerWithin is how long a home that has given its first keys has to answer, before others are asked for theirs.
	firstAnswerWithin = 2 * time.Second
)

// DatagramConn is a UDP socket that is not connected, such as a *net.UDPConn.
type DatagramConn = datagram.Conn

// Datagrams is a socket by which any number of agents talk to the controllers.
type Datagrams struct {
	socket *datagram.Socket
	// fetches has a semaphore for each controller's address.
	fetches sync.Map
}

// NewDatagrams returns Datagrams that have yet to be run.
func NewDatagrams(conn DatagramConn) *Datagrams { return &Datagrams{socket: datagram.NewSocket(conn)} }

// Run reads the socket, and returns nil once that is closed.
func (d *Datagrams) Run() error { return d.socket.Run() }

func (d *Datagrams) fetchesFrom(address string) chan struct{} {
	slots, _ := d.fetches.LoadOrStore(address, make(chan struct{}, maxFetches))
	return slots.(chan struct{})
}

// keying is an uplink's datagram keys.
type keying struct {
	// link is nil until the first keys have come. It is used until others replace it, which is due at renewAt.
	link    *datagram.Link
	renewAt time.Time
	// to is where it leads, and probedAt since when its probes have had no answer.
	to       netip.AddrPort
	probedAt time.Time
	// fetch is the connection that is fetching keys, or nil, and fetchedAt when the last began or brought some.
	fetch     *stream
	fetchedAt time.Time
	// refused says that the controller cannot use these keys, heard that it has, and missed that a message was lost for want of keys.
	refused, heard, missed bool
}

// sendDatagrams reports whether the message is dealt with. With no keys it is lost, and the machine is told when they come.
func (u *uplink) sendDatagrams(now time.Time, e reporter.Envelope) bool {
	if u.link == nil || u.refused {
		if u.missed = true; u.home || u.refused || u.fetch != nil || u.runner.mayStray(now, u.runner.agent.Status()) {
			u.fetchKeys(now)
		}
	}
	if u.link == nil {
		return true
	}
	if e.Message.Probe != nil {
		u.probed(now)
	}
	raw, _ := e.Message.MarshalVT() // It never fails.
	return u.link.Send(raw)
}

// Message implements datagram.Receiver.
func (u *uplink) Message(message []byte) {
	u.runner.agent.post(false, func(_ *reporter.Machine, now time.Time) {
		u.heard, u.refused, u.probedAt = true, false, time.Time{}
		if u.ahead(now) <= 0 {
			u.receive(now, message)
		}
	})
}

// Refused implements datagram.Receiver.
func (u *uplink) Refused() {
	u.runner.agent.post(false, func(_ *reporter.Machine, now time.Time) {
		// New keys are not refused in good faith, so a liar cannot have each report cost a handshake.
		if !u.refused && now.Sub(u.refusedAt) > complainEvery {
			u.refused, u.missed, u.refusedAt = true, true, now
			u.fetchKeys(now)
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
		if now.After(u.renewAt) && (oldest == nil || u.fetchedAt.Before(oldest.fetchedAt)) {
			oldest = u
		}
	}
	if oldest != nil {
		oldest.fetchKeys(now)
	}
}

// mayStray reports whether the first keys of a controller that is no home may be fetched for a message.
func (r *runner) mayStray(now time.Time, s Status) bool {
	pause := min(time.Duration(s.Switch)*strayPerSwitch, strayLimit)
	if pause < reporter.RetryAfter {
		return true
	}
	if now.Before(r.strayAt) {
		return false
	}
	waited := now.Sub(r.strayAt) < strayLimit
	r.strayAt = now.Add(pause/2 + rand.N(pause/2))
	return waited
}

// inLine reports whether the controller is a home that is in reach, and has yet to give its first keys or answer. Then a whole
// network may be booting, and the other controllers have their own switches to serve.
func (u *uplink) inLine(now time.Time) bool {
	if u.link != nil {
		return u.home && !u.heard && now.Sub(u.fetchedAt) < firstAnswerWithin
	}
	return u.home && u.failedAt.IsZero() && u.fetch != nil && !u.fetch.dialling.Load()
}

func (u *uplink) fetchKeys(now time.Time) {
	r := u.runner
	if u.fetch != nil {
		u.fetch.keep(0)
		return
	}
	if now.Sub(u.fetchedAt) < redialAfter || !u.home && slices.ContainsFunc(r.uplinks, func(o *uplink) bool { return o.inLine(now) }) {
		return
	}
	ctx, cancel := context.WithCancelCause(r.ctx)
	s := newStream(cancel)
	u.fetch, u.fetchedAt = s, now
	r.aside.Go(func() {
		link, err := u.shake(ctx, s)
		s.end(err)
		taken := false
		r.turn(func(m *reporter.Machine, now time.Time) { taken = true; u.fetched(m, now, link, err) })
		if !taken && link != nil {
			link.Close()
		}
	})
}

// shake fetches keys, outside the turns.
func (u *uplink) shake(ctx context.Context, s *stream) (*datagram.Link, error) {
	a := u.runner.agent
	slots := a.config.Datagrams.fetchesFrom(u.member.SwitchAddress)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	protocols := []string{datagram.Protocol}
	if status := a.Status(); !status.Starved && status.Connected > 0 {
		protocols = []string{receipt.SpareProtocol, datagram.Protocol}
	}
	conn, err := u.connect(ctx, s, nil, protocols...)
	if err != nil {
		return nil, err
	}
	defer conn.NetConn().Close()
	cookie, err := transport.ReadFrame(conn, datagram.MaxDatagram)
	if err != nil {
		return nil, err
	}
	all, err := resolve(ctx, u.member.SwitchAddress)
	if err != nil {
		return nil, err
	}
	return a.config.Datagrams.socket.Link(conn.ConnectionState(), cookie, answering(all, conn.RemoteAddr()), u)
}

func (u *uplink) fetched(m *reporter.Machine, now time.Time, link *datagram.Link, err error) {
	switch u.fetch = nil; {
	case err != nil:
		u.complain(now, &u.failedAt, err)
	case !slices.Contains(u.runner.uplinks, u):
		link.Close()
	default:
		if u.link != nil {
			u.link.Close()
		}
		if u.home || u.missed {
			m.Reached(now, u.member.ID)
		}
		u.keying = keying{link: link, to: link.To(), fetchedAt: now, renewAt: now.Add(datagram.KeyLife/4 + rand.N(datagram.KeyLife/2))}
	}
}
