package node

import (
	"encoding/json"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/liar"
)

const (
	actsEvery = 250 * time.Millisecond
	// backlog is how many events may wait for a parent that is slow to read.
	backlog = 4096
)

// reporter is a replica.Machine that tells the parent process what changes in the one within.
type reporter struct {
	*liar.Liar
	roster  *atomic.Pointer[cert.Roster]
	events  chan wire.Event
	written chan struct{}

	// Only the loop touches these.
	started, voted bool
	nextActs       time.Time

	mu     sync.Mutex
	state  wire.Event
	closed bool
}

func newReporter(out io.Writer, roster *atomic.Pointer[cert.Roster]) *reporter {
	r := &reporter{roster: roster, events: make(chan wire.Event, backlog), written: make(chan struct{})}
	go func() {
		defer close(r.written)
		lines := json.NewEncoder(out)
		for e := range r.events {
			_ = lines.Encode(e) // If the parent has gone, standard input closes too.
		}
	}()
	return r
}

func (r *reporter) watch(l *liar.Liar) replica.Machine {
	r.Liar = l
	return r
}

func (r *reporter) Flush(now time.Time) replica.Effects {
	effects := r.Liar.Flush(now)
	status, roster := &effects.Status, effects.Status.Lineage.Roster()
	r.roster.Store(roster)
	r.mu.Lock()
	defer r.mu.Unlock()
	old, s := r.state, &r.state
	s.At, s.Epoch, s.Term, s.Leader = now, roster.Epoch, status.Term, ""
	s.Phase, s.Why, s.Fresh = string(status.Phase), status.Why, now.Before(status.FreshUntil)
	if leader := roster.Member(status.Leader); leader != nil {
		s.Leader = leader.Name
	}
	if n := len(effects.Commits); n > 0 {
		s.Version = effects.Commits[n-1].Head.Header.Version()
	}
	if !now.Before(r.nextActs) {
		r.nextActs = now.Add(actsEvery)
		r.updateActs()
	}
	r.emitIf(!r.started, wire.Started)
	r.emitIf(s.Term != old.Term || s.Epoch != old.Epoch, wire.TermChanged)
	r.emitIf(s.Phase != old.Phase, wire.PhaseChanged)
	r.emitIf(status.Votes > 0 && !r.voted, wire.FirstVote)
	r.emitIf(s.Fresh != old.Fresh, wire.FreshChanged)
	r.started, r.voted = true, status.Votes > 0
	if s.Fresh && (effects.Wake.IsZero() || status.FreshUntil.Before(effects.Wake)) {
		effects.Wake = status.FreshUntil // So that turning stale is reported when it happens.
	}
	return effects
}

func (r *reporter) updateActs() {
	acts := r.Acts()
	changed := !maps.Equal(acts, r.state.Acts)
	r.state.Acts = acts
	r.emitIf(changed, wire.Acted)
}

func (r *reporter) emitIf(happened bool, kind wire.Kind) {
	if happened {
		e := r.state
		e.Kind = kind
		r.events <- e
	}
}

func (r *reporter) obeyed(order wire.Order) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.state; !r.closed {
		e.At, e.Kind, e.Order = time.Now(), wire.Obeyed, &order
		r.events <- e
	}
}

func (r *reporter) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Liar != nil {
		r.state.At = time.Now()
		r.updateActs()
	}
	r.closed = true
	close(r.events)
	<-r.written
}
