// Package police decides whether a controller listens to a peer. It is pure: time is passed in.
//
// A liar can make a controller work in vain, with what is false or with what is merely of no use, such as old acks. A
// voter that is busy with that neither votes nor sees that the leader is late. So each peer has one [Budget] of the
// controller's time, and all such work is charged to it. A peer whose budget is overdrawn is not listened to.
package police

import "time"

// A budget's amounts are measured by the time that it takes to earn them.
const (
	// share is the part of a core that a peer earns, for each liar that there may be: 1/40. That is twice what a lying
	// lane can make an honest peer cost.
	share = 40
	// savings is the most that a peer can have in hand. It covers an honest peer's backlog after a cut.
	savings = 2 * time.Second
	// Fine is what an offence costs, besides the savings.
	Fine = time.Second
	// MostDebt bounds a debt, since a peer that has mended its ways may be needed.
	MostDebt = 8 * time.Second
)

// Standing says how much of a peer's input is used.
type Standing uint8

// The standings, best first.
const (
	// Heard is that of a peer without debt.
	Heard Standing = iota
	// Shunned is that of a peer in debt. Its messages are still charged, but only searched for proof of a lie.
	Shunned
	// CutOff is that of a peer that has gone past the most that it may owe. Until it has paid, its connections are not read.
	CutOff
)

// Budget is what a controller will still do for one peer.
type Budget struct {
	// even is when the balance is, or was, zero.
	even time.Duration
	// worth is how many seconds it takes to earn one of work.
	worth int
	// limit is the most that the peer may owe.
	limit  time.Duration
	cutOff bool
}

// NewBudget returns a full budget, in a cluster that tolerates f liars.
func NewBudget(f int) *Budget {
	return &Budget{even: -savings, worth: max(share/max(f, 2), 1), limit: MostDebt}
}

func (b *Budget) balance(now time.Duration) time.Duration { return min(now-b.even, savings) }

// take lowers the balance, or with a negative amount raises it.
func (b *Budget) take(now, amount time.Duration) {
	if room := b.balance(now) + b.limit; amount > room {
		amount, b.cutOff = room, true
	}
	b.even = now - b.balance(now) + amount
}

// Standing returns the peer's standing.
func (b *Budget) Standing(now time.Duration) Standing {
	switch {
	case b.balance(now) >= 0:
		b.cutOff = false
		return Heard
	case b.cutOff:
		return CutOff
	}
	return Shunned
}

// Affords reports whether the peer can pay for some work without going into debt.
func (b *Budget) Affords(now, work time.Duration) bool {
	return work*time.Duration(b.worth) <= b.balance(now)
}

// Charge takes the price of some work.
func (b *Budget) Charge(now, work time.Duration) {
	if work > 0 {
		b.take(now, work*time.Duration(b.worth))
	}
}

// Punish takes the peer's savings and a fine.
func (b *Budget) Punish(now time.Duration) { b.take(now, max(b.balance(now), 0)+Fine) }

// Limit sets the most that the peer may owe, up to MostDebt, and forgives what it owes beyond that.
func (b *Budget) Limit(now, debt time.Duration) {
	if b.limit = debt; b.balance(now) < -debt {
		b.take(now, b.balance(now)+debt)
	}
}
