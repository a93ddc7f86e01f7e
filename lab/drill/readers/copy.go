package readers

import (
	"context"
	"iter"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// The sites load their copies in the storm, one after another, since they share a key and its allowance.
	firstCopy, copyEvery = time.Second / 2, 5 * time.Second
	// linearizableEvery is the time between two linearizable questions from one site.
	linearizableEvery = 70 * time.Millisecond
)

// keepCopy loads a local copy, and records each version that it is told of.
func (r reader) keepCopy(ctx context.Context, zero time.Time) {
	if !clock.Until(ctx, zero.Add(firstCopy+time.Duration(r.number)*copyEvery)) {
		return
	}
	asked := time.Now()
	local, err := r.client.Copy(ctx)
	if err != nil {
		r.noteCopied(ctx, client.AsOf{}, new(history.Copied), err)
		return
	}
	defer local.Close()
	for ; ctx.Err() == nil; asked = time.Now() {
		network, asOf, err := local.Network()
		r.noteCopied(ctx, asOf, &history.Copied{Asked: asked.UnixMicro(), UsableCost: usableCost(network.Links...)}, err)
		r.watch(ctx, network, local.Watch(ctx, asOf))
	}
}

// watch records each version that changes a network, with what the changes so far add up to.
func (r reader) watch(ctx context.Context, network client.Network, updates iter.Seq2[client.Update, error]) {
	cost := usableCost(network.Links...)
	for u, err := range updates {
		for _, d := range u.Differences {
			cost += usableCost(d.GetLink().GetAfter()) - usableCost(d.GetLink().GetBefore())
		}
		if err != nil || len(u.Differences) > 0 {
			r.noteCopied(ctx, u.AsOf, &history.Copied{UsableCost: cost}, err)
		}
	}
}

func usableCost(links ...*client.Link) (sum uint64) {
	for _, l := range links {
		if l.GetUsable() {
			sum += uint64(l.Cost)
		}
	}
	return sum
}

func (r reader) noteCopied(ctx context.Context, asOf client.AsOf, copied *history.Copied, err error) {
	if copied.Reader, copied.Version, copied.Root = uint32(r.number), asOf.Version, asOf.Root[:]; err != nil {
		copied.Error = err.Error()
	}
	if ctx.Err() == nil {
		r.record.Add(&history.Record_Copied{Copied: copied})
	}
}

func (r reader) askLinearizably(ctx context.Context, zero time.Time) {
	r.linearizable = true
	for i := 0; clock.Until(ctx, zero.Add(time.Duration(i)*linearizableEvery)); i++ {
		q := r.Queries[i%len(r.Queries)]
		r.asking.Go(func() { r.ask(ctx, q.Src, q.Dst, 0) })
	}
}
