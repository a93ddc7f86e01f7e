package timing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/client"
)

// routeLoad is a closed loop: each caller asks again as soon as it has its answer.
type routeLoad struct {
	from           string
	callers, batch uint
	span           time.Duration
}

func (l *routeLoad) run(ctx context.Context, s *subject, to io.Writer) error {
	if l.callers == 0 || l.batch == 0 {
		return errors.New("--callers and --batch must be at least 1")
	}
	times := make([][]time.Duration, l.callers)
	group, ctx := errgroup.WithContext(ctx)
	first := time.Now()
	for i := range times {
		group.Go(func() error {
			for len(times[i]) == 0 || time.Since(first) < l.span {
				began := time.Now()
				if err := l.ask(ctx, s); err != nil {
					return err
				}
				times[i] = append(times[i], time.Since(began))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	all := slices.Concat(times...)
	perSecond := float64(len(all)) * float64(l.batch) / time.Since(first).Seconds()
	if _, err := fmt.Fprintln(to, "from,routes_per_s,call_p50_ms,call_p99_ms,call_max_ms"); err != nil {
		return err
	}
	return writeRow(to, cmp.Or(l.from, "verified"), int(perSecond), all)
}

func (l *routeLoad) ask(ctx context.Context, s *subject) error {
	if l.batch == 1 {
		return errorOf(s.Route(ctx, s.anySwitch(), s.anySwitch(), client.From(l.from)))
	}
	return errorOf(s.Routes(ctx, s.anyPairs(l.batch), client.From(l.from)))
}
