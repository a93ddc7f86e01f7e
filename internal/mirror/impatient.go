package mirror

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// writeLimit is how long a reader may leave one write untaken.
const writeLimit = 30 * time.Second

// impatiently drops a caller that leaves one write of a long stream untaken. A deadline would not do: HTTP/2
// resets the stream when that passes, even if it has only had nothing to say, or the mirror was paused.
func impatiently(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stream := &impatient{ResponseWriter: w, control: http.NewResponseController(w)}
		ctx, stop := context.WithCancel(context.WithoutCancel(r.Context()))
		var watching sync.WaitGroup
		watching.Go(func() { stream.watch(ctx) })
		defer watching.Wait()
		defer stop()
		next.ServeHTTP(stream, r)
		_ = stream.control.SetWriteDeadline(time.Now().Add(writeLimit)) // The server has yet to write the end.
	})
}

type impatient struct {
	http.ResponseWriter
	control *http.ResponseController
	// turns counts the starts and ends of writes, and so is odd during one.
	turns atomic.Uint64
}

// watch counts the time in ticks, of which a pause is only one.
func (w *impatient) watch(ctx context.Context) {
	var last uint64
	for waited, ticks := time.Duration(0), time.Tick(time.Second); waited < writeLimit; waited += time.Second {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if turn := w.turns.Load(); turn != last || turn%2 == 0 {
			last, waited = turn, 0
		}
	}
	_ = w.control.SetWriteDeadline(time.Now())
}

func (w *impatient) Write(p []byte) (int, error) {
	w.turns.Add(1)
	defer w.turns.Add(1)
	return w.ResponseWriter.Write(p)
}

func (w *impatient) Flush() {
	w.turns.Add(1)
	defer w.turns.Add(1)
	_ = w.control.Flush()
}
