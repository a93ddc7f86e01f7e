package readers

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// mirrorEvery is the time between two questions to a mirror.
const mirrorEvery = 10 * time.Millisecond

// RunMirror asks the mirror at address the drill's questions, and watches it, until ctx ends.
func RunMirror(ctx context.Context, dir runfolder.Dir, address string, record *history.Writer) error {
	questions, err := dir.Questions()
	if err != nil || len(questions.Queries) == 0 {
		return err
	}
	r := reader{Questions: questions, record: record, asking: new(sync.WaitGroup)}
	if r.client, err = client.Open(dir.Path(config.ClientFile), client.WithMirror(address)); err != nil {
		return err
	}
	defer r.client.Close()
	defer r.asking.Wait()
	r.asking.Go(func() { r.watchMirror(ctx) })
	for i, start := 0, time.Now(); clock.Until(ctx, start.Add(time.Duration(i)*mirrorEvery)); i++ {
		q := r.Queries[i%len(r.Queries)]
		r.asking.Go(func() { r.ask(ctx, q.Src, q.Dst, 0) })
	}
	return nil
}

// watchMirror begins once the mirror has a view to list. A watch fails only where the mirror has skipped versions.
func (r reader) watchMirror(ctx context.Context) {
	for clock.Until(ctx, time.Now().Add(mirrorEvery)) {
		if network, asOf, err := r.client.Network(ctx); err == nil {
			r.watch(ctx, network, r.client.Watch(ctx, asOf, false))
		}
	}
}
