package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// hedgeAfter is how long a request is left to one source before the next is asked too.
	hedgeAfter = 500 * time.Millisecond
	// A source has askTimeout for each reply. It is then left alone for as long, and for liarRest after a lie.
	askTimeout, liarRest = 5 * time.Second, time.Minute
	// A source stays the first to be asked while its runs have amplyBytes or amplyBlocks.
	amplyBytes, amplyBlocks = 1 << 20, catchup.MaxRunBlocks / 2
)

// Source is a controller or an archive. It gets one request at a time.
type Source struct {
	Name string
	// RunSize, unless 0, is about how many bytes it is asked for at a time.
	RunSize uint64
	Ask     func(context.Context, *pb.CatchupRequest) (*pb.CatchupReply, error)
}

// Fetcher remembers which sources are worth asking. It is for one goroutine.
type Fetcher struct {
	// Skip makes it take a gap's later blocks from a source that lacks the first.
	Skip bool
	// Caught hears of each answer that was shown to be false.
	Caught func(source string, err error)

	records map[string]*record
	turns   uint64
}

// record is what is known of a source.
type record struct {
	// turn is its place in the order of asking.
	turn uint64
	rest time.Time
	// listed has the gaps whose changes of the plan it has given.
	listed map[Span]bool
}

type outcome struct {
	source Source
	run    *pb.CertifiedRun
	// lie says what was false, and failure why there was no answer.
	lie, failure error
}

// ready returns the sources that are not resting, in the order of asking.
func (f *Fetcher) ready(sources []Source) (ready []Source) {
	if f.records == nil {
		f.records = map[string]*record{}
	}
	for _, s := range sources {
		if f.records[s.Name] == nil {
			f.records[s.Name] = &record{listed: map[Span]bool{}}
		}
		if !time.Now().Before(f.records[s.Name].rest) {
			ready = append(ready, s)
		}
	}
	slices.SortStableFunc(ready, func(a, b Source) int { return int(f.records[a.Name].turn - f.records[b.Name].turn) })
	return ready
}

// Fetch returns a checked run that starts in a gap, or nil if no source has one. The run may go on past
// the gap, to its certificate.
func (f *Fetcher) Fetch(ctx context.Context, sources []Source, l *cert.Lineage, gap Span) *pb.CertifiedRun {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting, outcomes := f.ready(sources), make(chan outcome, len(sources))
	for open := 0; open > 0 || len(waiting) > 0; {
		var hedge <-chan time.Time
		if len(waiting) > 0 {
			s := waiting[0]
			asking.Go(func() { outcomes <- s.run(ctx, l, gap, f.Skip) })
			waiting, open, hedge = waiting[1:], open+1, time.After(hedgeAfter)
			f.turns++
			f.records[s.Name].turn = f.turns
		}
		select {
		case <-hedge:
		case o := <-outcomes:
			open--
			if f.note(o); o.run != nil {
				return o.run
			}
		}
	}
	return nil
}

func (f *Fetcher) note(o outcome) {
	switch r := f.records[o.source.Name]; {
	case o.lie != nil:
		r.rest = time.Now().Add(liarRest)
		f.Caught(o.source.Name, fmt.Errorf("a wrong answer about old blocks: %w", o.lie))
	case errors.Is(o.failure, context.DeadlineExceeded):
		r.rest = time.Now().Add(askTimeout)
	case o.run.SizeVT() >= amplyBytes || len(o.run.GetBlocks()) >= amplyBlocks:
		r.turn = 0
	}
}

func (s Source) ask(ctx context.Context, request *pb.CatchupRequest) (*pb.CertifiedRun, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := s.Ask(ctx, request)
	if err != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	return reply.GetRun(), nil
}

// run asks for a gap's first run. That comes in parts if its certificate is too far on for one reply.
func (s Source) run(ctx context.Context, l *cert.Lineage, gap Span, skip bool) outcome {
	o, c := outcome{source: s}, parts{lineage: l, gap: gap, skip: skip}
	// The parts prove nothing until the last has come, so a liar gets only so long for them all.
	ctx, cancel := context.WithTimeout(ctx, 6*askTimeout)
	defer cancel()
	for at := gap.Start(); o.run == nil && o.lie == nil; at.Height = c.last.Height {
		request := &pb.RunRequest{InParts: true, Skip: skip && c.blocks == nil, Size: s.RunSize}
		part, err := s.ask(ctx, &pb.CatchupRequest{Epoch: at.Epoch, Height: at.Height, Kind: &pb.CatchupRequest_Run{Run: request}})
		if o.failure = err; len(part.GetBlocks()) == 0 {
			break
		}
		if o.run, o.lie = c.extend(part); errors.Is(o.lie, errUseless) {
			return outcome{source: s}
		}
	}
	return o
}
