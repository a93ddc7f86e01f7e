package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// uplink puts the stream's reports and the other parts' queries in the outbox, for the controllers that the courier names.
type uplink struct {
	*shared
	courier  *courier
	outbox   *outbox
	relaying *relaying
	stream   *stream
}

// strained reports whether the cluster has lately had no credit to give, so that a neighbour's report is likely to wait.
func (u *uplink) strained() bool {
	return u.outbox.backlog > 0 || u.courier.strainedSince(u.now.Add(-checkLimit))
}

// pace fits the courier's times to the switch's number.
func (u *uplink) pace() {
	c, number, seldom := u.courier, u.stream.id, probeSeldom
	if u.config.Installs {
		seldom = probeForRules
	}
	c.number, c.idle = number, min(probeOften+time.Duration(number)*time.Duration(1+number/witnesses)*probePerSwitch, seldom)
	if c.sounding.pause, c.trial.pause = unnumberedPause, unnumberedPause; u.stream.enrolled {
		c.sounding, c.trial = cure{pause: min(soundEvery+time.Duration(number)*soundPerSwitch, cureLimit)}, cure{pause: min(time.Duration(number)*trialPerSwitch, cureLimit)}
	}
}

// repeatTo gives a controller the reports that it has missed, if it is the carrier or a standby.
func (u *uplink) repeatTo(id ident.Member) {
	if order := u.courier.order(u.now); slices.Contains(order, uint32(id)) {
		for _, r := range u.stream.window[:u.outbox.sent] {
			if !r.isBulk() {
				u.sendReport(id, r, order)
			}
		}
	}
}

// failedBy spares bulk its wait, since no standby has it.
func (u *uplink) failedBy(id ident.Member) {
	if slices.ContainsFunc(u.stream.window, (*report).isBulk) {
		u.courier.giveUpOn(u.now, id)
		u.stream.forgetCopies(func(holder ident.Member) bool { return holder == id })
	}
}

// spent returns how long the oldest report that is timed has waited. Receipts for those before it give it no new wait, or a liar
// would hand them out one by one.
func (u *uplink) spent() time.Duration {
	for _, r := range u.stream.window {
		if !r.timedFrom.IsZero() {
			return u.now.Sub(r.timedFrom)
		}
	}
	return 0
}

// sendReports sends those that have not gone out. Of bulk, a retry has only the first report, unless a link-down waits behind it.
func (u *uplink) sendReports() {
	s, o := u.stream, u.outbox
	if o.sent == len(s.window) {
		return
	}
	all := u.courier.order(u.now)
	for _, r := range s.window[o.sent:] {
		if u.courier.tries > 0 && slices.ContainsFunc(s.window[:o.sent], (*report).isBulk) && s.downsUnderWay() == 0 {
			return
		}
		order := all
		if r.isBulk() {
			if order = all[:1]; !u.courier.table.byDatagrams && !r.mayCopy(u.now, ident.Member(all[0]), u.courier.homes) {
				order = nil
			}
		}
		for i, id := range order {
			// A quiet controller does all that a retry would ask for, if the report has reached it. So the carrier gets one more copy.
			k := u.courier.find(ident.Member(id))
			if r.carrier == 0 || r.isBulk() && !k.quiet(u.now) || !r.isBulk() && (i == 0 && u.courier.tries == 1 || !u.courier.spares(u.now, k)) {
				u.sendReport(ident.Member(id), r, order)
			}
		}
		if r.saysDown() || !slices.ContainsFunc(s.window[:o.sent+1], (*report).isBulk) {
			r.timedFrom = u.now
		}
		r.carrier, o.sent = ident.Member(all[0]), o.sent+1
	}
}

func (u *uplink) sendReport(to ident.Member, r *report, order []uint32) {
	message := u.outbox.to(to, r.isBulk() && !u.courier.table.byDatagrams, len(r.entry))
	message.Late, message.Patient = u.outbox.late, u.courier.patience() > 0
	message.Reports, message.Order = append(message.Reports, r.entry), order
	u.observer.Sent(to, r.at)
}

// servedBy takes word of a receipt. If the first carrier was only slow, it still has the bulk that a retry has left out.
func (u *uplink) servedBy(id ident.Member) {
	c, o, bulk := u.courier, u.outbox, slices.ContainsFunc(u.stream.window, (*report).isBulk)
	if c.tries > 0 && c.table.excused && slices.ContainsFunc(u.stream.window[o.sent:], func(r *report) bool { return r.carrier == id }) {
		for o.sent < len(u.stream.window) && u.stream.window[o.sent].carrier == id {
			o.sent++
		}
	} else if bulk {
		id = 0 // A table stays with its lender.
	}
	c.served(u.now, id)
}

// ask asks the carrier. If it has been asked before it may be silent, behind or lying, so the standbys are asked too.
func (u *uplink) ask(q *pb.RecordQuery, again bool) {
	if u.relaying.ask(q); !again {
		u.outbox.query(u.courier.carrier(), q)
		return
	}
	for _, id := range u.courier.informants(u.now) {
		u.outbox.query(id, q)
	}
	u.outbox.sound(u.now)
}

// askAll is for small answers that something waits for: the first good one counts.
func (u *uplink) askAll(q *pb.RecordQuery) { u.ask(q, true) }
