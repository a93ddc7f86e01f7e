// Package provision saves any number of an application's operations, in as many writes as they need.
package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// ahead is how many writes are in flight.
const ahead = 8

// Item is an operation, and the place in a file that it came from, if any.
type Item struct {
	*client.Operation
	File string
	Line int
}

func (i Item) name() string { return cmp.Or(i.Put.GetName(), i.Remove) }

func (i Item) blame(err error) error {
	if err = fmt.Errorf("service %s: %w", i.name(), err); i.File == "" {
		return err
	}
	return &netfile.Error{File: i.File, Line: i.Line, Err: err}
}

// Batch is puts and removals, in order. A service has one of them, or a removal and then a put.
type Batch []Item

// Puts reads the text of a services.csv. Errors call it by name.
func Puts(src io.Reader, name string) (Batch, error) {
	rows, lines, err := netfile.ScanServices(src, name)
	if err != nil {
		return nil, err
	}
	batch := make(Batch, len(rows))
	for i, row := range rows {
		batch[i] = Item{&client.Operation{Put: plan.WireSpec(row)}, name, lines[i]}
	}
	return batch, nil
}

// Tally says what came of a batch.
type Tally struct {
	// Items were applied, by Version. Unconfirmed more were sent, and may or may not be.
	Items, Unconfirmed int
	Version            uint64
	// Revision is the one that every service of the batch is proved to have, as it was put. It is 0 if there is no such one.
	Revision uint64

	// last is the newest of its writes.
	last client.Saved
	// written has the number of the write that put each service. The others were compared, and had revisions up to compared.
	written  map[string]uint64
	compared uint64
}

// Wait waits until a batch of puts that has been saved is in force, and returns a version by which it was.
func (b Batch) Wait(ctx context.Context, c *client.Client, key keys.Private[keys.Application], tally Tally) (uint64, error) {
	app, err := c.Application(key.Secret())
	if err != nil {
		return 0, err
	}
	asOf, err := app.WaitInForce(ctx, tally.last, b.names()...)
	if err != nil {
		return 0, err
	}
	// Another holder of the key may have written before the batch's last write, which the wait would not notice.
	own := map[string]uint64{}
	for _, name := range b.names() {
		if revision := cmp.Or(tally.written[name], tally.compared); revision < tally.last.Revision {
			own[name] = revision
		}
	}
	if len(own) == 0 {
		return asOf.Version, nil
	}
	services, _, err := c.ListServices(ctx, key.Public().String(), client.AtLeast(asOf.Version))
	for _, s := range services {
		if revision, earlier := own[s.Name]; earlier && s.Revision > revision {
			return 0, fmt.Errorf("service %s: %w", s.Name, client.ErrReplaced)
		}
	}
	return asOf.Version, err
}

func (b Batch) names() (names []string) {
	for _, item := range b {
		names = append(names, item.name())
	}
	return names
}

// Save writes the batch. If that takes several writes it first checks them all against the plan, and begins no more once one fails even so.
func (b Batch) Save(ctx context.Context, c *client.Client, key keys.Private[keys.Application]) (Tally, error) {
	return b.saveChecked(ctx, c, key, func() error {
		if b[0].Put == nil {
			return nil
		}
		return b.check(ctx, c, key.Public())
	})
}

func (b Batch) saveChecked(ctx context.Context, c *client.Client, key keys.Private[keys.Application], check func() error) (Tally, error) {
	parts := b.parts(nil)
	if len(parts) > 1 {
		if b[0].IfRevision != nil {
			return Tally{}, fmt.Errorf("a condition holds only within one write, which has room for %d of these %d services; nothing was sent", len(parts[0]), len(b))
		}
		if err := check(); err != nil {
			return Tally{}, err
		}
	}
	tally, err := b.save(ctx, c, key, parts)
	if refused, is := errors.AsType[*client.RefusedError](err); !is || len(parts) == 1 || !strings.HasPrefix(refused.Reason, plan.Unpaired.Error()) {
		return tally, err
	}
	// Only the view knows the pairs that a batch removes or parts. Few batches do, so that is read only now.
	services, _, unread := c.ListServices(ctx, key.Public().String())
	if unread != nil {
		return tally, errors.Join(err, unread)
	}
	partners := map[string]string{}
	for _, s := range services {
		partners[s.Name] = s.Constraints.GetDiverseFrom()
	}
	again, err := b.save(ctx, c, key, b.parts(partners))
	if err != nil && tally.Items+tally.Unconfirmed > 0 {
		again.Unconfirmed = min(again.Unconfirmed+tally.Items+tally.Unconfirmed, len(b)-again.Items)
		err = fmt.Errorf("%w\nup to %d were saved by a first try, which parted a pair", err, tally.Items+tally.Unconfirmed)
	}
	return again, err
}

func (b Batch) save(ctx context.Context, c *client.Client, key keys.Private[keys.Application], parts []Batch) (tally Tally, failure error) {
	app, err := c.Application(key.Secret())
	if err != nil {
		return tally, err
	}
	var waits []func() (client.Saved, error)
	tally.written = make(map[string]uint64, len(b))
	for i, part := range parts {
		for failure == nil && len(waits) < min(i+ahead, len(parts)) {
			waits = append(waits, app.Begin(ctx, parts[len(waits)].operations()...))
		}
		if i == len(waits) {
			break
		}
		saved, err := waits[i]()
		if err == nil {
			tally.Items, tally.Version = tally.Items+len(part), max(tally.Version, saved.Version)
			if saved.Revision > tally.last.Revision {
				tally.last = saved
			}
			for _, name := range part.names() {
				tally.written[name] = max(tally.written[name], saved.Revision)
			}
		} else if failure = cmp.Or(failure, part.explain(err)); errors.Is(err, client.ErrUnconfirmed) {
			tally.Unconfirmed += len(part)
		}
		if err == nil && len(parts) == 1 && b[0].Put != nil {
			tally.Revision = b.revision(ctx, c, key.Public(), saved)
		}
	}
	switch {
	case tally.Unconfirmed > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved, and %d more may be; it is safe to run the command again", failure, tally.Items, len(b), tally.Unconfirmed)
	case failure != nil && tally.Items > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved; it is safe to run the command again", failure, tally.Items, len(b))
	}
	return tally, failure
}

// revision reads that of a batch which one write has put. The receipt cannot tell, as a put that changes nothing keeps the
// old one. A later revision is of another write, which a condition must not pass over unseen.
func (b Batch) revision(ctx context.Context, c *client.Client, key keys.Public[keys.Application], saved client.Saved) uint64 {
	revisions, _, err := c.Revisions(ctx, key.String(), b.names(), client.AtLeast(saved.Version))
	if distinct := slices.Compact(slices.Sorted(maps.Values(revisions))); err == nil && len(distinct) == 1 && distinct[0] <= saved.Revision {
		return distinct[0]
	}
	return 0
}

func (b Batch) operations() (operations []*client.Operation) {
	for _, item := range b {
		operations = append(operations, item.Operation)
	}
	return operations
}

// explain names the item for which a write was refused.
func (b Batch) explain(err error) error {
	if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.Operation < len(b) {
		return b[refused.Operation].blame(err)
	}
	return err
}

// parts cuts the batch into writes. The two services of a diverse pair go in one, and so do those that are partners now.
func (b Batch) parts(partners map[string]string) (parts []Batch) {
	const framing = 4 // bytes round an operation
	last, taken := make(map[string]int, len(b)), make([]bool, len(b))
	for i, item := range b {
		last[item.name()] = i
	}
	room := 0
	for i := range b {
		var together Batch
		size := 0
		for queue := []int{i}; len(queue) > 0; queue = queue[1:] {
			next := b[queue[0]]
			if taken[queue[0]] {
				continue
			}
			taken[queue[0]], together, size = true, append(together, next), size+next.SizeVT()+framing
			for _, name := range []string{next.Put.GetConstraints().GetDiverseFrom(), partners[next.name()]} {
				if j, listed := last[name]; listed {
					queue = append(queue, j)
				}
			}
		}
		if size > room || len(parts[len(parts)-1])+len(together) > client.MaxOperations {
			parts, room = append(parts, nil), client.MaxWriteSize
		}
		parts[len(parts)-1], room = append(parts[len(parts)-1], together...), max(room-size, 0)
	}
	return parts
}
