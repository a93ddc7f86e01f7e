package delivery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxAwaited is more reports than a switch that keeps to its window has under way.
	maxAwaited = 2 * evidence.Window
	// maxDetail bounds the text of a refusal.
	maxDetail = 256
)

// report is a report that has not been decoded, let alone verified.
type report struct {
	raw []byte
	at  evidence.Position
}

// awaited is a report whose receipt is owed.
type awaited struct {
	report // Its bytes are kept only until it is carried here.
	// since is when it was first submitted, and sentAt when it last came.
	since, sentAt time.Time
	size          int
	class         class
	// copied says that another controller had it first, so its time here says nothing of the queue.
	copied bool
	// asked says that the switch has called it late.
	asked bool
}

// takeReports gives the receipt of those reports that are saved. It carries the others, or holds them if that is not its turn.
func (s *shard) takeReports(a *account, path Path, m *pb.SwitchMessage, before []uint32) error {
	for _, raw := range m.Reports {
		sw, at := peek(raw)
		if probeReports.Add(1); m.Late {
			probeLate.Add(1)
		}
		switch {
		case at.Boot != 0 && sw != a.sw && (at.Boot < evidence.FirstBoot(s.lineage.Roster().LastRecovery) || m.Epoch > s.plan.Roster().Epoch):
			// A recovery that only one of the two knows of may have changed the switch's number.
		case at.Boot == 0:
			return errors.New("a switch may send only reports")
		case sw != a.sw:
			return fmt.Errorf("the report is of switch %d, not of its sender", sw)
		case at.Compare(s.saved(sw)) <= 0:
			s.giveReceipt(a, path)
			probeSaved.Add(1)
		default:
			a.patient = m.Patient
			s.take(a, path, report{raw, at}, before, m.Late)
		}
	}
	return nil
}

func (s *shard) take(a *account, path Path, r report, before []uint32, late bool) {
	if r.at.Compare(a.newest) > 0 && (!late || a.newest.Compare(s.saved(a.sw)) <= 0) {
		a.newest, a.cameAt = r.at, s.now
	}
	writable := s.writable(s.now)
	if !writable {
		s.standby.freshSince = time.Time{}
		s.refuseAsStale(a, path, r.at)
	} else if wait := s.retryAfter(); wait > 0 && a.quietUntil.Sub(s.now) < wait/2 {
		s.reply(a, path)
	}
	switch {
	case writable && s.ableAmong(before) == 0 && (!late || len(before) > 0 || !s.shows(a.sw, r.at)):
		if s.carry(a, path, r, a.classFor(len(r.raw))) && len(before) > 0 {
			s.out.TakenUp++
		}
	case !writable && s.inOutage() && len(before) > 0: // All is late in an outage, which says nothing against the carrier.
		a.awaited = slices.DeleteFunc(a.awaited, func(w awaited) bool { return w.at == r.at && w.raw != nil })
		s.hold(a, path, r, before)
	case late:
		s.await(a, path, r).asked = true
		s.owe(a, path, r, before)
	default:
		s.hold(a, path, r, before)
	}
}

// shows reports whether another's lane has had a report.
func (s *shard) shows(sw ident.Switch, at evidence.Position) bool {
	i := s.slot(sw)
	return at.Compare(s.shown[i]) <= 0
}

// carry submits a report, unless it is malformed or overdraws. It does so each time that it is sent, since the replica may have had no room.
func (s *shard) carry(a *account, path Path, r report, c class) bool {
	if s.overdraws(a, r) {
		return false
	}
	e, err := evidence.Parse(r.raw)
	if err == nil && (e.Report.Switch != a.sw || e.Report.Position != r.at) {
		err = errors.New("the report's switch and position can be read in two ways")
	}
	if err != nil {
		s.out.Offences = append(s.out.Offences, Offence{a.sw, err})
		return false
	}
	s.charge(a, e.Work())
	if probeCarried.Add(1); c == spare {
		probeSpare.Add(1)
	}
	s.out.Submit = append(s.out.Submit, e)
	if w := s.await(a, path, r); w.raw != nil {
		w.raw, w.since, w.size, w.class, w.copied = nil, s.now, len(r.raw), c, c == spare || s.shows(a.sw, r.at)
		s.spend(a, len(r.raw))
	}
	return true
}

// overdraws reports whether a report goes beyond both its switch's credit and its window. Link-downs and retries may pass
// the credit, but nothing passes the window. Half of one more allows for receipts that other controllers have given sooner.
func (s *shard) overdraws(a *account, r report) bool {
	reports, bytes := 1, len(r.raw)
	for i := range a.awaited {
		if w := &a.awaited[i]; w.at == r.at && w.size > 0 {
			return false
		} else if w.size > 0 && w.at.Boot == r.at.Boot {
			reports, bytes = reports+1, bytes+w.size
		}
	}
	return reports > evidence.Window*3/2 && bytes > int(s.creditOf(a))
}

// await notes that a report's receipt is owed by that path.
func (s *shard) await(a *account, path Path, r report) *awaited {
	i := slices.IndexFunc(a.awaited, func(o awaited) bool { return o.at == r.at })
	if i < 0 {
		if len(a.awaited) == maxAwaited {
			a.awaited = slices.Delete(a.awaited, 0, 1)
		}
		i, a.awaited = len(a.awaited), append(a.awaited, awaited{report: r, since: s.now, copied: true})
	}
	a.replyTo, a.awaited[i].sentAt = path, s.now
	return &a.awaited[i]
}

// settle gives a switch its receipt, if a report that is carried here has been saved.
func (s *shard) settle(a *account) {
	n := len(a.awaited)
	if n == 0 {
		return
	}
	saved, carried, asked, dropped := s.saved(a.sw), false, false, false
	a.awaited = slices.DeleteFunc(a.awaited, func(r awaited) bool {
		if r.at.Compare(saved) > 0 {
			return false
		}
		if asked = asked || r.asked; r.raw == nil {
			s.out.Took, carried, dropped = append(s.out.Took, s.now.Sub(r.since)), true, dropped || r.class == spare
		}
		if !r.copied && !r.since.Before(s.progress.resumedAt) { // An outage is no queue.
			if s.progress.saved(s.now, r.since); r.class == express {
				s.credit.window.took(s.now.Sub(r.since), r.size)
			}
		}
		return true
	})
	if len(a.awaited) == n {
		return
	}
	switch s.recount(a); {
	case !carried && len(a.leftTo) > 0 && s.isQuiet(a):
		a.lacksReceipt = true
		s.remind(a)
	case carried || asked || s.isQuiet(a):
		s.giveReceipt(a, a.replyTo).message.Dropped = dropped
	}
}

// refused takes the replica's word that it does not hold a report. One for which it had no room goes on counting
// against the credit, and its receipt is still owed: a standby takes it up, or the switch sends it again.
func (s *shard) refused(r replica.Refusal) {
	report := r.Entry.Report
	if report == nil {
		return
	}
	switch a := s.find(report.Switch); {
	case a == nil || len(a.awaited) == 0 || errors.Is(r.Err, replica.ErrBusy) || errors.Is(r.Err, view.ErrReplayed):
	case errors.Is(r.Err, replica.ErrStale):
		s.hold(a, a.replyTo, reportOf(r.Entry), nil)
		s.refuseAsStale(a, a.replyTo, report.Position)
	default:
		if errors.Is(r.Err, view.ErrForged) {
			s.out.Offences = append(s.out.Offences, Offence{a.sw, r.Err})
		}
		a.awaited = slices.DeleteFunc(a.awaited, func(o awaited) bool { return o.at == report.Position })
		s.recount(a)
		s.reply(a, a.replyTo).message.Refusal = &pb.ReportRefusal{
			Reason: pb.RefusalReason_REFUSAL_REASON_INVALID, Boot: report.Boot, Seq: report.Seq, Detail: fmt.Sprintf("%.*v", maxDetail, r.Err),
		}
	}
}

func reportOf(e *evidence.Entry) report { return report{e.Raw, e.Report.Position} }

// refuseAsStale names the first report of a message that is refused, or none.
func (s *shard) refuseAsStale(a *account, path Path, at evidence.Position) {
	if m := s.reply(a, path).message; m.Refusal == nil {
		m.Refusal = &pb.ReportRefusal{Reason: pb.RefusalReason_REFUSAL_REASON_STALE, Boot: at.Boot, Seq: at.Seq}
		s.out.Stale++
	}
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
