package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// race asks as few controllers as it can, and more when they fail, disagree or are late.
type race[T any] struct {
	head head
	// order is whom to ask, best first, and first how many matching replies are needed.
	order []*peer
	first int
	// held is how many of those replies were had before the race.
	held int
	// patience is how long to wait before asking more.
	patience time.Duration
	// allow, unless nil, gives each controller a time of its own, after which one more is asked in its place.
	allow func(*peer) time.Duration
	// again, unless nil, says after which failures a controller is asked anew while others are still awaited.
	again func(error) bool
	// ask runs for each controller asked, concurrently.
	ask func(context.Context, *peer) (T, error)
	// take is given each reply in turn, and returns how many more are needed at the least.
	take func(*peer, T) (missing int)
}

// roundTrips returns a generous time for one request, judged by the poll.
func (h head) roundTrips() time.Duration { return generous(h.took) }

func generous(roundTrip time.Duration) time.Duration {
	const slack, longest = 25 * time.Millisecond, 250 * time.Millisecond
	return min(2*roundTrip+slack, longest)
}

// run returns nil once take needs no more replies.
func (r race[T]) run(ctx context.Context) error {
	type reply struct {
		peer  *peer
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked := r.order
	replies := make(chan reply, len(unasked))
	waiting, overdue := map[*peer]bool{}, make(chan *peer, len(unasked))
	askMore := func(n int) {
		for ; n > 0 && len(unasked) > 0; n, unasked = n-1, unasked[1:] {
			p := unasked[0]
			waiting[p] = true
			go func() {
				if r.allow != nil {
					defer time.AfterFunc(r.allow(p), func() { overdue <- p }).Stop()
				}
				value, err := r.ask(ctx, p)
				replies <- reply{p, value, err}
			}()
		}
	}
	late := time.NewTicker(r.patience)
	defer late.Stop()
	var failed []*peer
	var failures []error
	for missing := r.first - r.held; missing > 0; {
		if askMore(missing - len(waiting)); len(waiting) < missing {
			return r.failure(failures)
		}
		select {
		case <-late.C:
			for p := range waiting {
				p.shun(shunLate)
			}
			if len(unasked) == 0 && r.again != nil {
				unasked = nil // Its array is the caller's.
				for i, p := range slices.Backward(failed) {
					if r.again(failures[i]) {
						unasked, failed, failures = append(unasked, p), slices.Delete(failed, i, i+1), slices.Delete(failures, i, i+1)
					}
				}
			}
			askMore(max(missing, r.head.need-1))
		case p := <-overdue:
			if waiting[p] {
				p.shun(shunLate)
				askMore(1)
			}
		case got := <-replies:
			delete(waiting, got.peer)
			if got.err == nil {
				missing = r.take(got.peer, got.value)
				continue
			}
			failed, failures = append(failed, got.peer), append(failures, got.err)
			if ctx.Err() == nil {
				got.peer.shun(shunLate)
			}
		}
	}
	return nil
}

func (r race[T]) failure(failures []error) error {
	err := fmt.Errorf("%w for version %d: too few matching answers, where %d would do", ErrUnavailable, r.head.version, r.first)
	return errors.Join(append([]error{err}, failures...)...)
}
