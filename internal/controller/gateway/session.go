package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxAwaited, maxQueries and maxNotices bound what a session is owed. A switch that keeps to the
	// window never meets them, and asks again if it does.
	maxAwaited = 2 * evidence.Window
	maxQueries = 8
	maxNotices = 2 * evidence.Window

	// weightPerWork is the decoded memory that a unit of work pays for.
	weightPerWork = 64
)

var switchMessage = new(pb.SwitchMessage).ProtoReflect().Descriptor()

// session is one connection of a switch.
type session struct {
	gateway  *Gateway
	conn     *tls.Conn
	frames   transport.FrameReader
	in       *inlet
	pollLoop *pollLoop
	// pollID is guarded by the poll loop.
	pollID uint64
	// listed and holdTicket are guarded by the gateway.
	listed     bool
	holdTicket uint32
	// hold says that the session is in the holdLine.
	hold    atomic.Bool
	sw      ident.Switch
	name    string
	key     transport.Key
	limiter *rate.Limiter
	ctx     context.Context
	cancel  context.CancelFunc

	mu      sync.Mutex
	greeted bool
	awaited []awaited
	queries []*pb.RecordQuery
	// notices holds refusals and resumptions, in order.
	notices []*pb.HomeMessage
	// decision is the newest that has not been sent, if the switch installs any.
	installs bool
	decision func() *pb.Decision
	// answers has those to the polls that the switch carries, encoded.
	answers []byte
	// holds is the switch's last word on what it has been proved.
	holds *pb.Holdings
	// newsDue says that it is the session's turn to be told what is new.
	newsDue bool
	// minds is the peer whose silence the switch wants to hear of, and toldSilent what it last heard.
	minds      uint32
	toldSilent []uint32
	// writing says that the session has, or waits for, a writer, and again that it needs another turn.
	writing, again bool

	// These belong to the writer. The hello sets them before there is one.
	epoch               uint64
	excused, welcomed   bool
	told                news
	crowded, toldToHold bool
	// heard is the holdings that it last took in. plan and wiring are the two that it last compared, and
	// boot the last that ousted the switch's.
	heard  *pb.Holdings
	plan   *plan.Plan
	wiring []byte
	boot   uint64
}

func (s *session) close() {
	s.cancel()
	_ = s.in.Close() // TLS's farewell could block.
}

// read takes messages until the connection ends, the switch sends bad input, or a poll loop takes over.
func (s *session) read() {
	for s.in.spent = false; ; {
		s.in.between = true
		frame, err := s.frames.Read(s, receipt.MaxSwitchMessage)
		if errors.Is(err, errIdle) {
			if s.in.bell != nil {
				s.in.bell.WhenReadable(s.read)
				return
			}
			if s.in.relieve != nil || s.pollLoop.take(s) {
				return
			}
			s.in.socket = nil
			continue
		}
		var work evidence.Work
		if err == nil {
			work, err = s.receive(frame)
		} else if !errors.Is(err, transport.ErrFrameSize) {
			break
		}
		if err != nil {
			s.gateway.config.Offence("switch "+s.name, err)
			break
		}
		if !s.charge(poll.MessageWork + work) {
			break
		}
	}
	s.close()
}

// Read reads part of a frame.
func (s *session) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	if s.in.between = s.in.between && n == 0; n > 0 && errors.Is(err, errIdle) {
		err = nil // TLS has looked past the bytes that it gives.
	}
	return n, err
}

// charge waits until the switch's token bucket covers some work. It returns false if the session ends first.
func (s *session) charge(work evidence.Work) bool {
	if s.limiter.AllowN(time.Now(), int(work)) {
		return s.ctx.Err() == nil
	}
	s.in.beforeWaiting()
	return s.limiter.WaitN(s.ctx, int(work)) == nil
}

func (s *session) receive(frame []byte) (evidence.Work, error) {
	if report, ok := onlyReport(frame); ok && s.greeted {
		return s.report(report, false, 0)
	}
	// Two bytes can make a part, which costs far more to decode than the little that the message may turn out to mean.
	weight, err := transport.Weigh(frame, switchMessage, math.MaxInt)
	if err != nil {
		return 0, fmt.Errorf("malformed message: %w", err)
	}
	if !s.charge(min(evidence.Work(weight/weightPerWork), workBurst/2)) {
		return 0, nil
	}
	var message pb.SwitchMessage
	if err := message.UnmarshalVTUnsafe(frame); err != nil {
		return 0, fmt.Errorf("malformed message: %w", err)
	}
	// Only this goroutine writes greeted.
	if (message.GetHello() != nil) == s.greeted {
		return 0, errors.New("a connection has one hello, at its start")
	}
	switch kind := message.Kind.(type) {
	case *pb.SwitchMessage_Hello:
		return poll.PageWork, s.hello(kind.Hello)
	case *pb.SwitchMessage_Report:
		return s.report(kind.Report, message.Copy, ident.Member(message.WaitedFor))
	case *pb.SwitchMessage_Query:
		return s.query(kind.Query)
	case *pb.SwitchMessage_Testimony:
		return s.testimony(kind.Testimony), nil
	case *pb.SwitchMessage_Holds:
		return s.setHoldings(kind.Holds)
	case *pb.SwitchMessage_Contest:
		return s.contest(kind.Contest)
	case *pb.SwitchMessage_Relayed:
		s.relayed(kind.Relayed)
	case *pb.SwitchMessage_Mind:
		s.mind(kind.Mind)
	}
	return 0, nil // A later release may have more to say.
}

// onlyReport decodes the usual message, which holds a report and nothing else, with no allocation.
func onlyReport(message []byte) ([]byte, bool) {
	const reportField = 2
	field, kind, n := protowire.ConsumeTag(message)
	if field != reportField || kind != protowire.BytesType {
		return nil, false
	}
	report, size := protowire.ConsumeBytes(message[n:])
	return report, n+size == len(message)
}

func (s *session) hello(h *pb.SwitchHello) error {
	if _, err := s.setHoldings(h.Holds); err != nil {
		return err
	}
	if err := s.gateway.witness(h.Newest); err != nil {
		return fmt.Errorf("the hello's certificate: %w", err)
	}
	s.question(h.Roster)
	s.epoch, s.told.epoch = h.Epoch, h.Epoch
	s.owe(func() { s.greeted, s.installs = true, h.Installs })
	return nil
}

// setHoldings returns the work of the records that a difference would call for.
func (s *session) setHoldings(h *pb.Holdings) (evidence.Work, error) {
	if err := receipt.CheckHoldings(h); err != nil {
		return 0, err
	}
	// A copy lets go of the frame, and of whatever else was in it.
	h = &pb.Holdings{Wiring: slices.Clone(h.GetWiring()), Convicted: h.GetConvicted(), Boot: h.GetBoot()}
	s.owe(func() { s.holds = h })
	return min(2*poll.PageWork+s.neighboursWork(), workBurst/2), nil
}

func (s *session) contest(raw []byte) (evidence.Work, error) {
	e, err := evidence.Parse(raw)
	if err != nil {
		return 0, err
	}
	if v := s.gateway.config.Ring.Latest(); v != nil && poll.Contests(v.View, s.sw, e) {
		s.gateway.config.Submit(e) // The switch sends it again if there is no room.
	}
	// A false one is verified by itself, and has no place in a stream that would bound its like.
	return e.Work() + poll.PageWork, nil
}

func (s *session) neighboursWork() evidence.Work {
	return poll.KeyWork * evidence.Work(len(s.gateway.config.Ring.Plan().LinksOf(s.sw)))
}

func (s *session) query(q *pb.RecordQuery) (evidence.Work, error) {
	if err := receipt.CheckScope(q.GetScope()); err != nil {
		return 0, err
	}
	work := poll.WorkOf(q.GetScope())
	if q.GetNeighbours() {
		work += s.neighboursWork()
	}
	s.owe(func() {
		// A switch soon repeats its other queries, but waits seconds for a page of a survey.
		if i := slices.IndexFunc(s.queries, isMinor); i >= 0 && len(s.queries) == maxQueries {
			s.queries = slices.Delete(s.queries, i, i+1)
		}
		s.queries = push(s.queries, q, maxQueries)
	})
	return min(work, workBurst/2), nil
}

// isMinor reports whether a query is for anything but a page of all the switch's ports or flows.
func isMinor(q *pb.RecordQuery) bool {
	ports := q.GetScope().GetPorts()
	return q.GetScope().GetFlows() == nil && (ports == nil || ports.Last != "")
}

func (s *session) resume() { s.notify(&pb.HomeMessage{Kind: &pb.HomeMessage_Resume{Resume: true}}) }

func (s *session) notify(m *pb.HomeMessage) {
	s.owe(func() { s.notices = push(s.notices, m, maxNotices) })
}

// streamMoved sends a receipt, if the switch waits for one here.
func (s *session) streamMoved() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.awaited) > 0 {
		s.gateway.expectant.add(s.sw) // It may wait for later reports too.
		s.wakeWriter()
	}
}

func (s *session) tell() { s.owe(func() { s.newsDue = true }) }

// nudge has the writer look for anything that the switch is owed.
func (s *session) nudge() { s.owe(func() {}) }

// owe runs note under the session's lock, and has the writer act on it.
func (s *session) owe(note func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note()
	s.wakeWriter()
}

func (s *session) wakeWriter() {
	if s.again = true; s.greeted && !s.writing && s.ctx.Err() == nil {
		s.writing = true
		s.gateway.crew.add(s)
	}
}

// push appends an item, and drops the oldest if there are then more than limit.
func push[T any](items []T, item T, limit int) []T {
	if len(items) == limit {
		items = slices.Delete(items, 0, 1)
	}
	return append(items, item)
}
