package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A mirror may have to rebuild a past version before it can prove anything.
const proveTimeout, mirrorTimeout = 10 * time.Second, 30 * time.Second

// timePerProof is what a controller is allowed for a proof before others are asked.
const timePerProof = 100 * time.Millisecond

// question is a lookup: its request, and the query that checks the proof.
type question[T any] struct {
	request *pb.ProveRequest
	query   lookup.Lookup[T]
}

// proved is a lookup's result, with what proves it.
type proved[T any] struct {
	value T
	stamp stamp
	*pb.ProveResponse
}

func scanning(ranges []merkle.Range) question[fact.Scanned] {
	return question[fact.Scanned]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Scan{Scan: lookup.EncodeRanges(ranges)}},
		lookup.Timeless(fact.Scan(ranges)),
	}
}

func (c *Client) proofTimeout(h head) time.Duration {
	if c.mirror != nil {
		return cmp.Or(h.proofTimeout, mirrorTimeout)
	}
	return cmp.Or(h.proofTimeout, proveTimeout)
}

// prove gets the answer to q from the first controller whose proof holds.
func prove[T any](ctx context.Context, c *Client, h head, q question[T]) (result proved[T], err error) {
	ctx, cancel := context.WithTimeout(ctx, c.proofTimeout(h))
	defer cancel()
	request := &pb.ProveRequest{Version: h.version, OrLater: h.orLater, Ducts: q.request.Ducts, Capacities: q.request.Capacities, Lookup: q.request.Lookup}
	in, work := quickQueue, time.Duration(0)
	if len(request.GetScan().GetRanges()) > 1 {
		in, work = bulkQueue, timePerProof
	}
	err = race[proved[T]]{
		head:     h,
		order:    h.inOrder(in, work),
		first:    1,
		patience: h.roundTrips() + timePerProof,
		ask: func(ctx context.Context, p *peer) (proved[T], error) {
			reply, err := p.api.Prove(ctx, request)
			if err != nil {
				return proved[T]{}, p.failed(err)
			}
			got, err := q.accept(c, h, p, reply)
			if err == nil && !c.mayStandIn(ctx, h, got.stamp.version) {
				return got, fmt.Errorf("%s answered from version %d, which no quorum has vouched for", p.Name, got.stamp.version)
			}
			return got, err
		},
		take: func(_ *peer, got proved[T]) int {
			result = got
			return 0
		},
	}.run(ctx)
	return result, err
}

// mayStandIn reports whether to take one controller's answer of a version. Under a fresh tag a later one than h's must be
// saved, or a liar could turn any read stale. A lone server has no such rival.
func (c *Client) mayStandIn(ctx context.Context, h head, version uint64) bool {
	return h.stale || version == h.version || h.need == 1 || c.isSaved(ctx, h, version)
}

// accept checks a controller's reply, and holds a false one against it.
func (q question[T]) accept(c *Client, h head, p *peer, reply *pb.ProveResponse) (proved[T], error) {
	got, err := q.check(c.members.Load().lineage, h, reply)
	switch {
	case cert.Blameless(err), errors.Is(err, fact.ErrEarlierRelease):
		return got, p.failed(err)
	case err != nil:
		return got, c.caught(p, err)
	}
	c.witness.See(reply.Version.GetCertificate())
	return got, nil
}

func (q question[T]) check(lineage *cert.Lineage, h head, reply *pb.ProveResponse) (got proved[T], err error) {
	got.ProveResponse = reply
	header, err := lineage.VerifyVersion(reply.GetVersion())
	if err != nil {
		return got, fmt.Errorf("its certificate: %w", err)
	}
	if !h.admits(header.Version()) {
		return got, fmt.Errorf("it passed off version %d as %d", header.Version(), h.version)
	}
	got.stamp = stamp{header.Version(), header.Root, header.Time}
	if got.value, err = fact.Verify(header.Root, reply.Proof, q.query(header.Time)); err != nil {
		return got, fmt.Errorf("its proof: %w", err)
	}
	return got, nil
}

// look runs one lookup as a whole read.
func look[T any](ctx context.Context, c *Client, options []ReadOption, q question[lookup.Result[T]]) (value T, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		got, err := prove(ctx, c, h.once(), q)
		if err != nil {
			return stamp{}, err
		}
		value = got.value.Value
		return got.stamp, got.value.Err
	})
	return value, asOf, err
}

// scan returns every record in the ranges, in order.
func (c *Client) scan(ctx context.Context, h head, ranges []merkle.Range) (entries []merkle.Entry, of stamp, err error) {
	for first := true; first || len(ranges) > 0; first = false {
		some := min(len(ranges), lookup.MaxRanges)
		page, err := prove(ctx, c, h, scanning(ranges[:some]))
		if err != nil {
			return nil, stamp{}, err
		}
		entries, ranges, of = append(entries, page.value.Entries...), slices.Concat(page.value.Rest, ranges[some:]), page.stamp
		h.version, h.orLater = of.version, false
	}
	return entries, of, nil
}

func undecoded(e merkle.Entry) (merkle.Entry, error) { return e, nil }

// rangesAtOnce is how many ranges scanMany reads in full before it visits any of their records.
const rangesAtOnce = lookup.MaxRanges / 2

// scanMany is scan for any number of ranges, several requests at a time. It
// decodes the records on several cores, and calls visit with each, in order.
func scanMany[T any](ctx context.Context, c *Client, h head, ranges []merkle.Range, decode func(merkle.Entry) (T, error), visit func(T) error) error {
	const ahead = 12
	type run struct {
		items []T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	runs := make(chan chan run, ahead)
	fetching.Go(func() {
		defer close(runs)
		for chunk := range slices.Chunk(ranges, rangesAtOnce) {
			done := make(chan run, 1)
			select {
			case runs <- done:
			case <-ctx.Done():
				return
			}
			fetching.Go(func() {
				entries, _, err := c.scan(ctx, h, chunk)
				items := make([]T, len(entries))
				for i := 0; i < len(entries) && err == nil; i++ {
					items[i], err = decode(entries[i])
				}
				done <- run{items, err}
			})
		}
	})
	for done := range runs {
		r := <-done
		if r.err != nil {
			return r.err
		}
		for _, item := range r.items {
			if err := visit(item); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
