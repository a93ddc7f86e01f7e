package agent

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A stream stays open for passingLinger after its last use. One that is the only way to a home outlasts two probes.
	passingLinger, homeLinger = time.Second, 150 * time.Second
	// A controller is read at readRate bytes a second, and up to readBurst ahead of that, so its proofs take a few percent
	// of a core at most. A message counts as minMessage at least.
	readRate, readBurst, minMessage = 4 << 20, 500 * time.Millisecond, 2 << 10
	// maxWaiting is the bytes of such a burst.
	maxWaiting = readRate * int64(readBurst) / int64(time.Second)
	// No message of up to lightMessage bytes can decode to more memory than one may take.
	lightMessage = 8 << 10
	// complainEvery paces the problems that one controller can cause.
	complainEvery = 10 * time.Second
)

// uplink is the way to one controller. It opens a stream only when there is something to send, so the machine's timers are the
// only ones. It is used in the runner's turns.
type uplink struct {
	runner *runner
	member *cert.Member
	home   bool
	ticket transport.Ticket
	// stream is nil while none is open or being dialled.
	stream *stream
	// streamed says that the machine has given up on datagrams.
	streamed bool
	// closed says that the controller has left the roster. What it had sent may still wait for a turn, and must open nothing.
	closed bool
	keying
	// addresses are those of the controller's name, as of lookedUpAt.
	addresses  []netip.AddrPort
	lookedUpAt time.Time
	// refusedAt is when it last had the switch fetch keys by refusing some.
	refusedAt time.Time
	reading   elapsed.Allowance
	// waiting is the bytes of its datagrams that wait for a turn.
	waiting atomic.Int64
	// failedAt is when its failure was last told, silentAt its silence, and liedAt its lie.
	dialledAt, failedAt, silentAt, liedAt time.Time
}

// setHomes follows the machine's roster. A controller keeps its uplink for as long as it keeps its address and key.
func (r *runner) setHomes(homes []*cert.Member) {
	former, members := r.uplinks, r.machine.Roster().Members
	r.uplinks, r.members = make([]*uplink, len(members)), members
	for i := range members {
		m := &members[i]
		u := &uplink{runner: r, member: m}
		if j := slices.IndexFunc(former, func(u *uplink) bool { return u.leadsTo(m) }); j >= 0 {
			u = former[j]
			former = slices.Delete(former, j, j+1)
		}
		if r.uplinks[i], u.home = u, slices.Contains(homes, m); u.stream != nil {
			u.stream.keep(u.linger())
		}
	}
	for _, u := range former {
		u.close()
	}
}

func (u *uplink) leadsTo(m *cert.Member) bool {
	return u.member.ID == m.ID && u.member.SwitchAddress == m.SwitchAddress && u.member.Key.Public() == m.Key.Public()
}

func (u *uplink) close() {
	if u.closed = true; u.stream != nil {
		u.stream.cancel(errIdle)
	}
	u.next.Close()
	u.link.Close()
}

// send asks for the memory of all the uplinks, and then of their links, before it waits for any.
func (r *runner) send(now time.Time, envelopes []reporter.Envelope) {
	for _, e := range envelopes {
		prefetch.Value(r.uplinkTo(e.To))
	}
	for _, e := range envelopes {
		if u := r.uplinkTo(e.To); u != nil {
			prefetch.Value(u.link)
		}
	}
	for _, e := range envelopes {
		if u := r.uplinkTo(e.To); u != nil {
			u.send(now, e)
		}
	}
}

// uplinkTo returns nil for a controller that is not in the roster.
func (r *runner) uplinkTo(id Controller) *uplink {
	for i := range r.members {
		if r.members[i].ID == id {
			return r.uplinks[i]
		}
	}
	return nil
}

func (u *uplink) send(now time.Time, e reporter.Envelope) {
	if u.streamed != e.Message.Streamed {
		if u.streamed = e.Message.Streamed; u.stream != nil {
			u.stream.keep(u.linger())
		}
	}
	if u.runner.agent.config.Datagrams != nil && !e.Stream && u.sendDatagrams(now, e) {
		return
	}
	if u.dial(now); u.stream != nil {
		u.stream.keep(u.linger())
		u.stream.send(now, e.Message)
	}
}

func (u *uplink) linger() time.Duration {
	if u.streamed || u.home && u.runner.agent.config.Datagrams == nil {
		return homeLinger
	}
	return passingLinger
}

// dial begins a stream, unless there is one or the last has only just failed.
func (u *uplink) dial(now time.Time) {
	if u.stream != nil || now.Sub(u.dialledAt) < redialAfter {
		return
	}
	r := u.runner
	ctx, cancel := context.WithCancelCause(r.ctx)
	s := newStream(cancel, func() {
		r.agent.post(false, func(m *reporter.Machine, now time.Time) { m.Arriving(now, u.member.ID) })
	})
	u.stream, u.dialledAt = s, now
	r.aside.Go(func() {
		err := u.serve(ctx, s)
		s.end(err)
		r.agent.post(false, func(m *reporter.Machine, now time.Time) {
			if u.stream = nil; !errors.Is(err, errIdle) {
				m.Lost(now, u.member.ID)
				u.complain(now, &u.failedAt, err)
			}
		})
	})
}

// serve runs a stream, outside the turns, and returns why it has ended.
func (u *uplink) serve(ctx context.Context, s *stream) error {
	r := u.runner
	config := r.identity().Client(u.member.Key.Public().Array())
	config.NextProtos = []string{receipt.SwitchProtocol}
	u.ticket.Use(config)
	conn, err := s.connect(ctx, r.agent.config.Dial, u.member.SwitchAddress, config)
	if err != nil {
		return err
	}
	distance := transport.RoundTrip(conn.NetConn())
	r.agent.post(false, func(m *reporter.Machine, _ time.Time) { m.Measured(u.member.ID, distance) })
	defer conn.NetConn().Close()
	return s.read(ctx, conn, func(frame []byte) {
		// One message for each turn, so that a controller that floods cannot keep another's receipt waiting.
		var wait time.Duration
		r.turn(func(_ *reporter.Machine, now time.Time) {
			u.receive(now, frame, nil)
			wait = u.ahead(now)
		})
		time.Sleep(wait)
	})
}

// ahead returns for how long the controller has sent more than is read.
func (u *uplink) ahead(now time.Time) time.Duration {
	return u.reading.Ahead(now) - readBurst
}

// receive takes a datagram's message, which is lent and is decoded into room, or with no room a stream's.
func (u *uplink) receive(now time.Time, frame []byte, room *pb.HomeMessage) {
	u.reading.Spend(now, max(len(frame), minMessage), readRate)
	err := u.runner.take(now, frame, room, func(m *pb.HomeMessage) error {
		if m.Echo != 0 && room != nil && u.link != nil {
			u.silence = silence{echoed: true}
			u.link.Stay()
		}
		return u.runner.machine.Receive(now, u.member.ID, m)
	})
	if err != nil {
		u.complain(now, &u.liedAt, fmt.Errorf("false or malformed message: %w", err))
	}
}

func (u *uplink) complain(now time.Time, last *time.Time, err error) {
	if !errors.Is(err, errIdle) && u.runner.ctx.Err() == nil && now.Sub(*last) > complainEvery {
		*last = now
		u.runner.agent.config.Observer.Problem(u.member.ID, fmt.Errorf("controller %s: %w", u.member.Name, err))
	}
}

// take decodes a controller's message, has the machine receive it, and installs its decision. The frame is copied into
// message, or kept if that is nil.
func (r *runner) take(now time.Time, frame []byte, message *pb.HomeMessage, receive func(*pb.HomeMessage) error) error {
	decode := (*pb.HomeMessage).UnmarshalVT
	if message == nil {
		message, decode = new(pb.HomeMessage), (*pb.HomeMessage).UnmarshalVTUnsafe
	}
	if len(frame) > lightMessage {
		if _, err := transport.Weigh(frame, message.ProtoReflect().Descriptor(), 2*receipt.MaxHomeMessage); err != nil {
			return err
		}
	}
	if err := decode(message, frame); err != nil {
		return err
	}
	if err := receive(message); err != nil || message.Decision == nil {
		return err
	}
	return r.install(now, message.Decision)
}

// receiveAnswer takes what the neighbours have brought. Nobody can be blamed if it is false.
func (r *runner) receiveAnswer(now time.Time, raw []byte) {
	if err := r.take(now, raw, nil, func(m *pb.HomeMessage) error { return r.machine.ReceiveAnswer(now, m) }); err != nil {
		r.lies.Do(func() {
			r.agent.config.Observer.Problem(0, fmt.Errorf("a false answer has come through a neighbour: %w", err))
		})
	}
}
