package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Difference is what it takes to make an application's saved services match a file. Each list of names is sorted.
type Difference struct {
	Created, Changed, Removed, Unchanged []string
	// Kept are the saved services that the file lacks, and that stay.
	Kept []string

	puts, removals Batch
	holdings       holdings
	rehearser      rehearser
	// read has the version that was compared, and the highest revision in it.
	read client.Saved
}

// Compare sets a batch of puts beside every service that had been saved before the call. With prune, those that it lacks are to be removed.
// Writes that were sent before may still change them, so it serves only a dry run.
func (b Batch) Compare(ctx context.Context, c *client.Client, key keys.Public[keys.Application], prune bool) (*Difference, error) {
	saved, asOf, err := c.ListServices(ctx, key.String(), client.Linearizable())
	if err != nil {
		return nil, err
	}
	d := &Difference{read: client.Saved{Version: asOf.Version}, rehearser: rehearser{client: c, key: key, atLeast: asOf.Version}}
	places, exists := b.places(), make([]bool, len(b))
	var lowering, changing, creating Batch // What one gives up of the grant's quotas, a later one may need.
	for _, s := range saved {
		d.read.Revision = max(d.read.Revision, s.Revision)
		i, listed := places[s.Name]
		if !listed {
			if prune {
				d.Removed, d.removals = append(d.Removed, s.Name), append(d.removals, removal(s.Name))
			} else {
				d.Kept = append(d.Kept, s.Name)
			}
			continue
		}
		exists[i] = true
		switch row := plan.SpecRow(b[i].Put); {
		case row == plan.SpecRow(specOf(s)) && s.Reason != fabric.Displaced.Name():
			d.Unchanged = append(d.Unchanged, s.Name)
		case uint64(row.Bandwidth) < s.Bandwidth:
			d.Changed, lowering = append(d.Changed, s.Name), append(lowering, b[i])
		default:
			d.Changed, changing = append(d.Changed, s.Name), append(changing, b[i])
		}
	}
	for i, item := range b {
		if !exists[i] {
			d.Created, creating = append(d.Created, item.name()), append(creating, item)
		}
	}
	slices.Sort(d.Created)
	inFileOrder := func(x, y Item) int { return places[x.name()] - places[y.name()] }
	slices.SortFunc(lowering, inFileOrder)
	slices.SortFunc(changing, inFileOrder)
	d.puts = slices.Concat(lowering, changing, creating)
	d.holdings = holdingsOf(saved, slices.Concat(d.puts, d.removals))
	return d, nil
}

// Check returns the refusal that saving it would meet.
func (d *Difference) Check(ctx context.Context) error {
	_, err := d.inSomeOrder(func(parts []part) (Tally, error) { return Tally{}, d.rehearser.try(ctx, parts) })
	return err
}

// inSomeOrder tries to remove a service just before its traffic is taken, or else last. It removes any sooner only if the grant's quotas need that.
func (d *Difference) inSomeOrder(try func([]part) (Tally, error)) (tally Tally, err error) {
	if len(d.puts)+len(d.removals) == 0 {
		return tally, nil
	}
	blocking := map[string]bool{}
	for _, item := range d.puts {
		for _, name := range d.holdings.blockers(item) {
			blocking[name] = true
		}
	}
	spare := slices.DeleteFunc(slices.Clone(d.removals), func(item Item) bool { return blocking[item.name()] })
	replaced := slices.DeleteFunc(slices.Clone(d.removals), func(item Item) bool { return !blocking[item.name()] })
	orders := []Batch{slices.Concat(d.puts, d.removals)}
	if len(spare) > 0 {
		orders = append(orders, slices.Concat(spare, d.puts, replaced))
	}
	if len(replaced) > 0 {
		orders = append(orders, slices.Concat(d.removals, d.puts))
	}
	for _, b := range orders {
		var parts []part
		if parts, err = cut(b.ordered(d.holdings, true)); err != nil {
			return Tally{}, err
		}
		tally, err = try(parts)
		if refused, is := errors.AsType[*client.RefusedError](err); !is || refused.Result != pb.WriteResult_WRITE_RESULT_OVER_QUOTA || tally.Items+tally.Unconfirmed > 0 {
			break
		}
	}
	return tally, err
}

// Change is a Difference that no earlier write can upset.
type Change struct {
	*Difference
	app   *client.Application
	fence client.Saved
	again func(context.Context) (*Difference, error)
}

// Prepare is Compare, after a write that changes nothing. Each write that a dead holder of the key had sent applies before that, or never.
func (b Batch) Prepare(ctx context.Context, c *client.Client, key keys.Private[keys.Application], prune bool) (*Change, error) {
	app, err := c.Application(key.Secret())
	if err != nil {
		return nil, err
	}
	// If there is such a service the write is refused, which serves as well.
	fence, err := app.Write(ctx, &client.Operation{Remove: "nothing", IfRevision: new(uint64)})
	if _, refused := errors.AsType[*client.RefusedError](err); err != nil && !refused {
		return nil, fmt.Errorf("no service was changed, as a first, empty write failed: %w", err)
	}
	compare := func(ctx context.Context) (*Difference, error) { return b.Compare(ctx, c, key.Public(), prune) }
	d, err := compare(ctx)
	return &Change{d, app, fence, compare}, err
}

// Save removes and puts only what differs. If that takes several writes it first rehearses them all. Its tally
// has a version at which the services matched the file, and serves to wait for the whole file.
func (c *Change) Save(ctx context.Context) (Tally, error) {
	var writes uint64
	tally, err := c.inSomeOrder(func(parts []part) (Tally, error) {
		if writes = uint64(len(parts)); writes > 1 {
			if err := c.rehearser.try(ctx, parts); err != nil {
				return Tally{}, err
			}
		}
		return send(ctx, c.app, parts)
	})
	if tally.compared = c.read.Revision; tally.Items == 0 {
		tally.Version, tally.last = c.read.Version, c.read
		return tally, err
	}
	if err != nil || tally.last.Revision == c.fence.Revision+writes {
		return tally, err
	}
	// Another holder of the key may have written meanwhile.
	left, err := c.again(ctx)
	if err != nil {
		return tally, fmt.Errorf("the changes are saved, but the services could not be compared again: %w", err)
	}
	if differing := slices.Concat(left.puts, left.removals); len(differing) > 0 {
		return tally, fmt.Errorf("the changes are saved, but %d of the services differ from the file, such as %s: %w", len(differing), differing[0].name(), ErrRival)
	}
	tally.Version = left.read.Version
	return tally, nil
}

// ErrRival means that the services did not come to match the file.
var ErrRival = errors.New("another holder of the key wrote meanwhile")

func removal(name string) Item { return Item{Operation: &client.Operation{Remove: name}} }

func specOf(s *client.ServiceStatus) *client.ServiceSpec {
	return &client.ServiceSpec{
		Name: s.Name, Prefix: client.WithBandwidth(s.Prefix, s.Bandwidth), ToMac: s.ToMac, Constraints: s.Constraints,
		From: &client.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVlan}, To: &client.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVlan},
	}
}
