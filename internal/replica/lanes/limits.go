package lanes

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// Lengths are in units of work, with BytesPerWork bytes counting as one if that comes to more.
const (
	// BlockLength is the most that a cut names, and so the longest batch.
	BlockLength = evidence.MaxBlockWork
	// BytesPerWork lets the largest entry just fill a block.
	BytesPerWork = evidence.MaxEntrySize / int(BlockLength)
	// MinLength is that of the least entry, and so bounds the entries in a batch and the batches in a cut.
	MinLength = evidence.SignatureWork
	// BatchLength is the most that a home puts in one batch of reports, so that several cores can share a block.
	BatchLength = BlockLength / 4
	// Window is how far a lane may reach past its final position: about 2,500 reports. It holds a
	// plan change behind a block of reports, and one home's share of a burst four times over.
	Window = 2 * BlockLength
	// Reach is how far it may run if all but a Window of that is earned: about 40,000 reports, or all that a home holds.
	Reach = 32 * BlockLength
	// WindowBatches bounds the same in batches. At one a tick they last for the default promise, and half-full ones fill the Reach.
	WindowBatches = 256
	// heldWindows leaves room for a restarted owner's second branch, or for a voter that hears late of a certificate.
	heldWindows = 2
	// MostHeld is the length of one lane that may wait for its check.
	MostHeld = heldWindows * Window
	// freeLength is the shortest cut that costs no tokens. Each block costs votes, so a shorter one pays for the
	// difference. A longer one earns it, which pays for the short cut that had to make way for it.
	freeLength = BlockLength / 2
	// shortLength is the longest batch that shares a connection, and a packet, with acks and votes. A cut
	// may enclose batches while it is at most twice as long: that covers three times the default rate.
	shortLength, enclosingLength = BlockLength / 32, BlockLength / 16
	// leastTopRate is the length a second that a lane may always have: 20,000 reports, or 16 MiB. The lying lanes can make one
	// honest holder pass on all their batches, and a connection has room for topLanes of them. If more can lie, each lane has less.
	leastTopRate, topLanes = 16 * BlockLength, 3
	// loadShare is how much less than the whole load a lane may have while a controller is behind. A home has up to a
	// third of it when its neighbour lags.
	loadShare = 3
	// convictedShare is how much less than the promised rate a convicted controller's lane gets. That
	// is enough for a rejoin or a pardon, and too little for its forgeries to cost anything.
	convictedShare = 32
)

// Length returns what an entry counts for. A plan change takes a whole block, and so is alone in its block.
func Length(e *evidence.Entry) evidence.Work {
	if e.Kind == evidence.KindChange {
		return BlockLength
	}
	return max(e.Work(), evidence.Work((len(e.Raw)+BytesPerWork-1)/BytesPerWork))
}

// Limits are the times and counts that follow from the plan's promise and the number of controllers.
type Limits struct {
	// Promise is the promised commit latency, and Rate the length a second up to which it holds. That is at
	// least a window in each promise, so that what one switch puts in a lane delays the rest by a small part of it.
	Promise time.Duration
	Rate    evidence.Work
	// Tick is the least time between a controller's batches, or its acks, and Interval between cuts that are not full. Both
	// grow with the cluster, as each costs every controller a message from every other.
	Tick, Interval time.Duration
	// RoundTrip must exceed the round trip between any two honest controllers.
	RoundTrip time.Duration
	// Heartbeat is the most time between empty cuts, pings and all that is sent again in case it was lost. Peers are
	// judged by it. Pulse is the time that a controller itself leaves, which is less under a long promise, since a
	// linearizable read waits for a ping and then for a cut.
	Heartbeat, Pulse time.Duration
	// Deadline is T, the time from a batch falling due to the confirmation of a cut that names it. It allows
	// four hops (acks, echoes, the cut, its acks), the wait before each of them, and a stall of the host.
	Deadline time.Duration
	// Flight is the part of Deadline that is there only because the sites are unusually far apart. Distance delays
	// messages and leaves no gaps between them, so a peer that says nothing at all is not given this time.
	Flight time.Duration

	// idle is how long after a cut the next is owed, if no batch falls due. No report waits meanwhile, so there is
	// a heartbeat to spare. With more, two slow leaders in a row could turn an idle cluster's answers stale.
	idle time.Duration
	// topRate is the length a second that one lane may have while nobody is behind.
	topRate evidence.Work
	// cutRate pays for empty cuts a quarter faster than an honest leader signs them, and savedCuts for
	// all those that a hold-up of T puts together.
	cutRate, savedCuts evidence.Work
	// acks bounds one peer's acks for one lane. An honest peer echoes no more than the others can hold, and has twice
	// that many out if it sees a certificate first.
	acks int
	// horizon bounds the cuts above the highest certificate: one for each batch, and some empty ones.
	horizon uint64
}

// InSurge returns the limits for a load far past the promised rate. Each batch, ack and block has a fixed cost in packets,
// signatures and syncs, so they are spaced out. The deadline allows for those longer waits, and for nothing else.
func (l Limits) InSurge() Limits {
	const spacing = 3
	l.Tick, l.Interval = spacing*l.Tick, spacing*l.Interval
	l.Deadline = l.deadline()
	return l
}

// Across returns the limits for another round trip than the usual twentieth of the promise.
func (l Limits) Across(roundTrip time.Duration) Limits {
	l.Flight, l.RoundTrip = 2*max(roundTrip-l.RoundTrip, 0), roundTrip
	l.Deadline = l.deadline()
	l.savedCuts = freeLength * evidence.Work(l.Deadline/l.Interval)
	return l
}

func (l *Limits) deadline() time.Duration {
	const stall = 16 * time.Millisecond
	return 2*l.RoundTrip + 2*l.Tick + l.Interval + stall
}

// NewLimits returns the limits for n controllers that promise a latency at so many reports a second.
func NewLimits(promise time.Duration, rate, n int) Limits {
	const tickPerMember, intervalPerMember = 300 * time.Microsecond, 700 * time.Microsecond
	const longestPulse = 250 * time.Millisecond
	l := Limits{
		Promise: promise, Rate: max(evidence.Work(rate)*evidence.ReportWork, evidence.Work(time.Duration(Window)*time.Second/promise)),
		Tick: time.Duration(n) * tickPerMember, Interval: time.Duration(n) * intervalPerMember,
		RoundTrip: promise / 20, Heartbeat: promise / 10, Pulse: min(promise/10, longestPulse),
		acks: 2 * n * heldWindows * WindowBatches, horizon: uint64(n+2) * WindowBatches,
	}
	l.idle = 2 * l.Heartbeat
	l.topRate = max(4*l.Rate, leastTopRate) * topLanes / evidence.Work(max((n-1)/3, topLanes))
	l.cutRate = freeLength * evidence.Work(time.Second*10/4/l.Interval)
	return l.Across(l.RoundTrip)
}
