package delivery

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/latch"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const sweepEvery = 250 * time.Millisecond

// shard serves the switches whose numbers leave one remainder.
type shard struct {
	core  *Core
	index int
	inbox inbox

	mu *latch.Latch
	// These three are of the call that holds the lock.
	*state
	now time.Time
	out *Output

	// accounts has nil for a switch that has never spoken here, and shown each switch's newest report in any other lane.
	accounts []*account
	shown    []evidence.Position
	// busy lists the accounts that may have reports under way, or a grant.
	busy      []*account
	standby   standby
	progress  progress
	late      []lateAccount
	reminders reminders
	credit    credit
	round     round
	decisions map[ident.Switch]*decision
	// witnesses and sampledAt pace the requests for certificates.
	witnesses elapsed.Allowance
	sampledAt time.Time
	swept     time.Time
}

// account is what is kept of one switch.
type account struct {
	sw   ident.Switch
	work elapsed.Allowance
	contact
	// former is the contact of an earlier boot, which may be another holder of the key, until it has been told of a later one.
	former *contact
	// awaited are the reports that are carried here, and replyTo is where the newest came from.
	awaited []awaited
	replyTo Path
	lateness
	quietness
	// savedAt is when its stream last moved, and sampledAt when its certificate was last sampled.
	savedAt, sampledAt time.Time
	share
	busy bool
}

func (s *shard) enter(now time.Time, out *Output) *shard {
	s.mu.Lock()
	if s.state, s.out = s.core.state.Load(), out; now.After(s.now) { // Callers read the clock before they have the lock.
		s.now = now
	}
	return s
}

func (s *shard) leave() {
	s.state, s.out = nil, nil
	s.mu.Unlock()
}

func (s *shard) owns(sw ident.Switch) bool { return int(sw)%len(s.core.shards) == s.index }

// part returns this shard's part of what the whole controller may have.
func (s *shard) part(whole int) int { return whole / len(s.core.shards) }

// slot returns a switch's index in the shard's lists, which it extends that far.
func (s *shard) slot(sw ident.Switch) int {
	i := int(sw) / len(s.core.shards)
	if short := i + 1 - len(s.accounts); short > 0 {
		s.accounts, s.shown = append(s.accounts, make([]*account, short)...), append(s.shown, make([]evidence.Position, short)...)
	}
	return i
}

// find returns the account of a switch, or nil if it has none in this shard.
func (s *shard) find(sw ident.Switch) *account {
	if i := int(sw) / len(s.core.shards); s.owns(sw) && i < len(s.accounts) {
		return s.accounts[i]
	}
	return nil
}

func (s *shard) account(sw ident.Switch) *account {
	i := s.slot(sw)
	if s.accounts[i] == nil {
		s.accounts[i] = &account{sw: sw}
	}
	return s.accounts[i]
}

// saved returns how far a switch's stream is saved.
func (st *state) saved(sw ident.Switch) evidence.Position {
	if !st.knows(sw) {
		return evidence.Position{}
	}
	return st.latest.View.Position(sw)
}

// knows reports whether anything can be proved of a switch. A recovery may have taken its number back.
func (st *state) knows(sw ident.Switch) bool {
	return st.latest != nil && int(sw) < st.plan.NumSwitches()
}

func (s *shard) follow(t tidings) {
	for _, list := range t.carried {
		for _, c := range list {
			if !s.owns(c.Switch) {
				continue
			}
			if i := s.slot(c.Switch); c.Compare(s.shown[i]) > 0 {
				s.shown[i] = c.Position
			}
		}
	}
	for _, list := range t.refusals {
		for _, r := range list {
			s.refused(r)
		}
	}
	for _, list := range t.saved {
		for _, sw := range list {
			if a := s.find(sw); a != nil {
				a.savedAt = s.now
				s.settle(a)
				s.tellOusted(a)
			}
		}
	}
	if t.leapt {
		for _, a := range s.busy {
			s.settle(a)
		}
	}
}

// sweep forgets what has waited for too long.
func (s *shard) sweep() {
	if s.now.Sub(s.swept) < sweepEvery {
		return
	}
	s.swept = s.now
	s.busy = slices.DeleteFunc(s.busy, func(a *account) bool {
		a.awaited = slices.DeleteFunc(a.awaited, func(r awaited) bool { return s.lapsed(r.sentAt) })
		if a.granted > 0 && s.now.Sub(a.grantedAt) > 2*s.promise() {
			if a.granted = 0; s.isQuiet(a) { // The grant may be lost.
				s.newReply(a, a.askedBy)
			}
		}
		s.recount(a)
		a.busy = len(a.awaited) > 0 || a.granted > 0
		return !a.busy
	})
	maps.DeleteFunc(s.decisions, func(_ ident.Switch, d *decision) bool { return s.now.Sub(d.at) > decisionLife })
}
