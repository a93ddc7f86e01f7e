package mirror

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// limit bounds the calls in progress. A reader's first is taken even past that, so that no key can keep another out.
type limit struct {
	most int

	mu    sync.Mutex
	calls map[transport.Key]int
	total int
}

// enter admits a call, which must then leave.
func (l *limit) enter(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.total >= l.most && l.calls[callerOf(ctx)] > 0 {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this mirror takes %d such calls at once", l.most))
	}
	if l.calls == nil {
		l.calls = map[transport.Key]int{}
	}
	l.calls[callerOf(ctx)]++
	l.total++
	return nil
}

func (l *limit) leave(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total--
	if l.calls[callerOf(ctx)]--; l.calls[callerOf(ctx)] == 0 {
		delete(l.calls, callerOf(ctx))
	}
}
