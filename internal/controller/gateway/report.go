package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// bytesPerWork estimates a report's work before it is decoded. It is about right for link-ups,
	// and a little high for flows.
	bytesPerWork = 8
	// maxDetail bounds the text of a refusal.
	maxDetail = 256
)

// awaited is a report whose receipt the switch waits for.
type awaited struct {
	at evidence.Position
	// ports spans its link-ups, if it has any and has been decoded.
	ports *pb.PortSpan
}

// report takes a report, and returns the work that the switch is charged for it.
func (s *session) report(raw []byte, isCopy bool, waitedFor ident.Member) (evidence.Work, error) {
	sw, at := peek(raw)
	g, size := s.gateway, evidence.Work(len(raw))
	if at.Boot != 0 && sw != s.sw && at.Boot < evidence.FirstBoot(g.config.Ring.Plan().Roster().LastRecovery) {
		return size / 256, nil // The recovery may have taken that number back. The switch learns of it from its first record.
	}
	if sw != s.sw || at.Boot == 0 {
		return 0, s.check(evidence.Parse(raw))
	}
	// The report is awaited before the stream is read, so that no commit can slip between. It stays
	// so if it is refused: another home may take it, and then withhold the receipt.
	s.await(awaited{at: at})
	if s.answeredAtOnce(at) {
		return size / 256, nil
	}
	work, now := evidence.SignatureWork+size/bytesPerWork, time.Now()
	if work > expressWork && !s.awaitTurn(ticket{at: at, work: work, since: now}) {
		return size / 256, nil
	}

	e, err := evidence.Parse(raw)
	if err := s.check(e, err); err != nil {
		return 0, err
	}
	var ports *pb.PortSpan
	for _, l := range e.Report.Links {
		ports = receipt.Widen(ports, strings.Clone(l.Own.Port)) // The name refers to the whole report.
	}
	if ports != nil {
		s.await(awaited{at, ports})
		if s.answeredAtOnce(at) { // The receipt may have left without them meanwhile.
			return e.Work(), nil
		}
	}
	r := heldReport{e, work, s, isCopy}
	if work > expressWork {
		g.gate.overtaken(now, r)
		s.submit(e)
		return e.Work(), nil
	}
	if waitedFor != 0 && g.config.Hedged != nil {
		g.config.Hedged(e.Report, waitedFor)
	}
	in, taken := g.gate.offer(make([]heldReport, 0, 2), now, r)
	if !taken {
		s.refuse(at, ErrBusy)
	}
	for _, r := range in {
		r.session.submit(r.entry)
	}
	return e.Work(), nil
}

// awaitTurn waits at the gate with a large report, and reports whether that is then still to be submitted.
func (s *session) awaitTurn(t ticket) bool {
	gate := &s.gateway.gate
	place := gate.apply(s.sw, t)
	if place != nil {
		s.in.beforeWaiting()
	}
	if place != nil && !place.wait(s.ctx) || s.answeredAtOnce(t.at) {
		gate.leave(s.sw, t.at)
		return false
	}
	return true
}

func (s *session) submit(e *evidence.Entry) {
	if !s.gateway.config.Submit(e) {
		s.refuse(e.Report.Position, ErrBusy)
	}
}

// answeredAtOnce gives a committed report its receipt, and refuses any other if the controller is stale.
func (s *session) answeredAtOnce(at evidence.Position) bool {
	ring := s.gateway.config.Ring
	fresh, _ := ring.Fresh()
	switch v := ring.Latest(); {
	case v != nil && at.Compare(v.View.Position(s.sw)) <= 0:
		s.nudge()
	case !fresh:
		s.refuse(at, ErrStale)
	default:
		return false
	}
	return true
}

func (s *session) check(e *evidence.Entry, err error) error {
	switch {
	case err != nil:
		return err
	case e.Report == nil:
		return fmt.Errorf("a switch may send only reports, not entries of kind %d", e.Kind)
	case e.Report.Switch != s.sw:
		return fmt.Errorf("the report is of switch %d, not of its sender", e.Report.Switch)
	}
	return nil
}

// peek reads a report's switch and position, and leaves its observations undecoded. The position
// is zero if raw is no report.
func peek(raw []byte) (ident.Switch, evidence.Position) {
	const bodyAt, switchField, bootField, seqField = 1 + keys.SignatureSize, 1, 3, 4
	if len(raw) < bodyAt || evidence.Kind(raw[0]) != evidence.KindReport {
		return 0, evidence.Position{}
	}
	var numbers [seqField + 1]uint64
	for rest := raw[bodyAt:]; len(rest) > 0; {
		field, kind, tagSize := protowire.ConsumeTag(rest)
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return 0, evidence.Position{}
		}
		if kind == protowire.VarintType && field <= seqField {
			numbers[field], _ = protowire.ConsumeVarint(rest[tagSize:])
		}
		rest = rest[size:]
	}
	return ident.Switch(numbers[switchField]), evidence.Position{Boot: numbers[bootField], Seq: numbers[seqField]}
}

func (s *session) await(a awaited) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gateway.expectant.add(s.sw)
	if i := slices.IndexFunc(s.awaited, func(o awaited) bool { return o.at == a.at }); i < 0 {
		s.awaited = push(s.awaited, a, maxAwaited)
	} else if a.ports != nil {
		s.awaited[i] = a
	}
}

func (s *session) refuse(at evidence.Position, why error) {
	if errors.Is(why, view.ErrReplayed) {
		s.streamMoved()
		return
	}
	s.notify(refusalOf(at, why))
	if errors.Is(why, ErrStale) {
		s.gateway.enlist(s.gateway.refused, s)
	}
}

func refusalOf(at evidence.Position, why error) *pb.HomeMessage {
	refusal := &pb.ReportRefusal{Boot: at.Boot, Seq: at.Seq}
	switch {
	case errors.Is(why, ErrStale):
		refusal.Reason = pb.RefusalReason_REFUSAL_REASON_STALE
	case errors.Is(why, ErrBusy):
		refusal.Reason = pb.RefusalReason_REFUSAL_REASON_BUSY
	default:
		refusal.Reason, refusal.Detail = pb.RefusalReason_REFUSAL_REASON_INVALID, fmt.Sprintf("%.*v", maxDetail, why)
	}
	return &pb.HomeMessage{Kind: &pb.HomeMessage_Refusal{Refusal: refusal}}
}
