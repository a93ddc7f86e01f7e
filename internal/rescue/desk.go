package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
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
	ask := func(ctx context.Context, r Remote) error {
		held, err := r.Evidence(ctx, recovery, found.Trusted)
		if err == nil {
			_, err = found.Trusted.Join(held.Lineage)
		}
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			found.renew(evidenceOf(r.Member), held)
		}
		return err
	}
	for asked := slices.Clone(lost); ; {
		members := membersOf(found.Newest().Roster(), func(m *cert.Member) bool { return !slices.Contains(asked, m.Name) })
		if len(members) == 0 {
			return append(failures, d.each(ctx, found.outdated(), ask)...)
		}
		for _, m := range members {
			asked = append(asked, m.Name)
		}
		failures = append(failures, d.each(ctx, members, ask)...)
	}
}

// gather asks controllers for one kind of word, and adds the true ones to the order's. It fails if enough then does, and
// says who gave none. Even so, the order should be saved with those that came.
func (d Desk) gather(ctx context.Context, order *Order, from []*cert.Member, purpose keys.Purpose[keys.Controller], words Words,
	ask func(Remote, context.Context, *Order) ([]byte, error), enough func() error,
) error {
	var mu sync.Mutex
	panel, given := order.Panel(), Words{}
	failures := d.each(ctx, panel.Lacking(from, purpose, words.list()), func(ctx context.Context, r Remote) error {
		word, err := ask(r, ctx, order)
		if err != nil {
			return err
		}
		if len(panel.Lacking([]*cert.Member{r.Member}, purpose, Words{uint32(r.Member.ID): word}.list())) > 0 {
			return cert.ErrSignature
		}
		mu.Lock()
		defer mu.Unlock()
		given[uint32(r.Member.ID)] = word
		return nil
	})
	maps.Copy(words, given)
	err := enough()
	if err != nil && len(failures) > 0 {
		return errors.Join(failures...)
	}
	return err
}

// Seal gathers the promise of every running survivor.
func (d Desk) Seal(ctx context.Context, order *Order) error {
	return d.gather(ctx, order, order.Panel().Running, keys.Promise, order.Promises, Remote.Seal, order.CheckPromises)
}

// Decide gathers the consents that put a sealed order in force.
func (d Desk) Decide(ctx context.Context, order *Order) error {
	if order.CheckDecided() == nil {
		return nil
	}
	panel := order.Panel()
	from := slices.DeleteFunc(order.Kept(), func(m *cert.Member) bool { return !panel.Has(m.ID) })
	return d.gather(ctx, order, from, keys.Consent, order.Consents, Remote.Consent, order.CheckDecided)
}

// Enter moves the controllers that an order in force keeps into its epoch, and calls entered for each, one at a time.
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

// CheckWithdrawable objects to a withdrawal that too few survivors could join. It guards no seal: it only keeps
// the others from renouncing an order that could then be neither withdrawn nor carried out.
func (d Desk) CheckWithdrawable(ctx context.Context, order *Order) error {
	panel := order.Panel()
	failures := d.each(ctx, panel.Running, func(ctx context.Context, r Remote) error {
		switch entered, err := r.HasEntered(ctx, order); {
		case entered:
			return ErrEntered
		case err != nil && len(panel.Lacking([]*cert.Member{r.Member}, keys.Renunciation, order.Renunciations.list())) > 0:
			return fmt.Errorf("it may have entered the order: %w", err)
		}
		return nil
	})
	if len(panel.Running)-len(failures) >= panel.Renunciations {
		return nil
	}
	return errors.Join(failures...)
}

// Renounce gathers the words that show that a withdrawn order can never be in force.
func (d Desk) Renounce(ctx context.Context, order *Order) error {
	return d.gather(ctx, order, order.Panel().Running, keys.Renunciation, order.Renunciations, Remote.Renounce, order.CheckRenounced)
}

// Release shows those words to each running survivor, which then lifts its seal.
func (d Desk) Release(ctx context.Context, order *Order) error {
	return errors.Join(d.each(ctx, order.Panel().Running, func(ctx context.Context, r Remote) error { return r.Release(ctx, order) })...)
}

// Kept returns the old controllers that the order keeps.
func (o *Order) Kept() []*cert.Member {
	return membersOf(o.Roster, func(m *cert.Member) bool { return o.Lineage.Roster().Member(m.ID) != nil })
}

func membersOf(roster *cert.Roster, chosen func(*cert.Member) bool) (members []*cert.Member) {
	for i := range roster.Members {
		if m := &roster.Members[i]; chosen(m) {
			members = append(members, m)
		}
	}
	return members
}
