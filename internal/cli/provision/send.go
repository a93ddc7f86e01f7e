package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// ahead is how many writes are in flight.
	ahead = 8
	// A write that finds its second's ration of searches used up is sent again a second later, up to so many times.
	rationTries = 10
)

// part is one write. If it is rationed, it has nothing in flight beside it, so that it can be sent again.
type part struct {
	Batch
	rationed bool
}

// rehearser tries writes without sending them. It reads what it needs once.
type rehearser struct {
	client    *client.Client
	key       keys.Public[keys.Application]
	atLeast   uint64
	rehearsal *view.Rehearsal
}

// try returns the refusal that the controllers would give, and marks the parts that are rationed.
func (r *rehearser) try(ctx context.Context, parts []part) error {
	if r.rehearsal == nil {
		read, _, err := r.client.Rehearsal(ctx, r.key.String(), client.AtLeast(r.atLeast))
		if err != nil {
			return err
		}
		r.rehearsal = opaque.Open(read)
	}
	writes := make([][]*client.Operation, len(parts))
	for i, part := range parts {
		writes[i] = part.operations()
	}
	trials, err := r.rehearsal.Try(writes)
	for i, o := range trials {
		if parts[i].rationed = o.Rationed; o.Refusal != 0 {
			return parts[i].explain(&client.RefusedError{Result: o.Result, Operation: o.Operation, Reason: o.Reason})
		}
	}
	return err
}

// send saves writes in order, and begins no more once one has failed. One that removes a service waits until all before it are saved.
func send(ctx context.Context, app *client.Application, parts []part) (tally Tally, failure error) {
	var waits []func() (client.Saved, error)
	tally.written = map[string]uint64{}
	for i, part := range parts {
		for failure == nil && len(waits) < min(i+ahead, len(parts)) && (len(waits) == i || parts[len(waits)].mayJoin(parts[i])) {
			waits = append(waits, app.Begin(ctx, parts[len(waits)].operations()...))
		}
		if i == len(waits) {
			break
		}
		saved, err := waits[i]()
		for try := 1; part.rationed && try < rationTries && isOverRation(err) && elapsed.Pause(ctx, time.Second); try++ {
			saved, err = app.Write(ctx, part.operations()...)
		}
		if err == nil {
			tally.Items, tally.Version, tally.last = tally.Items+len(part.Batch), max(tally.Version, saved.Version), saved
			for _, name := range part.names() {
				tally.written[name] = saved.Revision
			}
		} else if failure = cmp.Or(failure, part.explain(err)); errors.Is(err, client.ErrUnconfirmed) {
			tally.Unconfirmed += len(part.Batch)
		}
	}
	all := 0
	for _, part := range parts {
		all += len(part.Batch)
	}
	switch {
	case tally.Unconfirmed > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved, and %d more may be; it is safe to run the command again", failure, tally.Items, all, tally.Unconfirmed)
	case failure != nil && tally.Items > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved; it is safe to run the command again", failure, tally.Items, all)
	}
	return tally, failure
}

// mayJoin reports whether a part may be sent while an earlier one is the first in flight.
func (p part) mayJoin(first part) bool {
	return !p.rationed && !first.rationed && !slices.ContainsFunc(p.Batch, func(item Item) bool { return item.Put == nil })
}

func isOverRation(err error) bool {
	refused, is := errors.AsType[*client.RefusedError](err)
	return is && strings.HasPrefix(refused.Reason, plan.TooManyOverlaps.Error())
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
