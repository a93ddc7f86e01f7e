package keeper

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The changes of the plan outlast the other blocks, so nothing shows where one is missing. Instead each keeper tells its peers a
// hash of the places of those that it has. While a peer's differs it is also told the places, a page at a time, and asks for what it lacks.

const (
	// listedAtOnce bounds a page, in blocks.
	listedAtOnce = 1024
	// Changes are fetched and stored in lots of so many, or of about lotBytes.
	lotSize, lotBytes = 64, 4 << 20
	// missRest is how long a peer is left alone once it has not given a change that it listed.
	missRest = 100 * time.Millisecond
)

// inventory is the changes that the log has.
type inventory struct {
	places []durable.Place
	hash   ident.Hash
}

func (k *Keeper) inventory() (inventory, bool) {
	held, wanted := k.Blocks.Changes(backfill.History(k.Ring.Lineage()))
	places := slices.Collect(held.Places())
	raw, _ := (&pb.KeptMessage{Changes: wire(places)}).MarshalVT() // It never fails.
	return inventory{places, ident.Sum(raw)}, held != nil || wanted != nil
}

func wire(places []durable.Place) []*pb.BlockPlace {
	list := make([]*pb.BlockPlace, len(places))
	for i, p := range places {
		list[i] = &pb.BlockPlace{Epoch: p.Epoch, Height: p.Height}
	}
	return list
}

// tell adds the inventory to a message for a peer.
func (inv inventory) tell(l *line, m *pb.KeptMessage) {
	m.ChangesHash = inv.hash[:]
	if theirs := l.changesHash.Swap(nil); theirs == nil || *theirs == inv.hash {
		return
	}
	if l.listed >= len(inv.places) {
		l.listed = 0
	}
	m.Changes = wire(inv.places[l.listed:min(l.listed+listedAtOnce, len(inv.places))])
	l.listed += len(m.Changes)
}

// hear takes a peer's inventory from a message.
func (l *line) hear(m *pb.KeptMessage) {
	if hash, err := ident.HashOf(m.ChangesHash); err == nil {
		l.changesHash.Store(&hash)
	}
	var spans []backfill.Span
	for _, p := range m.Changes[:min(len(m.Changes), listedAtOnce)] {
		spans = append(spans, backfill.Only(durable.Place{Epoch: p.Epoch, Height: p.Height}))
	}
	if spans != nil {
		offer(l.offered, backfill.Union(spans...))
	}
}

// copyChanges fetches the changes that one peer lists and the log lacks, until ctx ends. A liar holds up only its own line.
func (k *Keeper) copyChanges(ctx context.Context, l *line, peer backfill.Source) {
	for elapsed.Pause(ctx, missRest) {
		var offered backfill.Spans
		select {
		case <-ctx.Done():
		case offered = <-l.offered:
		}
		lots := slices.Collect(slices.Chunk(k.wanted(slices.Collect(offered.Places())), lotSize))
		for _, i := range rand.Perm(len(lots)) { // So the peers share the work.
			if !k.copyLot(ctx, peer, k.wanted(lots[i])) {
				break
			}
		}
	}
}

func (k *Keeper) wanted(places []durable.Place) []durable.Place {
	_, wanted := k.Blocks.Changes(backfill.History(k.Ring.Lineage()))
	return slices.DeleteFunc(places, func(p durable.Place) bool { return !wanted.Overlaps(backfill.Only(p)) })
}

// copyLot reports whether it is worth going on. A failure of the disk is met again by the log's own Run.
func (k *Keeper) copyLot(ctx context.Context, peer backfill.Source, places []durable.Place) bool {
	var lot []backfill.Change
	var err error
	for size := 0; len(places) > 0 && size < lotBytes && err == nil; places = places[1:] {
		var c backfill.Change
		if c, err = peer.ChangeAfter(ctx, k.Ring.Lineage(), backfill.Only(places[0]).Start()); c.Place == places[0] {
			lot, size = append(lot, c), size+c.Run.SizeVT()
		} else {
			elapsed.Pause(ctx, missRest)
		}
	}
	return k.Blocks.FillChanges(lot) == nil && err == nil
}

// keepOrderedChanges sets apart the changes in the last blocks of each epoch that a recovery ended. Those may have been only
// locked, and then have no proof but the order that names them.
func (k *Keeper) keepOrderedChanges(ctx context.Context, lineage *cert.Lineage) error {
	fetcher := backfill.Fetcher{Skip: true, Caught: func(string, error) {}} // The log may have blocks that the order gave up.
	own := []backfill.Source{{Ask: func(_ context.Context, r *pb.CatchupRequest) (*pb.CatchupReply, error) {
		return k.Blocks.Answer(r, durable.Place{Epoch: math.MaxUint64})
	}}}
	for roster := range lineage.Rosters() {
		last, named := lineage.RecoveredFrom(roster.Epoch)
		end := backfill.Span{Epoch: last.Epoch, After: last.Height - min(last.Height, catchup.MaxRunBlocks), Last: last.Height}
		for named && end.After < end.Last {
			run := fetcher.Fetch(ctx, own, lineage, end)
			if run == nil {
				break
			}
			if err := k.Blocks.FillChanges(backfill.ChangesIn(run)); err != nil {
				return err
			}
			top, _ := cert.ParseHeader(run.Certificate.Header) // It has been checked.
			end.After = top.Height
		}
	}
	return nil
}
