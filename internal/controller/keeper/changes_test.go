package keeper

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) change() chain.Step {
	edit := &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 100 + uint32(w.Head.Header.Height)}}
	return w.Commit(must.Get(w.Sign(w.Head.View.Plan(), edit)).Entry())
}

func kept(step chain.Step) []catchup.Kept {
	return catchup.Keep(step.Head.Finals([]*pb.Block{step.Block}))
}

// restart opens a keeper on a disk. No run of blocks reaches it, as if all had long been deleted.
func (w *world) restart(t *testing.T, id ident.Member, disk vfs.FS) {
	config := w.keepers[id].Config
	must.Pass(t, config.Blocks.Close())
	must.Pass(t, disk.MkdirAll("data"))
	send := config.Send
	config.Blocks, config.Send = must.Get(blocklog.Open(disk, "data", w.Plan.Cluster(), 1<<20)), func(to ident.Member, m *pb.KeptMessage) {
		if m.Request.GetRun() == nil {
			send(to, m)
		} else {
			w.keepers[id].Receive(to, &pb.KeptMessage{Reply: &pb.CatchupReply{Id: m.Request.Id}})
		}
	}
	w.keepers[id] = New(config)
}

// changesOf returns the heights of the changes that a mirror would get from a keeper.
func (w *world) changesOf(t *testing.T, id ident.Member) (heights []uint64) {
	source := backfill.Source{Ask: func(_ context.Context, r *pb.CatchupRequest) (*pb.CatchupReply, error) {
		return w.keepers[id].Blocks.Answer(r, durable.Place{Epoch: math.MaxUint64})
	}}
	for _, c := range new(backfill.Fetcher).Changes(t.Context(), []backfill.Source{source}, w.Lineage, backfill.Span{Epoch: 1, Last: backfill.Endless}) {
		heights = append(heights, c.Height)
	}
	return heights
}

func TestChangesOfThePlanOutliveEveryDisk(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		var want []uint64
		for i := range lotSize + 6 { // Each has only some.
			step := w.change()
			w.keepers[ident.Member(1+i%3)].Blocks.Add(kept(step))
			want = append(want, step.Head.Header.Height)
			w.Commit()
		}
		for id := ident.Member(1); id < liar; id++ {
			must.Pass(t, w.keepers[id].Blocks.Flush())
			w.keepers[id].Blocks.Add(kept(w.Commit()))
		}
		w.run(t, func() {})
		for id := ident.Member(1); id < liar; id++ {
			for other, k := range w.keepers { // A keeper runs only once.
				w.keepers[other] = New(k.Config)
			}
			disk := memfs.New()
			w.restart(t, id, disk)
			w.keepers[id].Blocks.Add(kept(w.Commit()))
			w.run(t, func() { // The liar lists what it never gives.
				w.keepers[id].Receive(liar, &pb.KeptMessage{Changes: []*pb.BlockPlace{{}, {Epoch: 1, Height: want[0]}, {Epoch: 1, Height: math.MaxUint64}}})
			})
			w.restart(t, id, disk)
			must.Pass(t, blocklog.Check(disk, "data", w.Plan.Cluster(), w.Head.Place()))
			if got := w.changesOf(t, id); !slices.Equal(got, want) {
				t.Fatalf("member %d has the changes at %v, want %v", id, got, want)
			}
		}
	})
}

func TestAChangeThatWasOnlyLockedIsKeptApartOnceAnOrderNamesIt(t *testing.T) {
	for _, folded := range []bool{false, true} {
		simulate(t, func(t *testing.T, w *world) {
			final, change, locked := w.Commit(), w.change(), w.Commit()
			disk := memfs.New()
			w.restart(t, 1, disk)
			w.keepers[1].Blocks.Add(catchup.Keep(durable.Head{Header: locked.Head.Header}.Finals([]*pb.Block{change.Block, locked.Block})))
			w.restart(t, 1, disk)
			w.restart(t, 2, memfs.New())

			from, next := locked.Head.View, locked.Head.View.Plan().NextRoster()
			if folded {
				from = from.At(final.Head.Header.Version(), from.Time())
			}
			next.RecoveredFrom, next.Terms = locked.Head.Header.Bytes(), &pb.RecoveryTerms{LossUntil: math.MaxInt64}
			order, _ := w.Order(from, next)
			w.Lineage = must.Get(w.Lineage.Follow(order))
			w.Head = locked.Head.Enter(w.Lineage)
			w.keepers[2].Blocks.Add(kept(w.Commit()))
			for _, k := range w.keepers {
				k.Ring.SetLineage(w.Lineage)
			}
			w.run(t, func() {})
			for id := range ident.Member(2) {
				if got := w.changesOf(t, 1+id); !slices.Equal(got, []uint64{change.Head.Header.Height}) {
					t.Errorf("folded: %v; member %d has the changes at %v", folded, 1+id, got)
				}
			}
		})
	}
}
