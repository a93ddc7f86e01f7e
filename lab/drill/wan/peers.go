package wan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// A datagram between hosts begins with the index of the socket that it is for, its delay, and its sender's peer address.
// It goes at once, and the receiver holds it back. One that is delayed by farDelay or more goes to a second socket, which is
// only looked at now and then. So it wakes its receiver once, when it is due, as it would on a real network.
const (
	near, far = 0, 1
	farDelay  = 4 * time.Millisecond
	// The far socket is looked at with any turn after half of lookEvery, and else after all of it.
	lookEvery = farDelay - 500*time.Microsecond

	delayAt, senderAt = 1, 1 + 8
)

// peerSocket is a controller's socket for its peers' datagrams, which delays those that it takes and loses those that meet a cut.
type peerSocket struct {
	transport.PolledUDP
	far  transport.PolledUDP
	host *Host

	looked time.Time
	// held has the datagrams that have yet to come the whole way, in order of time.
	held []heldDatagram

	buffer []byte
	batch  []transport.Datagram
}

type heldDatagram struct {
	due    time.Time
	sender []byte
	data   []byte
	from   transport.Ends
}

// route is what a host knows of an address that it has dialled.
type route struct {
	addr  string
	delay time.Duration
}

// PollUDP opens the socket for peers.
func (h *Host) PollUDP(addr string) (transport.PolledUDP, error) {
	first, err := transport.TCP{}.PollUDP(addr)
	if err != nil {
		return nil, err
	}
	second, err := transport.TCP{}.PollUDP(addr)
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	steerByFirstByte(first.Descriptor())
	return &peerSocket{PolledUDP: first, far: second, host: h}, nil
}

func (s *peerSocket) Close() error { return errors.Join(s.PolledUDP.Close(), s.far.Close()) }

func (s *peerSocket) SendAll(datagrams []transport.Datagram) {
	s.buffer, s.batch = s.buffer[:0], s.batch[:0]
	for _, d := range datagrams {
		known, _ := s.host.routes.Load(d.To)
		r, _ := known.(route)
		if s.host.isCutFrom(r.addr) {
			continue
		}
		start, socket := len(s.buffer), byte(near)
		if r.delay >= farDelay {
			socket = far
		}
		s.buffer = binary.BigEndian.AppendUint64(append(s.buffer, socket), uint64(r.delay))
		s.buffer = append(append(append(s.buffer, s.host.self...), 0), d.Bytes...)
		s.batch = append(s.batch, transport.Datagram{To: d.To, Bytes: s.buffer[start:]})
	}
	s.PolledUDP.SendAll(s.batch)
}

func (s *peerSocket) Receive(now time.Time, take func([]byte, transport.Ends)) time.Time {
	land := func(d heldDatagram) {
		if s.host.group.Load() == nil || !s.host.isCutFrom(string(d.sender)) {
			take(d.data, d.from)
		}
	}
	arrive := func(b []byte, from transport.Ends) {
		if len(b) < senderAt {
			return
		}
		delay := time.Duration(binary.BigEndian.Uint64(b[delayAt:]))
		if delay > 0 {
			b = bytes.Clone(b)
		}
		d := heldDatagram{due: now.Add(time.Duration(from.Arrived-now.UnixNano()) + delay), from: from}
		if d.sender, d.data, _ = bytes.Cut(b[senderAt:], []byte{0}); delay <= 0 {
			land(d)
			return
		}
		i := len(s.held)
		for i > 0 && s.held[i-1].due.After(d.due) {
			i--
		}
		s.held = slices.Insert(s.held, i, d)
	}
	again := s.PolledUDP.Receive(now, arrive)
	if slices.Max(s.host.sites.RoundTrips[:]) >= 2*farDelay {
		if now.Sub(s.looked) > lookEvery/2 && s.far.Receive(now, arrive).IsZero() {
			s.looked = now
		}
		again = earlier(again, s.looked.Add(lookEvery))
	}
	n := 0
	for ; n < len(s.held) && passed(s.held[n].due, now); n++ {
		land(s.held[n])
	}
	if s.held = slices.Delete(s.held, 0, n); len(s.held) > 0 {
		again = earlier(again, s.held[0].due)
	}
	return again
}

// earlier takes a zero a for never.
func earlier(a, b time.Time) time.Time {
	if passed(a, b) {
		return a
	}
	return b
}
