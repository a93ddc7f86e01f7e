package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// ahead is how many writes are in flight.
const ahead = 8

// rehearser tries writes without sending them. It reads what it needs once.
type rehearser struct {
	client    *client.Client
	key       keys.Public[keys.Application]
	atLeast   uint64
	rehearsal *view.Rehearsal
}

// try returns the refusal that the controllers would give.
func (r *rehearser) try(ctx context.Context, parts []Batch) error {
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
	outcomes, err := r.rehearsal.Try(writes)
	for i, o := range outcomes {
		if o.Refusal != 0 {
			return parts[i].explain(&client.RefusedError{Result: o.Result, Operation: o.Operation, Reason: o.Reason})
		}
	}
	return err
}

// send saves writes in order, and begins no more once one has failed. One that removes a service waits until all before it are saved.
func send(ctx context.Context, app *client.Application, parts []Batch) (tally Tally, failure error) {
	var waits []func() (client.Saved, error)
	tally.written = map[string]uint64{}
	for i, part := range parts {
		for failure == nil && len(waits) < min(i+ahead, len(parts)) && (len(waits) == i || !parts[len(waits)].removes()) {
			waits = append(waits, app.Begin(ctx, parts[len(waits)].operations()...))
		}
		if i == len(waits) {
			break
		}
		saved, err := waits[i]()
		if err == nil {
			tally.Items, tally.Version, tally.last = tally.Items+len(part), max(tally.Version, saved.Version), saved
			for _, name := range part.names() {
				tally.written[name] = saved.Revision
			}
		} else if failure = cmp.Or(failure, part.explain(err)); errors.Is(err, client.ErrUnconfirmed) {
			tally.Unconfirmed += len(part)
		}
	}
	all := len(slices.Concat(parts...))
	switch {
	case tally.Unconfirmed > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved, and %d more may be; it is safe to run the command again", failure, tally.Items, all, tally.Unconfirmed)
	case failure != nil && tally.Items > 0:
		failure = fmt.Errorf("%w\n%d of the %d are known to be saved; it is safe to run the command again", failure, tally.Items, all)
	}
	return tally, failure
}

func (b Batch) removes() bool {
	return slices.ContainsFunc(b, func(item Item) bool { return item.Put == nil })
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
