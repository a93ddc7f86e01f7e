package health

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Laggards tells which peers are slow to apply what is certified, so that their switches' receipts come late. It goes
// by their own word, with which a liar can only send its switches away. The zero value is ready for use.
type Laggards struct{ peers map[ident.Member]lag }

// lag is since when a peer has said without a break that it is behind, if it does, and until when it counts as lagging.
type lag struct{ since, until time.Time }

// Hear takes a peer's word. It lags once it has been behind for longer than a burst takes, and for a while after, so
// that its switches do not move to and fro.
func (l *Laggards) Hear(now time.Time, m ident.Member, behind bool, promise time.Duration) {
	if l.peers == nil {
		l.peers = map[ident.Member]lag{}
	}
	p := l.peers[m]
	switch {
	case !behind:
		p.since = time.Time{}
	case p.since.IsZero():
		p.since = now
	case now.Sub(p.since) >= promise/2:
		p.until = now.Add(2 * promise)
	}
	l.peers[m] = p
}

// Lags reports whether the peer's switches would now do better at another home.
func (l *Laggards) Lags(now time.Time, m ident.Member) bool { return now.Before(l.peers[m].until) }
