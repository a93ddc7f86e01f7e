package lanes

import "github.com/cairn-sdn/cairn/internal/signed/evidence"

// walk names one pass over a branch.
type walk struct {
	term   uint64
	serial int
}

// window returns how far the branch that leads to a position may run past the final one. A Window bounds what a liar can
// put ahead of honest reports: forgeries, copies and a stolen key's reports. The switches' own load has to be applied whoever
// carries it, so it is left out once it has been checked, and a burst does not pay a commit for each Window.
// It counts no further than it must to show that there is enough.
func (t *Term[P]) window(l *lane[P], at Position, enough evidence.Work) evidence.Work {
	t.walks++
	this, length := walk{t.config.Term, t.walks}, Window
	for b := l.acked[at]; b != nil && length < min(enough, Reach); b = l.acked[b.From] {
		if c := b.content; c != nil && c.walk != this { // An owner can put one batch of an earlier term in many places.
			c.walk, length = this, length+t.earned(b)
		}
	}
	return min(length, Reach)
}

// repay gives a lane back the tokens for what its batches have earned since they were acked, which is before their check.
// So its rate too holds back only what a liar can add.
func (t *Term[P]) repay(l *lane[P]) {
	var back evidence.Work
	for _, b := range l.batches {
		if b.paid > leastCharge {
			owed := min(t.charge(b), b.paid)
			back, b.paid = back+b.paid-owed, owed
		}
	}
	if back > 0 {
		l.tokens.spend(t.now, -back, Window, t.rate(l))
	}
}

func (t *Term[P]) earned(b *batch[P]) evidence.Work {
	if b.content == nil {
		return 0
	}
	return min(t.config.Host.Earned(b.content.record), b.Length, Reach-Window)
}
