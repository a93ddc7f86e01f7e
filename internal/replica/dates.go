package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/blocktime"
	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/pace"
)

const mistimed pace.Doubt = "the leader's block time does not follow the clock"

// dates applies the rules of package blocktime.
type dates struct {
	wall func(now time.Time) time.Time
	// watch follows the final blocks of that term.
	term  cert.Mark
	watch blocktime.Watch
}

func (r *Replica) wall() time.Time {
	if r.dates.wall == nil {
		return r.now
	}
	return r.dates.wall(r.now)
}

func (r *Replica) arrival() blocktime.Arrival {
	return blocktime.Arrival{Awake: r.awake, Wall: r.wall()}
}

// date returns the time for this leader's child of a block.
func (r *Replica) date(parent *cert.Header) int64 {
	if parent.Term == r.core.Term() {
		return blocktime.Next(r.wall(), parent.Time)
	}
	barren := r.core.Term() - 1 - r.head.Header.Term
	return blocktime.Opening(r.wall(), parent.Time, r.timing.Promise, barren > uint64(r.roster().F())) //nolint:gosec // F is not negative.
}

// observeDate takes a final block. A leader judges its own too, since a bare quorum needs its complaint.
// Closing blocks have no time of their own.
func (r *Replica) observeDate(n *node) {
	d, h := &r.dates, &n.Header
	if term := (cert.Mark{Epoch: h.Epoch, Term: h.Term}); term != d.term {
		d.term, d.watch = term, blocktime.Watch{}
	}
	if h.Closing == 0 {
		d.watch.Observe(n.State.arrived, h.Time)
	}
}

// doubtsDates reports whether to complain of the leader's block time.
func (r *Replica) doubtsDates() bool {
	return r.core.Voting() && r.dates.term == cert.Mark{Epoch: r.roster().Epoch, Term: r.core.Term()} && r.dates.watch.Wrong(r.timing.Promise)
}
