package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// tailGrace is how long the tail may lack a block that a poll has shown.
	tailGrace = 40 * time.Millisecond
	// A controller whose tail was late, or ended within tailLife, is not asked for another for tailRest.
	// One that lied is not for a minute.
	tailLife, tailRest, tailLied = 10 * time.Second, 2 * time.Second, time.Minute
	// maxUnchecked bounds the runs that have come and wait for the loop.
	maxUnchecked = 16
)

// tail is a stream of new blocks from one controller. It only saves time: whatever it fails to bring,
// the catch-up fetches from the others.
type tail struct {
	from  *source
	epoch uint64
	stop  context.CancelFunc
	// arrived is the height that it claims to have brought.
	arrived atomic.Uint64

	// owed is a height that a poll showed at owedSince, and that had not arrived.
	owed      uint64
	owedSince time.Time
}

// startTail has the nearest controller that has done nothing wrong send the blocks after the newest version.
func (f *Follower) startTail(ctx context.Context, now time.Time) {
	ready := slices.DeleteFunc(slices.Clone(*f.sources.Load()), func(s *source) bool {
		return s.failure != nil || s.roundTrip == 0 || now.Before(s.noTailUntil)
	})
	if len(ready) == 0 || f.have.Header.Epoch != f.Ring.Lineage().Roster().Epoch {
		return
	}
	t := &tail{from: slices.MinFunc(ready, func(a, b *source) int { return cmp.Compare(a.roundTrip, b.roundTrip) }), epoch: f.have.Header.Epoch}
	ctx, t.stop = context.WithCancel(ctx)
	t.arrived.Store(f.have.Header.Height)
	f.tail = t
	f.running.Go(func() {
		f.receive(ctx, t)
		rest := tailRest
		if time.Since(now) > tailLife {
			rest = 0
		}
		f.post(ctx, func() error {
			f.dropTail(t, rest)
			return nil
		})
	})
}

// receive hands the tail's runs to the loop, until the stream ends.
func (f *Follower) receive(ctx context.Context, t *tail) {
	stream, err := t.from.api.Follow(ctx, &pb.FollowRequest{Epoch: t.epoch, Height: t.arrived.Load()})
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	for unchecked := make(chan struct{}, maxUnchecked); stream.Receive(); {
		run := stream.Msg()
		height := t.arrived.Add(uint64(len(run.Blocks)))
		select {
		case unchecked <- struct{}{}:
		case <-ctx.Done():
			return
		}
		f.post(ctx, func() error {
			<-unchecked
			return f.takeRun(t, run, height)
		})
	}
}

func (f *Follower) takeRun(t *tail, run *pb.CertifiedRun, height uint64) error {
	if f.tail != t {
		return nil
	}
	end, lie := catchup.EndOf(run)
	var advance *catchup.Advance
	var failure error
	switch {
	case lie != nil:
	case len(run.Blocks) == 0 || end.Epoch != t.epoch || end.Height != height:
		lie = errors.New("its run does not follow the one before")
	case height <= f.have.Header.Height: // The catch-up has been quicker.
		f.dropTail(t, tailRest)
		return nil
	default:
		advance, lie, failure = catchup.Replay(t.from.roster, f.have, run, true)
	}
	switch {
	case lie != nil:
		f.config.Caught(t.from.Name, lie)
		f.dropTail(t, tailLied)
	case failure != nil: // The catch-up will meet it too, and knows what to do.
		f.dropTail(t, tailRest)
	default:
		return f.adopt(advance)
	}
	return nil
}

func (f *Follower) dropTail(t *tail, rest time.Duration) {
	if t != nil && f.tail == t {
		t.stop()
		f.tail, t.from.noTailUntil = nil, time.Now().Add(rest)
	}
}

// tailDue returns for how much longer the tail may be left to reach the target. It drops one that is late.
func (f *Follower) tailDue(now time.Time) time.Duration {
	t := f.tail
	if t == nil {
		return 0
	}
	if arrived := t.arrived.Load(); arrived >= f.target.Header.Height {
		return maxSleep
	} else if arrived >= t.owed {
		t.owed, t.owedSince = f.target.Header.Height, now
	}
	left := tailGrace - now.Sub(t.owedSince)
	if left <= 0 {
		f.dropTail(t, tailRest)
	}
	return left
}
