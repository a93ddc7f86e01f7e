package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	dialTimeout = 15 * time.Second
	// handshakeTimeout is on top of the time that a home may keep a caller waiting.
	handshakeTimeout = 5 * time.Second
	// steady is how long a connection must last for the pause to start again from redialFirst.
	steady = 10 * time.Second
	// A home is read at readRate bytes a second, so its proofs take a few percent of a core at most.
	// A message counts as minMessage at least.
	readRate, minMessage = 4 << 20, 2 << 10
	// measureEvery is how often at most the distance to a home is read again.
	measureEvery = time.Second
	// No message of up to lightMessage bytes can decode to more memory than one may take.
	lightMessage = 8 << 10
)

// home dials one controller, again and again.
type home struct {
	homes  *homes
	member *cert.Member
	cancel context.CancelFunc
	ticket transport.Ticket
	// current and retired are used in the runner's turns.
	current *connection
	retired bool
}

func (h *home) is(m *cert.Member) bool {
	return h.member.ID == m.ID && h.member.SwitchAddress == m.SwitchAddress && h.member.Key.Public() == m.Key.Public()
}

func (h *home) isScout() bool { return h.homes.scout.Load() == uint32(h.member.ID) }

func (h *home) run(ctx context.Context, spread time.Duration) {
	for reported, rest := "", time.Duration(0); ; {
		if !h.homes.redials.wait(ctx, rest, spread) {
			return
		}
		began, bound := time.Now(), spread
		c, err := h.connect(ctx, func(ctx context.Context) {
			// A scout's dial is left to TCP. Scouts that are cut off would otherwise all be called as the cut ends.
			for more := true; more; more = h.homes.redials.wait(ctx, redialFirst, bound) && h.isScout() {
				bound = min(max(2*bound, redialFirst), redialLimit)
			}
		})
		if errors.Is(err, errMorePressing) {
			rest, spread = 0, 0
			continue
		}
		if rest = 0; err == nil {
			err = h.serve(ctx, c)
		} else if h.isScout() {
			rest = scoutRest
		} else if h.homes.agent.Status().Connected == 0 {
			rest = h.homes.redials.rest(time.Now())
		}
		if c != nil && time.Since(began) > steady {
			spread, reported = 0, ""
		}
		if ctx.Err() == nil && !errors.Is(err, errLessPressing) && err.Error() != reported {
			reported = err.Error()
			h.complain(err)
		}
		spread = min(max(2*spread, redialFirst), redialLimit)
	}
}

func (h *home) complain(err error) {
	a := h.homes.agent
	a.post(false, func(*reporter.Machine, time.Time) {
		a.config.Observer.Problem(h.member.ID, fmt.Errorf("controller %s: %w", h.member.Name, err))
	})
}

// serve reads a connection, and returns why it ended.
func (h *home) serve(ctx context.Context, c *connection) error {
	hs, a := h.homes, h.homes.agent
	defer hs.calls.closed()
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	a.post(false, func(m *reporter.Machine, now time.Time) { hs.attach(m, now, h, c) })
	defer a.post(false, func(m *reporter.Machine, now time.Time) {
		hs.detach(m, now, h)
		hs.dropIfRetired(m, now, h)
	})

	limiter := rate.NewLimiter(readRate, 2*receipt.MaxHomeMessage)
	var measuredAt time.Time
	for {
		frame, err := transport.ReadFrame(c.conn, receipt.MaxHomeMessage)
		if err != nil {
			return err
		}
		if err := limiter.WaitN(ctx, max(len(frame), minMessage)); err != nil {
			<-ctx.Done() // The wait would outlast its deadline.
			return err
		}
		message := new(pb.HomeMessage)
		if err := decode(frame, message); err != nil {
			return fmt.Errorf("malformed message: %w", err)
		}
		// One message for each turn, so that a home that floods cannot keep another's receipt waiting.
		hs.runner.turn(func(m *reporter.Machine, now time.Time) {
			if h.current != c {
				return
			}
			if now.Sub(measuredAt) > measureEvery {
				measuredAt = now
				m.Measured(h.member.ID, transport.RoundTrip(c.eager.Conn))
			}
			if err := hs.runner.receive(now, h.member.ID, message); err != nil {
				h.complain(fmt.Errorf("false or malformed message: %w", err))
				hs.detach(m, now, h)
			}
		})
		if !a.awaitsHome() {
			c.watchdog.Answered()
		}
	}
}

type decodable interface {
	proto.Message
	UnmarshalVTUnsafe([]byte) error
}

// decode refuses a message that would take too much memory.
func decode(frame []byte, message decodable) error {
	if len(frame) > lightMessage {
		if _, err := transport.Weigh(frame, message.ProtoReflect().Descriptor(), 2*receipt.MaxHomeMessage); err != nil {
			return err
		}
	}
	return message.UnmarshalVTUnsafe(frame)
}
