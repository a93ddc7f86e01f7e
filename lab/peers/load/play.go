package load

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/lab/peers/front"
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
	due, retry time.Time
	wait       time.Duration
	tries      int
	answered   bool
	// alone is the home that has it, if only one does, and shared is when all were first sent it.
	shared time.Time
	alone  *front.Pipe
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
		f.fates = append(f.fates, fate{due: due})
		f.states[f.tape.reports[first+i].sw].waiting++
		f.send(first+i, now)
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

// send is called with the lock held.
func (f *Fleet) send(i int, now time.Time) {
	r, fate := &f.tape.reports[i], &f.fates[i]
	state, m := &f.states[r.sw], &pb.SwitchMessage{Kind: &pb.SwitchMessage_Report{Report: r.raw}}
	if fate.tries++; fate.tries == 2 {
		state.overdue++
	}
	if state.patience != nil && state.overdue == 0 && state.favourite != nil {
		fate.retry, fate.alone = now.Add(state.patience.Wait(now)), state.favourite
		state.favourite.Send(m)
		return
	}
	for _, home := range f.homes[r.sw] {
		if home != fate.alone {
			home.Send(m)
		}
	}
	if fate.shared.IsZero() {
		fate.shared = now
	}
	fate.retry, fate.alone = now.Add(retryAfter), nil
}

// resend sends overdue reports again, until the session ends.
func (f *Fleet) resend() {
	for ; f.ctx.Err() == nil; time.Sleep(sweepEvery) {
		f.mu.Lock()
		for f.oldest < len(f.fates) && f.fates[f.oldest].answered {
			f.oldest++
		}
		for i, now := f.oldest, time.Now(); i < len(f.fates); i++ {
			if fate := &f.fates[i]; !fate.answered && now.After(fate.retry) {
				f.send(i, now)
				f.resent++
			}
		}
		f.mu.Unlock()
	}
}
