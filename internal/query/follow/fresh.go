package follow

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Progress is a follower's state at its loop's latest turn.
type Progress struct {
	At time.Time
	// Why says what keeps it from being fresh.
	Why string
	// Stuck says that no controller answers, or that what they certified cannot be read.
	Stuck bool
	// Denied says that the controllers refuse its key or its protocol.
	Denied bool
}

// Progress returns the follower's state.
func (f *Follower) Progress() Progress { return *f.progress.Load() }

// judge works out whether the follower is fresh, and if not, why.
func (f *Follower) judge() {
	roster, sources := f.Ring.Lineage().Roster(), *f.sources.Load()
	promise := f.promise()
	until := f.Ring.FreshUntil().Add(min(promise-f.promised, 0))
	if leased, _ := f.tally.FreshUntil(f.shown, promise); f.have.Header.Epoch == roster.Epoch && leased.After(until) {
		until = leased
	}
	if f.promised = promise; !until.Equal(f.Ring.FreshUntil()) {
		for _, feed := range f.feeds {
			feed.renew(until)
		}
		f.Ring.SetFreshUntil(until)
	}
	fresh, _ := f.Ring.Fresh()
	next := &Progress{At: time.Now()}
	if !fresh {
		denying := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !remote.Denied(s.failure) })
		if next.Denied = remote.DeniedByAll(len(denying), roster.F()); next.Denied {
			next.Why = fmt.Sprintf("%d of %d controllers do not answer, as they deny access %s", len(denying), len(sources), denying[0].excuse())
		} else {
			next.Why = f.whyStale(sources, roster)
		}
		next.Stuck = f.catchup.Progress().Err != nil || !slices.ContainsFunc(sources, func(s *source) bool { return s.failure == nil })
	}
	// A refusal may first arrive as a reset, so the reason can become known only after the follower is stuck.
	last := f.progress.Swap(next)
	newlyStuck := !last.Stuck && next.Stuck || !last.Denied && next.Denied
	switch {
	case fresh == f.fresh && !newlyStuck:
	case fresh:
		f.config.Log.Info("following a quorum: reads are fresh", "version", f.have.Header.Version())
	default:
		f.config.Log.Warn("tagging reads stale", "why", next.Why)
	}
	f.fresh = fresh
}

func (s *source) excuse() string {
	return fmt.Sprintf("(%s: %.200q)", s.Name, transport.Explain(s.failure))
}

// whyStale says that the quorum is lost only on the word of those that answer. The rest may be at work out of its reach.
func (f *Follower) whyStale(sources []*source, roster *cert.Roster) string {
	failed := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return s.failure == nil })
	mayBeFresh := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return s.stale })
	switch {
	case len(sources)-len(failed) > roster.F() && f.catchup.Active():
		return "catching up, " + f.catchup.Progress().String()
	case len(mayBeFresh) < roster.Quorum():
		return "too few controllers are in touch with a quorum"
	case len(failed) > 0:
		return fmt.Sprintf("%d of %d controllers do not answer %s", len(failed), len(sources), failed[0].excuse())
	}
	return "the controllers have not confirmed it in time"
}
