package follow

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A version comes from one controller, which may lie or be stale. So it may be certified and yet be on too few disks to
// be shown after a crash. Readers get it once the tally calls it saved.
//
// They also get it once it has waited for a promise. Whoever is fresh from then on has it backed, and if nobody is, a stale
// reader is owed the best there is.

// backingGap keeps a liar's stream from filling the loop. An honest one is slower.
const backingGap = time.Millisecond

// postponedStep is what readers and watchers are yet to be given.
type postponedStep struct {
	to    cert.Header
	since time.Time
	show  func()
}

// postpone queues a step, and shows those that are due.
func (f *Follower) postpone(to cert.Header, show func()) {
	f.postponed = append(f.postponed, postponedStep{to, time.Now(), show})
	f.release()
}

// release shows the steps that are due, and returns how long the next may wait.
func (f *Follower) release() time.Duration {
	if len(f.postponed) == 0 {
		return maxSleep
	}
	for backed := f.tally.Saved(); len(f.postponed) > 0; f.postponed = slices.Delete(f.postponed, 0, 1) {
		next := &f.postponed[0]
		if left := f.promise() - time.Since(next.since); next.to.Version() > backed && left > 0 {
			return left
		}
		if !f.Ring.Lineage().GivenUp(next.to) {
			next.show()
			f.shown = next.to.Version()
		}
	}
	return maxSleep
}

// hearBacking has the f+1 nearest controllers say at once what they have backed. It only saves time: the polls bring that too.
func (f *Follower) hearBacking(now time.Time) {
	sources := *f.sources.Load()
	var nearest *source
	wanted := sources[0].roster.F() + 1
	for _, s := range sources {
		if s.backing {
			wanted--
		} else if s.failure == nil && s.roundTrip > 0 && !s.stale && !now.Before(s.noBackingUntil) && s.roundTrip <= cmp.Or(nearest, s).roundTrip {
			nearest = s
		}
	}
	if wanted > 0 && nearest != nil {
		nearest.backing, nearest.noBackingUntil = true, now.Add(tailRest)
		f.running.Go(func() { f.receiveBacking(nearest.ctx, nearest) })
	}
}

func (f *Follower) receiveBacking(ctx context.Context, s *source) {
	defer f.post(ctx, func() error {
		s.backing = false
		return nil
	})
	limited, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	stream, err := s.api.Backed(limited, new(pb.BackedRequest))
	if err != nil {
		return
	}
	defer stream.Close()
	for pace := time.Tick(backingGap); stream.Receive(); <-pace {
		version := stream.Msg().Version
		f.post(ctx, func() error {
			s.word.Backs(version)
			return nil
		})
	}
}
