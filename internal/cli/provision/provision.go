// Package provision saves any number of an application's operations, in as many writes as they need.
package provision

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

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

// Save writes the batch. If that takes several writes it first rehearses them all, and begins no more once one fails even so.
func (b Batch) Save(ctx context.Context, c *client.Client, key keys.Private[keys.Application]) (Tally, error) {
	app, err := c.Application(key.Secret())
	if err != nil || len(b) == 0 {
		return Tally{}, err
	}
	if b.room() == len(b) {
		tally, err := send(ctx, app, []part{{Batch: b}})
		if err == nil && b[0].Put != nil {
			tally.Revision = b.revision(ctx, c, key.Public(), tally.last)
		}
		return tally, err
	}
	if b[0].IfRevision != nil {
		return Tally{}, fmt.Errorf("a condition holds only within one write, which has room for %d of these %d services; nothing was sent", b.room(), len(b))
	}
	saved, asOf, err := c.ListServices(ctx, key.Public().String(), client.Linearizable())
	if err != nil {
		return Tally{}, err
	}
	parts, err := cut(b.ordered(holdingsOf(saved, b), false))
	if err != nil {
		return Tally{}, err
	}
	if err := (&rehearser{client: c, key: key.Public(), atLeast: asOf.Version}).try(ctx, parts); err != nil {
		return Tally{}, err
	}
	return send(ctx, app, parts)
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
