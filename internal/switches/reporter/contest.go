package reporter

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// freshWithin is how far the version of a controller that takes writes may be behind the newest, unless it says more.
// No plan allows more than longestLag.
const freshWithin, longestLag = 500 * time.Millisecond, 3 * time.Minute

// contest is the word of an agent which has seen that its key has another holder. It stands for the rest of
// the run, and is sent whenever the view lacks it, as after a recovery.
type contest struct {
	raised, sent bool
	race         race
}

// race tells a thief who takes every boot number first from the agent's own earlier runs, whose boots a liar can show one by one.
// Those runs signed at most one boot beyond the last that was saved before this run began. The zero value has seen nothing.
type race struct {
	// fresh lists the controllers that have proved a version while they took writes.
	fresh []ident.Member
	// lag is the most that any of them has said it may be behind.
	lag time.Duration
	// Once one of those is honest, a version after the time since is later than the run's start. The first such showed boot.
	since int64
	boot  uint64
}

// provedBy takes a fresh controller's proof. The newest version known is then of that time.
func (r *race) provedBy(id ident.Member, homes int, newest int64, lag time.Duration) {
	if r.since != 0 || slices.Contains(r.fresh, id) {
		return
	}
	if r.fresh, r.lag = append(r.fresh, id), max(r.lag, lag); len(r.fresh) >= homes {
		r.since = newest + min(max(r.lag, freshWithin), longestLag).Microseconds()
	}
}

// lost takes a version in which another has the boot that was claimed, and reports whether that one is still at work.
func (r *race) lost(blockTime int64, boot uint64) bool {
	if r.boot == 0 && r.since != 0 && blockTime > r.since {
		r.boot = boot
	}
	return r.boot != 0 && boot > r.boot+1
}

// claimLost contests the key if no earlier run can have taken the boot.
func (m *Machine) claimLost() {
	if s, c := &m.stream, &m.contest; !c.raised && !s.witness.lost && c.race.lost(s.header.Time, s.saved.Boot) {
		c.raised = true
		m.observer.Problem(0, fmt.Errorf("%w: it takes every boot, lately %d", ErrStolenKey, s.saved.Boot))
	}
}

// contestEntry returns the entry to send, or nil if there is none.
func (m *Machine) contestEntry() []byte {
	if !m.contesting() {
		return nil
	}
	return evidence.SignContest(m.lineage.Cluster(), m.config.Key, m.stream.id, m.stream.generation)
}

func (m *Machine) contesting() bool {
	return m.contest.raised && m.stream.enrolled && !m.stream.saved.Contested
}

// contestDue returns the entry if it is to be sent now, and otherwise nil.
func (m *Machine) contestDue(retry bool) []byte {
	sent := m.contest.sent
	if m.contest.sent = m.contesting(); sent && !retry {
		return nil
	}
	return m.contestEntry()
}
