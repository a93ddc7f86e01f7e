package main

import (
	"slices"
	"strings"
	"time"
)

const (
	// grace is how long a neighbour waits for a handshake with a new key, and how long both ends must be served before a link is due back.
	grace = 10 * time.Second
	// An end is served for as long as its receipts are at most servedEvery apart.
	servedEvery = grace / 2
	// rekeying is how long an agent takes to restart with its new key.
	rekeying = time.Second
)

// handshakes has the one excuse for a link that is down after its "up" was saved: a handshake was due, and could not finish.
type handshakes struct {
	*Record
	// receipts has each switch's, in order, less those of versions that a recovery gave up. boots has when each boot signed its first report.
	receipts map[int][]Report
	boots    map[int][]moment
}

func newHandshakes(v *verdict) handshakes {
	h, newest := handshakes{v.Record, map[int][]Report{}, map[int][]moment{}}, map[int]uint64{}
	for _, r := range v.Receipts {
		if !v.givenUp(r.Version) {
			h.receipts[r.Switch] = append(h.receipts[r.Switch], r)
		}
	}
	for _, r := range v.Signed {
		if r.Pos.Boot > newest[r.Switch] {
			newest[r.Switch], h.boots[r.Switch] = r.Pos.Boot, append(h.boots[r.Switch], r.At)
		}
	}
	return h
}

// mayBeDown says whether something hindered a link's handshakes in the span from its saved step until an answer's version was known.
// The excuse ends once both ends have been served for ten seconds since, before that version. stepped says that the link has a later step.
func (h handshakes) mayBeDown(link int, a *Read, since Span, stepped bool) bool {
	return link < len(h.Links) && slices.ContainsFunc(h.hindrances(link, a.Links[link], since, stepped), func(s Span) bool {
		return s.Began < since.Ended && s.Ended > since.Began && !h.served(link, Span{s.Ended, never}, grace, a.Version)
	})
}

// hindrances lists the spans in which a link could rightly fall, and could not come back.
func (h handshakes) hindrances(link int, shown LinkV, since Span, stepped bool) (spans []Span) {
	for _, gap := range h.Gaps[link] {
		spans = append(spans, Span{gap.Began, gap.Ended + 4*h.KeepAlive})
	}
	ends := h.Links[link].Ends
	// A new cost or a new boot calls for a handshake.
	due := stepped || slices.ContainsFunc(slices.Concat(h.boots[ends[0]], h.boots[ends[1]]), func(at moment) bool { return at > since.Began && at < since.Ended })
	// An answer says nothing of a link that is neither planned nor up.
	undescribed := isSpare(link) && shown == LinkV{}
	for _, end := range ends {
		keyed := never
		for _, c := range slices.Backward(h.Changes) {
			switch {
			case c.Outcome == "certified" && strings.HasSuffix(c.Edits, "/"+sw(end)+".pub"):
				// The neighbour trusts a new key only after a handshake, for which both need the controllers.
				if keyed = c.Ended + rekeying; since.Began < keyed && !h.served(link, Span{keyed, c.Ended + grace}, servedEvery, ^uint64(0)) {
					spans = append(spans, Span{c.Ended + grace, c.Ended + grace})
				}
			case c.Edits == "--revoke "+sw(end) && due && (shown.StillUp == sw(end) || undescribed):
				// The neighbour gives the link up, and the revoked end cannot say so.
				spans = append(spans, Span{c.Began, keyed})
			}
		}
	}
	return spans
}

// served says whether both ends of a link were served together for so long, within a span, by receipts of at most that version.
func (h handshakes) served(link int, within Span, length time.Duration, version uint64) bool {
	runs := func(end int) (all []Span) {
		for _, r := range h.receipts[end] {
			switch last := len(all) - 1; {
			case r.At < within.Began || r.At > within.Ended || r.Version > version:
			case last >= 0 && r.At-all[last].Ended <= servedEvery:
				all[last].Ended = r.At
			default:
				all = append(all, Span{r.At, r.At})
			}
		}
		return all
	}
	far := runs(h.Links[link].Ends[1])
	return slices.ContainsFunc(runs(h.Links[link].Ends[0]), func(a Span) bool {
		return slices.ContainsFunc(far, func(b Span) bool { return min(a.Ended, b.Ended)-max(a.Began, b.Began) >= length })
	})
}
