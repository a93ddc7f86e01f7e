package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Desk takes the steps of a recovery on running controllers, with a reader's key. Its errors name the controllers, one a line.
type Desk struct {
	Reader *transport.Identity
	Dial   transport.DialFunc
	// Timeout bounds each step.
	Timeout time.Duration
}

// each takes one step on several controllers at once, and returns the failures.
func (d Desk) each(ctx context.Context, members []*cert.Member, step func(context.Context, Remote) error) []error {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	var stepping sync.WaitGroup
	failures := make([]error, len(members))
	for i, m := range members {
		stepping.Go(func() {
			remote := Reach(d.Reader, d.Dial, m)
			defer remote.Close()
			if err := step(ctx, remote); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.Name, err)
			}
		})
	}
	stepping.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// Collect adds the evidence of every controller that answers, but for the lost ones. The answers may show a newer
// roster, whose members are asked too.
func (d Desk) Collect(ctx context.Context, found *Evidence, recovery string, lost []string) (failures []error) {
	var mu sync.Mutex
	for asked := slices.Clone(lost); ; {
		members := membersOf(found.Newest().Roster(), func(m *cert.Member) bool { return !slices.Contains(asked, m.Name) })
		if len(members) == 0 {
			return failures
		}
		for _, m := range members {
			asked = append(asked, m.Name)
		}
		failures = append(failures, d.each(ctx, members, func(ctx context.Context, r Remote) error {
			held, err := r.Evidence(ctx, recovery)
			if err == nil {
				_, err = found.Trusted.Join(held.Lineage)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				found.Add("the evidence of "+r.Member.Name, held)
			}
			return err
		})...)
	}
}

// Seal asks each survivor that the order awaits for its promise, and adds those to the order. It fails unless the
// order then has them all. Even so, the order should be saved with those that came.
func (d Desk) Seal(ctx context.Context, order *Order) error {
	var mu sync.Mutex
	sent := *order
	sent.Promises = nil
	failures := d.each(ctx, order.Awaited(), func(ctx context.Context, r Remote) error {
		promise, err := r.Seal(ctx, &sent)
		mu.Lock()
		defer mu.Unlock()
		order.Promises[uint32(r.Member.ID)] = promise
		return err
	})
	err := order.CheckPromises()
	if err != nil && len(failures) > 0 {
		return errors.Join(failures...)
	}
	return err
}

// Enter moves the controllers that a sealed order keeps into its epoch, and calls entered for each, one at a time.
// New controllers fetch the view from those.
func (d Desk) Enter(ctx context.Context, order *Order, view *io.SectionReader, entered func(*cert.Member)) error {
	var mu sync.Mutex
	return errors.Join(d.each(ctx, order.Kept(), func(ctx context.Context, r Remote) error {
		err := r.Enter(ctx, order, view)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			entered(r.Member)
		}
		return err
	})...)
}

// CheckNoneEntered objects to a withdrawal that would leave some survivors in each epoch. Nobody enters an order
// before all have promised, so until then a survivor that does not answer is no reason to wait.
func (d Desk) CheckNoneEntered(ctx context.Context, order *Order) error {
	promised := order.CheckPromises() == nil
	return errors.Join(d.each(ctx, order.RunningSurvivors(), func(ctx context.Context, r Remote) error {
		switch entered, err := r.HasEntered(ctx, order); {
		case entered:
			return ErrEntered
		case err != nil && promised:
			return fmt.Errorf("it may have entered the order: %w", err)
		}
		return nil
	})...)
}

// Withdraw makes a withdrawn order void at each running survivor that it rests on.
func (d Desk) Withdraw(ctx context.Context, order *Order) error {
	return errors.Join(d.each(ctx, order.RunningSurvivors(), func(ctx context.Context, r Remote) error { return r.Withdraw(ctx, order) })...)
}

// Kept returns the old controllers that the order keeps.
func (o *Order) Kept() []*cert.Member {
	return membersOf(o.Roster, func(m *cert.Member) bool { return o.Lineage.Roster().Member(m.ID) != nil })
}

// RunningSurvivors returns the controllers that gave the order their evidence while they ran.
func (o *Order) RunningSurvivors() []*cert.Member {
	return membersOf(o.Lineage.Roster(), func(m *cert.Member) bool { return o.RestsOnRunning(m.ID) })
}

func membersOf(roster *cert.Roster, chosen func(*cert.Member) bool) (members []*cert.Member) {
	for i := range roster.Members {
		if m := &roster.Members[i]; chosen(m) {
			members = append(members, m)
		}
	}
	return members
}
