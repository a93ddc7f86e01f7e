package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
)

// promise is the p99 within which a rate counts as held.
const promise = 500 * time.Millisecond

// firstClimb times the rate of the latency figures is where the first search begins, unless it is given a guess.
const firstClimb = 12

// compare measures the systems in turn, as often as asked. Each run starts with another system.
func (b *bench) compare(ctx context.Context) (map[string][]run, error) {
	runs := map[string][]run{}
	for round := range b.Runs {
		for i := range b.systems {
			name, guess := b.systems[(round+i)%len(b.systems)], b.From
			if round > 0 {
				guess = runs[name][round-1].MaxRate
			}
			r, err := b.measure(ctx, name, guess)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			runs[name] = append(runs[name], r)
		}
	}
	return runs, nil
}

// measure uses two clusters, so that a peer can have a short timeout for the faults and a long one
// for the highest rate. Cairn has no such setting.
func (b *bench) measure(ctx context.Context, system string, guess int) (r run, err error) {
	err = b.withCluster(ctx, system, false, func(c *cluster) error {
		for _, k := range []kind{healthy, twoFaults} {
			t, err := c.play(ctx, k, b.Rate, b.length)
			if err != nil {
				return err
			}
			r.Trials = append(r.Trials, t)
		}
		r.P99, r.TwoFaultsP99 = r.Trials[0].P99, r.Trials[1].P99
		return nil
	})
	s := search{next: cmp.Or(guess, firstClimb*b.Rate), stride: 2, left: b.Steps}
	if guess > 0 {
		s.stride = 1.09
	}
	for err == nil && !s.over() {
		err = b.withCluster(ctx, system, true, func(c *cluster) error {
			// If an overload wedges this cluster, the search goes on with a new one.
			for stuck := false; !stuck && !s.over(); {
				t, err := c.play(ctx, climb, s.next, b.length)
				if stuck = errors.Is(err, load.ErrStuck); err != nil && !stuck {
					return err
				}
				r.Trials = append(r.Trials, t)
				s.note(t.held())
			}
			return nil
		})
	}
	r.MaxRate = s.held
	return r, err
}

// search looks for the highest rate that is held. It strides, ever further, until it has a rate held and a rate
// lost, and then halves the gap until that is a tenth.
type search struct {
	held, lost, next int
	stride           float64
	left             int
}

func (s *search) over() bool {
	return s.left == 0 || s.next == 0 || s.lost > 0 && 10*(s.lost-s.held) <= s.held
}

func (s *search) note(held bool) {
	s.left--
	if held {
		s.held = s.next
	} else {
		s.lost = s.next
	}
	switch {
	case s.lost == 0:
		s.next = int(float64(s.held) * s.stride)
	case s.held == 0:
		s.next = int(float64(s.lost) / s.stride)
	default:
		s.next = (s.held + s.lost) / 2
	}
	s.stride = min(2, s.stride*s.stride)
}
