package load

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// retryAfter is how long a report that every home has been sent waits to be sent again.
	retryAfter = time.Second
	sweepEvery = 4 * time.Millisecond
)

// ErrStuck says that a cluster has not answered its backlog.
var ErrStuck = errors.New("some reports were never answered")

// Storm is a number of reports, evenly spaced in time.
type Storm struct {
	Start   time.Time
	Length  time.Duration
	Reports int
	// GiveUp, unless 0, ends the storm early once a fiftieth of its reports have waited that long.
	GiveUp time.Duration
}

// Outcome is what came of a Storm.
type Outcome struct {
	// Waits has an item for each report sent.
	Waits           []time.Duration
	Resent, Refused int
	// Lag is the most that a report was sent late. It counts as waiting.
	Lag time.Duration
}

type fate struct {
	due      time.Time
	wait     time.Duration
	answered bool
	// sentAt is when it was last sent to any home.
	sentAt time.Time
}

// Play sends a storm that has been prepared, and waits for every answer.
func (f *Fleet) Play(s Storm) (o Outcome, err error) {
	f.mu.Lock()
	first := len(f.fates)
	f.resent, f.refused = 0, 0
	f.mu.Unlock()
	judged, late := first, 0
	for i := 0; i < s.Reports && late <= s.Reports/50 && f.ctx.Err() == nil; i++ {
		due := s.Start.Add(time.Duration(float64(s.Length) * float64(i) / float64(s.Reports)))
		time.Sleep(time.Until(due))
		now := time.Now()
		o.Lag = max(o.Lag, now.Sub(due))
		f.mu.Lock()
		r := &f.tape.reports[first+i]
		f.fates = append(f.fates, fate{due: due})
		f.states[r.sw].waiting = append(f.states[r.sw].waiting, first+i)
		f.send(r.sw, now)
		for ; s.GiveUp > 0 && judged <= first+i && now.Sub(f.fates[judged].due) > s.GiveUp; judged++ {
			if fate := f.fates[judged]; !fate.answered || fate.wait > s.GiveUp {
				late++
			}
		}
		f.mu.Unlock()
	}
	if err := f.drain(); err != nil {
		return o, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, fate := range f.fates[first:] {
		o.Waits = append(o.Waits, fate.wait)
	}
	o.Resent, o.Refused = f.resent, f.refused
	return o, nil
}

func (f *Fleet) drain() error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(sweepEvery) {
		f.mu.Lock()
		done := f.oldest == len(f.fates)
		f.mu.Unlock()
		if done || f.ctx.Err() != nil {
			return context.Cause(f.ctx)
		}
	}
	return ErrStuck
}

// send gives a switch's homes what they should have by now. It is called with the lock held.
func (f *Fleet) send(sw ident.Switch, now time.Time) {
	state := &f.states[sw]
	if len(state.waiting) == 0 {
		return
	}
	oldest, again := &f.fates[state.waiting[0]], retryAfter
	var order []uint32
	if f.style.Standbys {
		order, again = state.order(), max(f.style.Wait, min(now.Sub(oldest.due), retryAfter))
	}
	state.retry = oldest.due.Add(f.style.Wait)
	state.shared = f.style.Standbys || !now.Before(state.retry)
	for place := range state.homes {
		for _, i := range state.waiting {
			if h := &state.homes[place]; i >= h.next && (state.shared || place == state.first) {
				h.next = i + 1
				h.send(&pb.SwitchMessage{Epoch: f.lineage.Roster().Epoch, Reports: [][]byte{f.tape.reports[i].raw}, Order: order})
				f.noteSent(&f.fates[i], now)
			}
		}
	}
	if state.shared {
		state.retry = oldest.sentAt.Add(again)
	}
}

func (f *Fleet) noteSent(fate *fate, now time.Time) {
	if !fate.sentAt.IsZero() && now.After(fate.sentAt) {
		f.resent++
	}
	fate.sentAt = now
}

// resend sends overdue reports again, until the session ends.
func (f *Fleet) resend() {
	for ; f.ctx.Err() == nil; time.Sleep(sweepEvery) {
		f.mu.Lock()
		for f.oldest < len(f.fates) && f.fates[f.oldest].answered {
			f.oldest++
		}
		for i, now := f.oldest, time.Now(); i < len(f.fates); i++ {
			sw := f.tape.reports[i].sw
			if state := &f.states[sw]; !f.fates[i].answered && now.After(state.retry) {
				for h := 0; state.shared && h < len(state.homes); h++ {
					state.homes[h].next = 0
				}
				if f.style.Standbys {
					state.first = (state.first + 1) % len(state.homes)
				}
				f.send(sw, now)
			}
		}
		f.mu.Unlock()
	}
}
