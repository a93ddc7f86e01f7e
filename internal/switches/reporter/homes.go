package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// busyPause is the first pause after a home was busy. It doubles.
	busyPause, busyLimit = 40 * time.Millisecond, 2 * time.Second
	// stalePause is how long a stale home is left alone if it never says that it is fresh again.
	stalePause = 20 * time.Second
	// starvedAfter is how long a report waits for too few homes before the others are dialled in a hurry:
	// the favourite's head start, and time for the rest to answer.
	starvedAfter = HedgeAfter + 80*time.Millisecond
)

// homeSet is the switch's connections.
type homeSet struct {
	// all holds the connected controllers, in the order that they connected.
	all    []*home
	choice Chooser
	// standingsAt is the version that the chooser's list of the convicted is from.
	standingsAt stamp
	// lonelySince is zero while some controller is connected, and blockedSince while the switch is not blocked.
	lonelySince, blockedSince time.Time
	scout                     scouting
	// loaded says that the present boot is over.
	loaded bool
	// hedgeAt is when more homes get the window.
	hedgeAt time.Time
	// joinedAt is when the newest connection was made.
	joinedAt time.Time
	// returnAt is when a switch in a crowded cluster goes back to its nearest home.
	returnAt    time.Time
	remeasuring remeasuring
}

// home is one connection.
type home struct {
	id ident.Member
	// sent is how many reports of the window it has been sent, and limit how many it may be.
	sent, limit int
	pausedUntil time.Time
	stale       bool
	// hold is its last word on whether changes should wait unsigned.
	hold bool
	// busy counts its recent refusals for lack of room.
	busy int
	// strainedAt is when it last refused a report as busy or stale, and staleAt when it last said that it was stale, or no longer.
	strainedAt, staleAt time.Time
}

// calm reports whether the home has lately taken all that it was sent. Only such a home's proofs say
// anything about a stream that does not move.
func (h *home) calm(now time.Time) bool { return h == nil || now.Sub(h.strainedAt) > 2*resendLimit }

func (hs *homeSet) connected() int { return len(hs.all) }

func (hs *homeSet) find(id ident.Member) *home {
	if i := slices.IndexFunc(hs.all, func(h *home) bool { return h.id == id }); i >= 0 {
		return hs.all[i]
	}
	return nil
}

// allBusy reports whether the cluster seems overloaded, which a new boot would only make worse.
func (hs *homeSet) allBusy() bool {
	return !slices.ContainsFunc(hs.all, func(h *home) bool { return h.busy == 0 })
}

// room returns how many unconfirmed reports the most willing home would take.
func (hs *homeSet) room(now time.Time) (room int) {
	for _, h := range hs.all {
		if !now.Before(h.pausedUntil) {
			room = max(room, h.limit)
		}
	}
	return room
}

// confirmed notes that the oldest n reports have left the window.
func (hs *homeSet) confirmed(n int) {
	for _, h := range hs.all {
		h.sent, h.limit, h.busy = max(h.sent-n, 0), min(h.limit+n, evidence.Window), max(h.busy-1, 0)
	}
}

// Connected says that there is a new connection to a controller.
func (m *Machine) Connected(now time.Time, id ident.Member) {
	m.Disconnected(now, id)
	h := &home{id: id, limit: evidence.Window}
	if m.homes.scout.member != 0 {
		h.strainedAt = now // It has missed whatever strain the switch has waited through.
	}
	m.homes.all = append(m.homes.all, h)
	m.homes.choice.Connected(id)
	m.homes.lonelySince, m.homes.joinedAt = time.Time{}, now
	hello := &pb.SwitchHello{Epoch: m.lineage.Roster().Epoch, Roster: m.lineage.Roster().Hash[:], Installs: m.config.Installs, Holds: m.holds(), Newest: m.stream.witness.show()}
	m.out.Send = append(m.out.Send, Envelope{id, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Hello{Hello: hello}}})
	m.testify(id)
	m.survey.askAgain(now)
	m.remeasureSoon()
	m.recheckPorts()
}

// Disconnected says that the connection to a controller has ended.
func (m *Machine) Disconnected(now time.Time, id ident.Member) {
	m.now = now
	hs := &m.homes
	hs.all = slices.DeleteFunc(hs.all, func(h *home) bool { return h.id == id })
	hs.choice.Disconnected(id)
	m.out.Send = slices.DeleteFunc(m.out.Send, func(e Envelope) bool { return e.To == id })
	if len(hs.all) == 0 && hs.lonelySince.IsZero() {
		hs.lonelySince = now
	}
}

// Measured gives the shortest round trip that the connection to a controller has shown.
func (m *Machine) Measured(id ident.Member, roundTrip time.Duration) {
	m.homes.choice.Measured(id, roundTrip)
}

func (m *Machine) ownHomes() []*cert.Member {
	return Homes(m.lineage.Roster(), m.config.Key.Public(), m.homes.choice.convicted)
}

func (m *Machine) chooseHomes() {
	roster, scout := m.lineage.Roster(), &m.homes.scout
	m.homes.choice.SetFaults(roster.F())
	m.out.Homes = m.ownHomes()
	if member := roster.Member(scout.member); member != nil && !slices.Contains(m.out.Homes, member) {
		m.out.Homes = append(m.out.Homes, member)
	} else {
		scout.member = 0
	}
	m.out.Scout = scout.member
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func (m *Machine) homesWake() (wake time.Time) {
	if wake = m.scoutAt(); len(m.homes.all) == 0 {
		return wake
	}
	for _, h := range m.homes.all {
		if h.pausedUntil.After(m.now) {
			wake = earliest(wake, h.pausedUntil)
		}
	}
	if at := m.starvedAt(); at.After(m.now) {
		wake = earliest(wake, at)
	}
	return earliest(wake, m.homes.hedgeAt, m.homes.remeasuring.at)
}

// starvedAt returns when the switch will have waited too long for the homes in reach, which may all be liars.
// It is zero if the switch does not wait, or if they are enough to include an honest one and no scout is missing.
func (m *Machine) starvedAt() time.Time {
	hs, since := &m.homes, m.waitingSince()
	lacks := len(hs.all) <= m.lineage.Roster().F() || hs.scout.tries > 0 && hs.find(hs.scout.member) == nil
	if since.IsZero() || len(hs.all) == 0 || !lacks {
		return time.Time{}
	}
	return latest(since, hs.joinedAt).Add(starvedAfter)
}

func (m *Machine) sendReports() {
	window, hs := m.stream.window, &m.homes
	hs.choice.AskToMind(func(e Envelope) { m.out.Send = append(m.out.Send, e) })
	for _, h := range hs.all {
		h.stale = h.stale && m.now.Before(h.pausedUntil)
	}
	if hs.hedgeAt = (time.Time{}); len(window) > 0 {
		m.returnToNearest(&window[0].Offer)
		hs.hedgeAt = hs.choice.Pick(m.now, &window[0].Offer, m.roomAt, m.sendWindow)
	}
}

func (m *Machine) roomAt(id ident.Member) Room {
	switch h := m.homes.find(id); {
	case m.now.Before(h.pausedUntil):
		return NoRoom
	case len(m.stream.window) > h.limit:
		return RoomForSome
	}
	return RoomForAll
}

// sendWindow sends a home the reports that it lacks and would take.
func (m *Machine) sendWindow(id ident.Member) {
	h, window := m.homes.find(id), m.stream.window
	for ; !m.now.Before(h.pausedUntil) && h.sent < min(len(window), h.limit); h.sent++ {
		r := window[h.sent]
		message := r.message
		if m.heldElsewhere(h) {
			message = &pb.SwitchMessage{Kind: message.Kind, Copy: true}
			if h.sent == 0 {
				message.WaitedFor = uint32(r.waitedFor(m.now))
			}
		}
		r.Sent(m.now, id)
		m.out.Send = append(m.out.Send, Envelope{id, message})
		m.observer.Sent(id, r.at)
	}
}

// heldElsewhere reports whether a home can leave the report that it is to be sent next to another, which has
// not refused it and which this one hears from.
func (m *Machine) heldElsewhere(h *home) bool {
	c := &m.homes.choice
	return slices.ContainsFunc(m.homes.all, func(o *home) bool { return o.sent > h.sent && !c.find(h.id).misses(c.find(o.id)) })
}

// resend sends the oldest report again, as the others may only be queued behind it, and asks
// for proof of how far the stream has come.
func (m *Machine) resend() {
	m.relaying.ask(&pb.RecordQuery{})
	for _, h := range m.homes.all {
		if h.sent, h.limit = 0, 1; !h.stale {
			m.ask(h, &pb.RecordQuery{})
		}
	}
}

func (m *Machine) refused(h *home, r *pb.ReportRefusal) {
	at := evidence.Position{Boot: r.Boot, Seq: r.Seq}
	i := slices.IndexFunc(m.stream.window, func(r *report) bool { return r.at == at })
	if i >= 0 || !m.stream.enrolled { // A home that has no record to give refuses the boot before it is signed.
		m.observer.Refused(h.id, r)
	}
	if i < 0 {
		return
	}
	switch r.Reason {
	case pb.RefusalReason_REFUSAL_REASON_STALE:
		h.sent, h.limit, h.stale, h.pausedUntil, h.strainedAt, h.staleAt = 0, 1, true, m.after(stalePause), m.now, m.now
	case pb.RefusalReason_REFUSAL_REASON_BUSY:
		h.sent, h.strainedAt = min(h.sent, i), m.now
		if !m.now.Before(h.pausedUntil) {
			h.limit, h.pausedUntil = max(i, 1), m.after(doubled(busyPause, h.busy, busyLimit))
			h.busy = min(h.busy+1, 8)
		}
	default: // The home may only lag behind the plan.
		h.sent, h.pausedUntil = min(h.sent, i), m.after(busyLimit)
	}
}

// resume starts gently, since thousands of switches hear it at once.
func (h *home) resume(now time.Time) {
	h.stale, h.staleAt, h.limit, h.pausedUntil = false, now, max(h.limit, 2), time.Time{}
}

func (m *Machine) ask(h *home, q *pb.RecordQuery) {
	if h.id == 0 { // What the neighbours bring has no connection.
		m.relaying.ask(q)
		return
	}
	m.out.Send = append(m.out.Send, Envelope{h.id, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Query{Query: q}}})
}

// askAll is for answers that something waits for: the first good one counts.
func (m *Machine) askAll(q *pb.RecordQuery) {
	m.relaying.ask(q)
	for _, h := range m.homes.all {
		m.ask(h, q)
	}
}

// askOne asks the favourite about some ports. If one of them has been asked about before, that home may
// be silent, behind or lying. All are then asked if a tag waits, and otherwise one at random.
func (m *Machine) askOne(q *pb.RecordQuery) {
	m.relaying.ask(q)
	favourite := m.homes.find(m.homes.choice.favourite)
	again := func(p *port) bool { return p.phase == checking && p.tries > 1 }
	if favourite != nil && !favourite.stale && !slices.ContainsFunc(m.ports.all, again) {
		m.ask(favourite, q)
		return
	}
	fresh := slices.DeleteFunc(slices.Clone(m.homes.all), func(h *home) bool { return h.stale })
	if len(fresh) > 1 && !slices.ContainsFunc(m.ports.all, func(p *port) bool { return again(p) && len(p.waiting) > 0 }) {
		fresh = fresh[m.random.IntN(len(fresh)):][:1]
	}
	for _, h := range fresh {
		m.ask(h, q)
	}
}

// recheckPorts ends the waits that grew while no home could answer.
func (m *Machine) recheckPorts() {
	for _, p := range m.ports.all {
		if len(p.waiting) > 0 {
			m.demandProof(p, checkAfter)
		}
	}
}
