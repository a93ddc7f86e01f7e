package blackbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// writer is one holder of an application's key. It has more names than its quota, and now and then leaves its scope.
type writer struct {
	*cluster
	grant
	rng *rand.Rand
	app *client.Application
	// believed has the revisions that its own writes gave, which its conditions name.
	believed map[string]uint64
}

func (w *writer) run(ctx context.Context) {
	for ctx.Err() == nil {
		w.batch(ctx, pick(w.rng, []int{1, 1, 2, 6}))
	}
}

// batch begins some writes before it waits for any. Some batches are given up while they are in flight.
func (w *writer) batch(ctx context.Context, size int) {
	ctx, cancel := context.WithTimeout(ctx, pick(w.rng, []time.Duration{30 * time.Millisecond, 2 * time.Second, time.Minute, time.Minute}))
	defer cancel()
	writes, waits := make([]write, size), make([]func() (client.Saved, error), size)
	for i := range writes {
		next := write{span: span{Began: now()}, ID: fmt.Sprintf("w%x", w.rng.Uint64()), Application: w.name}
		for range pick(w.rng, []int{1, 1, 2, 5}) {
			next.Operations = append(next.Operations, w.operation())
		}
		if next.Operations = append(next.Operations, &pb.Operation{Remove: next.ID}); i > 0 {
			next.After = writes[i-1].ID
		}
		writes[i], waits[i] = next, w.app.Begin(ctx, next.Operations...)
	}
	for i, wait := range waits {
		add(w.record, &w.Writes, w.finish(writes[i], wait))
	}
}

func (w *writer) finish(sent write, wait func() (client.Saved, error)) write {
	var err error
	var refusal *client.RefusedError
	sent.Saved, err = wait()
	switch sent.Ended = now(); {
	case err == nil:
		sent.Outcome, sent.Result = saved, pb.WriteResult_WRITE_RESULT_APPLIED
		for _, o := range sent.Operations {
			w.believed[o.Put.GetName()], w.believed[o.Remove] = sent.Revision, 0
		}
	case errors.As(err, &refusal):
		sent.Outcome, sent.Result = saved, refusal.Result
	case errors.Is(err, client.ErrUnconfirmed):
		sent.Outcome = unconfirmed
	default:
		sent.Outcome = failed
	}
	return sent
}

func (w *writer) operation() *pb.Operation {
	i := w.rng.IntN(2 * w.services)
	name := fmt.Sprint("n", i)
	end := func() *pb.ServiceEnd {
		sw := w.rng.IntN(len(w.Network.LinksAt))
		if len(w.regions) == 1 && w.rng.IntN(30) > 0 {
			sw -= sw % 2
		}
		return &pb.ServiceEnd{Switch: switchName(pick(w.rng, []int{sw, sw, sw, sw, 4}))}
	}
	o := &pb.Operation{Put: &pb.ServiceSpec{Name: name, Prefix: fmt.Sprintf("10.%d.%d.0/24", w.prefix.Addr().As4()[1], i), From: end(), To: end()}}
	switch luck := w.rng.IntN(100); {
	case luck < 35:
		o = &pb.Operation{Remove: name}
	case luck < 45:
		o.Put.Prefix, o.Put.From.Switch = contested, "s0"
	case luck < 47:
		o.Put.Prefix = "198.51.100.0/24"
	case luck < 49:
		o.Put.To.Switch = "nowhere"
	}
	if w.rng.IntN(4) == 0 {
		revision := w.believed[name]
		o.IfRevision = &revision
	}
	return o
}

// readArchive asks the mirror for every write that was saved up to a version, or later.
func (c *cluster) readArchive(mirror *client.Client, version uint64) error {
	c.Archived = nil
	for _, g := range grants {
		for before, more := uint64(0), true; more; more = before != 0 {
			history, err := mirror.WriteHistory(c.t.Context(), g.name, "", before, 500)
			if err != nil {
				return err
			}
			if history.Version < version {
				return fmt.Errorf("the mirror is at version %d of %d", history.Version, version)
			}
			for _, event := range history.Events {
				for _, e := range event.Evidence {
					c.Archived = append(c.Archived, archived{e.Write, event.Version, e.Outcome.GetResult(), sha256.Sum256(e.Entry), e.Outcome.GetSuperseded()})
				}
			}
			before = history.Next
		}
	}
	return nil
}
