package supervise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Roll restarts each of the supervisor's controllers in turn under a program, or under this one if that is empty. Every
// other one is killed, and the rest are asked to stop. Each stays down until the others have saved a version without it,
// and the next waits until it votes again. No step may take longer than patience. Roll may be called beside Play.
func (s *Supervisor) Roll(ctx context.Context, program string, patience time.Duration) error {
	for _, c := range s.owned() {
		step, cancel := context.WithTimeout(ctx, patience)
		err := s.restartAs(step, c, program)
		if cancel(); err != nil {
			return fmt.Errorf("restarting %s: %w", c.name, err)
		}
	}
	return nil
}

func (s *Supervisor) owned() (own []*controller) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.members {
		if m.own != nil {
			own = append(own, m.own)
		}
	}
	return own
}

func (s *Supervisor) restartAs(ctx context.Context, c *controller, program string) error {
	s.rolled++
	gently := s.rolled%2 == 0
	c.note(0, workload.Kill, "")
	c.await(func() (err error) {
		if gently && c.process != nil {
			err = c.process.Stop()
		}
		c.end()
		return err
	})
	saving := s.awaitSaving(ctx)
	c.note(0, workload.Restart, "")
	c.await(func() error {
		c.program = program
		return c.launch(false)
	})
	if saving != nil {
		return fmt.Errorf("the others save nothing without it: %w", saving)
	}
	back := func() bool {
		last := c.last.Load()
		return c.running.Load() && last.Fresh && last.Phase == "voting"
	}
	if !clock.Poll(ctx, 20*time.Millisecond, back) {
		return fmt.Errorf("it does not vote again; its phase is %q %s", c.last.Load().Phase, c.last.Load().Why)
	}
	return nil
}

// awaitSaving waits for a saved version that cannot have been under way at the call.
func (s *Supervisor) awaitSaving(ctx context.Context) (err error) {
	var first uint64
	if clock.Poll(ctx, 20*time.Millisecond, func() bool {
		var asOf client.AsOf
		if asOf, err = s.client.Version(ctx, client.Linearizable()); err != nil {
			return false
		}
		first = cmp.Or(first, asOf.Version)
		return asOf.Version > first+consensus.Reach
	}) {
		return nil
	}
	return errors.Join(err, context.Cause(ctx))
}

// Finalize has the operators move the cluster to this release's rules, and waits until it saves versions under them.
func (s *Supervisor) Finalize(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	finalized := make(chan struct{})
	s.errands.Go(func() {
		s.change(s.owned()[0].record, "finalize the upgrade", time.Time{}, func(d *change.Draft, _ *plan.Plan) { d.Finalize() })
		close(finalized)
	})
	select {
	case <-finalized:
		return s.awaitSaving(ctx)
	case <-ctx.Done():
		return errors.New("the change that finalizes the upgrade does not commit")
	}
}
