package catchup

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	// fullWindow is the most that one peer is asked for at a time. It fills 600 Mbit/s over a round trip of 25 ms.
	fullWindow = 8 * requestBytes
	// leastWindow takes 13 ms of the narrowest link that the manual allows. A piece is asked for whatever the window.
	leastWindow = requestBytes / 4
	// queueTarget is how much longer than a peer's quickest answer another may take. More shows a queue on the way.
	queueTarget = 20 * time.Millisecond
	// A peer that makes a queue with a single piece rests for restFactor times that queue, up to longestRest. So a few
	// such peers, each serving two followers, leave their link idle now and then.
	restFactor, longestRest = 4, time.Second
	// One whose window is under half open rests for that long at once, if the follower's own site has meanwhile sent minorShare times as much.
	minorShare = 4
	// turnLimit is how long a request to a narrow peer keeps the others at its site waiting.
	turnLimit = 2 * hedgeAfter
)

// window is how many bytes a peer is asked for at a time.
//
// Votes share the links between sites, and wait in any queue that a catch-up makes there. So the window of a peer at another site
// opens only while its answers are timely, as that of TCP Vegas does. TCP's own would open until the queue overflows.
type window struct {
	bytes int
	// remote is set for a peer at another site.
	remote bool
	// quickest is the shortest time that an answer or a ping has taken, or 0.
	quickest time.Duration
}

func newWindow(remote bool) window {
	if remote {
		return window{bytes: leastWindow, remote: true}
	}
	return window{bytes: fullWindow}
}

func (w *window) pieces() int { return max(w.bytes/requestBytes, 1) }

// narrow reports whether the link has yet to show that it carries more than a piece at a time.
func (w *window) narrow() bool { return w.pieces() == 1 }

// turnAt returns when a peer may be asked for a piece. The narrow ones at a site take turns, since they share its link.
func (f *Follower) turnAt(p *peer) (at time.Time) {
	for _, other := range f.peers {
		if n := len(other.open); n > 0 && other != p && other.site == p.site && other.window.narrow() && p.window.narrow() {
			if end := other.open[n-1].sent.Add(turnLimit); end.After(at) {
				at = end
			}
		}
	}
	return at
}

// Measured gives a round trip to a peer. The first answers may all be slow, as the connections are new.
func (f *Follower) Measured(id ident.Member, roundTrip time.Duration) {
	for _, p := range f.peers {
		if p.id == id {
			p.window.measured(roundTrip)
		}
	}
}

func (w *window) measured(took time.Duration) {
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
}

// answered takes an answer, and how many bytes the follower's own site sent while it was awaited. It returns how long the peer should rest.
func (w *window) answered(size, local int, took time.Duration) (rest time.Duration) {
	if !w.remote {
		return 0
	}
	w.measured(took)
	queue := took - w.quickest
	if queue <= queueTarget {
		w.bytes = min(w.bytes+size, fullWindow)
		return 0
	}
	if size >= leastWindow && local >= minorShare*size && w.bytes < fullWindow/2 {
		w.bytes = leastWindow
		return longestRest
	}
	if w.bytes = max(w.bytes-size/2, leastWindow); w.bytes >= requestBytes {
		return 0
	}
	return min(restFactor*queue*time.Duration(min(size, requestBytes))/requestBytes, longestRest)
}
