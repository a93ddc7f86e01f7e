package lanes

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// leastCharge is the least that a batch takes of its lane's rate, as it costs an ack from everyone to everyone.
	leastCharge = Window / (2 * WindowBatches)
	// mostIDs bounds the ids that are sent in one message.
	mostIDs = 2048
)

// ackList holds the ids of batches that are held, and of others that f+1 have acked.
type ackList[P any] struct{ held, echoed []ID }

// acker gathers what a controller has to tell everyone.
type acker[P any] struct {
	ackList[P]
	cuts []*pb.PeerMessage
	// sent is when it last did, and due is when it must next, or Never.
	sent, due time.Duration
	// slowUntil is when the newest word of a peer that is behind lapses.
	slowUntil time.Duration
	// load is the length a second that the switches are known to send.
	load evidence.Work
}

func (t *Term[P]) onAcks(peer int, m *pb.Acks) error {
	if m.GetBehind() {
		t.acks.slowUntil = t.now + t.limits.Heartbeat
	}
	return cmp.Or(
		eachID(m.GetHeld(), func(id ID) { t.onAck(peer, id, true) }),
		eachID(m.GetEchoed(), func(id ID) { t.onAck(peer, id, false) }))
}

func (t *Term[P]) onAck(peer int, id ID, holds bool) {
	l := t.laneOf(id.Owner)
	if l == nil || l.passed(&id) {
		return
	}
	b := l.find(id)
	if b == nil {
		if l.acks[peer] >= t.limits.acks {
			return
		}
		b = t.add(l, id)
	}
	if t.count(l, b, peer, holds); !b.ackers.has(t.self) && b.ackers.count() >= t.weak {
		t.ack(l, b, b.content != nil)
	}
}

func (t *Term[P]) count(l *lane[P], b *batch[P], member int, holds bool) {
	if holds {
		b.holders.add(member)
	}
	if b.ackers.has(member) {
		return
	}
	b.ackers.add(member)
	l.acks[member]++
	if b.ackers.count() == t.quorum {
		b.dueAt, l.due = t.timedFrom(b), insert(l.due, b)
		t.lead.ripe += b.Length
	}
}

// ack makes the controller's own ack.
func (t *Term[P]) ack(l *lane[P], b *batch[P], holds bool) {
	if !b.ackers.has(t.self) {
		l.acked[b.to], l.stirred = b, true
		// Echoes are charged too, or an owner could draw on each voter's tokens with other batches.
		b.paid = t.charge(b)
		l.tokens.spend(t.now, b.paid, Window, t.rate(l))
	}
	if b.seal != nil {
		t.lead.ripe += b.Length
	}
	t.count(l, b, t.self, holds)
	t.acks.queue(b, holds)
	if holds && t.enclosable(b) {
		t.acks.sendBy(t.now + t.limits.Interval)
	} else {
		t.acks.sendBy(t.acks.sent + t.limits.Tick)
	}
}

// enclosable reports whether the leader can name a batch without its acks. They then wait for a vote to travel with.
func (t *Term[P]) enclosable(b *batch[P]) bool { return b.seal != nil && t.cuts.confirmed != nil }

func (a *acker[P]) sendBy(at time.Duration) { a.due = min(a.due, at) }

func (a *ackList[P]) queue(b *batch[P], holds bool) {
	if holds {
		a.held = append(a.held, b.ID)
	} else {
		a.echoed = append(a.echoed, b.ID)
	}
}

// SetLoad gives the length a second that the switches have lately sent, by a count that liars cannot raise.
func (t *Term[P]) SetLoad(load evidence.Work) { t.acks.load = load }

// rate returns the length a second that a lane is held to. Two lying lanes, full of a stolen key's true
// reports, could otherwise outrun the slowest honest voters. Under a load far past the promised rate the limit follows
// that load, or one slow controller would hold back the other six.
func (t *Term[P]) rate(l *lane[P]) evidence.Work {
	switch {
	case t.config.Host.Convicted(l.owner):
		return max(t.limits.Rate/convictedShare, 1)
	case t.now < t.acks.slowUntil || t.config.Host.Behind():
		return min(max(t.limits.Rate, t.acks.load/loadShare), t.limits.topRate)
	}
	return t.limits.topRate
}

// charge returns what a batch takes of that rate. The promised rate always pays for a short batch in every tick.
func (t *Term[P]) charge(b *batch[P]) evidence.Work {
	return max(b.Length-t.earned(b), min(leastCharge, t.limits.Rate/evidence.Work(time.Second/t.limits.Tick)))
}

// ackHeld acks the batches that have arrived from a lane's owner and continue the lane, as far as its window
// and its rate allow.
func (t *Term[P]) ackHeld(l *lane[P]) {
	if !l.stirred {
		return
	}
	t.repay(l)
	rate, short, mayEarn := t.rate(l), false, false
	l.unacked = slices.DeleteFunc(l.unacked, func(b *batch[P]) bool {
		switch {
		case b.holders.has(t.self):
			return true
		case b.ackers.has(t.self):
		case short || !b.reaches(l.final, WindowBatches, Reach) || b.From != l.final && l.acked[b.From] == nil:
			return false
		case !b.within(l.final, 1) && !b.reaches(l.final, WindowBatches, t.window(l, b.From, evidence.Work(b.end()-l.final.End))):
			mayEarn = true
			return false
		case !t.reached(l.tokens.readyAt(t.now, t.charge(b), Window, rate)):
			short = true
			return false
		}
		t.ack(l, b, true)
		t.out.Acked = append(t.out.Acked, b.content.record)
		return true
	})
	l.stirred = short || mayEarn
}

// repeatAcks says again what it has said of each batch that is slow to become final.
func (t *Term[P]) repeatAcks(a audience) {
	var again ackList[P]
	for i := range t.lanes {
		for _, b := range t.lanes[i].batches {
			if b.ackers.has(t.self) && a.repeats(t.age(b.seen)) {
				again.queue(b, b.holders.has(t.self))
			}
		}
	}
	t.sendAckList(t.list(a.peers), again)
}

func (t *Term[P]) sendAckList(to []ident.Member, list ackList[P]) {
	for held, echoed := list.held, list.echoed; len(held)+len(echoed) > 0; {
		h := min(len(held), mostIDs)
		e := min(len(echoed), mostIDs-h)
		t.send(to, AcksMessage(t.epoch(), t.config.Term, held[:h], echoed[:e], t.config.Host.Behind()), false)
		held, echoed = held[h:], echoed[e:]
	}
}

func (t *Term[P]) sendAcks(sending bool) {
	a := &t.acks
	if a.due == Never || !sending && !t.reached(a.due) {
		return
	}
	t.sendWithheld()
	t.sendAckList(t.others, a.ackList)
	for _, m := range a.cuts {
		t.send(t.others, m, false)
	}
	clear(a.cuts)
	a.held, a.echoed, a.cuts, a.sent, a.due = a.held[:0], a.echoed[:0], a.cuts[:0], t.now, Never
}
