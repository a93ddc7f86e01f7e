package catchup

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// hedgeAfter is how long a request is left to one peer while another is idle.
	hedgeAfter = 100 * time.Millisecond
	// A request counts as lost after a peer's timeout, which doubles when such a
	// request is answered after all.
	minTimeout = 500 * time.Millisecond
	maxTimeout = 30 * time.Second
	// How long a peer is left alone after saying that it lacks something, or lying.
	notYetRest = 20 * time.Millisecond
	goneRest   = 500 * time.Millisecond
	liarRest   = time.Minute
	// A follower stays this far within a server's allowance, for the network's jitter.
	askedRate  = allowedRate * 4 / 5
	askedBurst = allowedBurst / 2
)

// peer is what a follower knows of one server.
type peer struct {
	id       ident.Member
	site     string
	open     []*request // oldest first; each holds its place until its answer is checked
	pace     *rate.Limiter
	window   window
	timeout  time.Duration
	slack    time.Duration // what the queues between the two may add to any wait
	lost     uint64        // the id of the last request given up on, until a late answer comes
	delay    time.Duration // how long its last full run took, plus all the time that it has wasted since
	rest     time.Time     // it is not asked until then
	shunned  time.Time     // likewise, for a lie
	saysGone bool          // about what is being fetched now
	lacked   bool          // it has said so since the follower was last level, and has sent nothing since
	stretch  stretch       // what it has sent towards the next certificate
}

type request struct {
	id       uint64
	sent     time.Time
	part     *part   // nil for a run
	earlier  stretch // what a run goes on from
	room     int     // the most that the two may come to, without a certificate
	size     int     // that a run is asked to have
	local    int     // Follower.local when it was sent
	answered bool
}

func newPeer(id ident.Member, site string, remote bool) *peer {
	p := &peer{id: id, site: site, pace: rate.NewLimiter(askedRate, askedBurst), window: newWindow(remote), timeout: minTimeout}
	if remote { // Runs come from the follower's own site, unless that is slow with them.
		p.delay = hedgeAfter
	}
	return p
}

// restUntil lengthens the peer's rest.
func (p *peer) restUntil(t time.Time) {
	if t.After(p.rest) {
		p.rest = t
	}
}

// readyAt returns the earliest time, from now on, at which the peer may be asked.
func (p *peer) readyAt(now time.Time) time.Time {
	at := now
	if short := 1 - p.pace.TokensAt(now); short > 0 {
		at = now.Add(time.Duration(short/askedRate*float64(time.Second)) + time.Millisecond)
	}
	return slices.MaxFunc([]time.Time{at, p.rest, p.shunned}, time.Time.Compare)
}

// idle reports whether the peer owes no answer, and may be asked now.
func (p *peer) idle(now time.Time) bool { return len(p.open) == 0 && !p.readyAt(now).After(now) }

// close frees a request's place, if it still has one.
func (p *peer) close(r *request) {
	i := slices.Index(p.open, r)
	if i < 0 {
		return
	}
	p.open = slices.Delete(p.open, i, i+1)
	if r.part != nil {
		r.part.open--
	}
}

// lacks notes that a peer has nothing for a request.
func (p *peer) lacks(now time.Time, r *request, why pb.CatchupLack) {
	p.close(r)
	p.rest, p.delay, p.stretch = now.Add(notYetRest), p.delay+hedgeAfter, stretch{}
	if p.saysGone, p.lacked = why == gone, why == gone; p.saysGone {
		p.rest = now.Add(goneRest)
	}
}

// expire gives up on the requests that have gone unanswered for too long.
func (p *peer) expire(now time.Time) {
	for _, r := range slices.Clone(p.open) {
		if !r.answered && now.Sub(r.sent) >= p.timeout+p.slack {
			p.close(r)
			p.lost, p.delay = max(p.lost, r.id), p.delay+p.timeout
		}
	}
}

// abandon gives up on all the requests that have had no answer.
func (p *peer) abandon() {
	for _, r := range slices.Clone(p.open) {
		if !r.answered {
			p.close(r)
		}
	}
}

// answered returns the open request with that id, if this is its first answer.
func (p *peer) answered(id uint64) *request {
	for _, r := range p.open {
		if r.id == id && !r.answered {
			r.answered = true
			return r
		}
	}
	if id <= p.lost && p.lost > 0 {
		p.timeout, p.lost = backoff.Doubling{Longest: maxTimeout}.Next(p.timeout), 0
	}
	return nil
}
