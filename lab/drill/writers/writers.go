// Package writers has applications write services through the public client, open loop, and records each call.
//
// Each write has one operation. Of 20, 12 add a service, 5 remove the oldest, 2 move that if its revision is
// as expected, and 1 is meant to be refused. Ten switches are an end of a fifth of the services.
package writers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// leastLife lets a service be laid before it is touched again.
const leastLife = 3 * time.Second

type writer struct {
	runfolder.Writes
	number int
	app    *client.Application
	record *history.Writer
	rand   *rand.Rand
	made   int

	mu sync.Mutex
	// saved has the services that no write is in flight for, oldest first.
	saved []saved
}

type saved struct {
	*client.ServiceSpec
	revision uint64
	at       time.Time
}

// Run plays the applications of those sites from the time that zero gives, and returns when ctx ends.
func Run(ctx context.Context, dir runfolder.Dir, sites []string, zero <-chan time.Time, record *history.Writer) error {
	questions, err := dir.Questions()
	if err != nil {
		return err
	}
	distances, err := dir.Sites(questions.RoundTrips)
	if err != nil {
		return err
	}
	var writers []*writer
	var writing sync.WaitGroup
	for i, name := range questions.Writes.Applications {
		if site := wan.Sites[i%len(wan.Sites)]; slices.Contains(sites, site) {
			app, c, err := distances.Application(site, name)
			if err != nil {
				return err
			}
			defer c.Close()
			writing.Go(func() { _, _ = c.Version(ctx) }) // It opens the connections.
			writers = append(writers, &writer{Writes: questions.Writes, number: i, app: app, record: record, rand: rand.New(rand.NewPCG(1, uint64(i)))})
		}
	}
	defer writing.Wait()
	go record.RecordUsage(ctx, nil)
	select {
	case at := <-zero:
		for _, w := range writers {
			writing.Go(func() { w.play(ctx, at, &writing) })
		}
	case <-ctx.Done():
	}
	<-ctx.Done()
	return nil
}

func (w *writer) play(ctx context.Context, zero time.Time, writing *sync.WaitGroup) {
	for i := w.number; ; i += len(w.Applications) {
		due := zero.Add(time.Duration(i) * time.Second / time.Duration(w.Rate))
		if due.Sub(zero) >= w.Span || !clock.Until(ctx, due) {
			return
		}
		operation := w.choose(due)
		wait := w.app.Begin(ctx, operation)
		writing.Go(func() {
			receipt, err := wait()
			w.note(due, operation, receipt, err)
		})
	}
}

func (w *writer) choose(now time.Time) *client.Operation {
	fresh := w.invent()
	w.mu.Lock()
	defer w.mu.Unlock()
	roll := w.rand.IntN(40)
	if roll < 24 || len(w.saved) == 0 || now.Sub(w.saved[0].at) < leastLife {
		return &client.Operation{Put: fresh}
	}
	oldest := w.saved[0]
	switch roll {
	case 38:
		return &client.Operation{Remove: oldest.Name, IfRevision: new(oldest.revision - 1)}
	case 39:
		fresh.From, fresh.Prefix = w.saved[len(w.saved)-1].From, w.saved[len(w.saved)-1].Prefix
		return &client.Operation{Put: fresh}
	}
	if w.saved = w.saved[1:]; roll < 34 {
		return &client.Operation{Remove: oldest.Name}
	}
	fresh.Name = oldest.Name
	return &client.Operation{Put: fresh, IfRevision: &oldest.revision}
}

// invent returns a service with a name and a prefix that none has had.
func (w *writer) invent() *client.ServiceSpec {
	w.made++
	end := func() *client.ServiceEnd {
		among := len(w.Ends)
		if w.rand.IntN(10) == 0 {
			among = min(among, 10)
		}
		return &client.ServiceEnd{Switch: w.Ends[w.rand.IntN(among)*(len(w.Ends)/among)]}
	}
	address := [16]byte{0xfd, 0xca, byte(w.number), 4: byte(w.made >> 24), byte(w.made >> 16), byte(w.made >> 8), byte(w.made)}
	return &client.ServiceSpec{Name: fmt.Sprint("s", w.made), Prefix: netip.PrefixFrom(netip.AddrFrom16(address), 64).String(), From: end(), To: end()}
}

// Wrote returns the record of a call that was due at a time, and of what it gave.
func Wrote(application string, due time.Time, operation *client.Operation, receipt client.Saved, err error) *history.Record_Wrote {
	wrote := &history.Wrote{
		Asked: due.UnixMicro(), Version: receipt.Version, Root: receipt.Root[:],
		Write: &pb.Write{Application: application, Number: receipt.Revision, Operations: []*pb.Operation{operation}},
	}
	switch refused, isRefusal := errors.AsType[*client.RefusedError](err); {
	case isRefusal:
		wrote.Result = refused.Result
	case err != nil:
		wrote.Error, wrote.Unconfirmed = err.Error(), errors.Is(err, client.ErrUnconfirmed)
	default:
		wrote.Result = pb.WriteResult_WRITE_RESULT_APPLIED
	}
	return &history.Record_Wrote{Wrote: wrote}
}

func (w *writer) note(due time.Time, operation *client.Operation, receipt client.Saved, err error) {
	if w.record.Add(Wrote(w.Applications[w.number], due, operation, receipt, err)); err == nil && operation.Put != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.saved = append(w.saved, saved{operation.Put, receipt.Revision, time.Now()})
	}
}
