package follow

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/vouch"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// barrierTimeout outlasts a change of leader, and leaves a reader time for the answer. A longer promise takes its place.
const barrierTimeout = 2 * time.Second

// ErrNoQuorum means that too few controllers could show which version holds everything saved.
var ErrNoQuorum = errors.New("too few controllers have confirmed with a quorum that nothing newer is saved")

// Barrier returns once the newest version holds everything that was saved before the call, and is fresh.
func (f *Follower) Barrier(ctx context.Context) error {
	_, err := f.barriers.Do(ctx, func() (struct{}, error) {
		ctx, cancel := context.WithTimeout(context.Background(), max(barrierTimeout, f.promise()))
		defer cancel()
		for !f.confirm(ctx) {
			if ctx.Err() != nil {
				return struct{}{}, ErrNoQuorum
			}
		}
		// When a quorum comes back, the barrier may end before the polls that bring the word for freshness.
		for fresh, _ := f.Ring.Fresh(); !fresh; fresh, _ = f.Ring.Fresh() {
			if !elapsed.Pause(ctx, pollEvery/10) {
				return struct{}{}, ErrNoQuorum
			}
		}
		return struct{}{}, nil
	})
	return err
}

// confirm has every controller pass a barrier of its own, and waits until their answers
// make the newest version linearizable. It gives up when the members change.
func (f *Follower) confirm(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := *f.sources.Load()
	roster, answers := sources[0].roster, make(chan uint64, len(sources))
	for _, s := range sources {
		go func() {
			// A later epoch may use a version's number again, after a recovery.
			if r, err := s.api.Head(ctx, &pb.HeadRequest{Epoch: roster.Epoch, Barrier: true}); err == nil && len(r.Changes) == 0 {
				answers <- r.Version
			}
		}()
	}
	for passed := []uint64{}; f.Ring.Lineage().Roster().Epoch == roster.Epoch; {
		changed := f.Ring.Changed()
		least, known := vouch.Linearizable(passed, roster.F())
		if v := f.Ring.Latest(); v != nil && v.Header.Epoch == roster.Epoch && known && least <= v.Header.Version() {
			return true
		}
		select {
		case version := <-answers:
			passed = append(passed, version)
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	elapsed.Pause(ctx, pollEvery) // The new members are being connected.
	return false
}
