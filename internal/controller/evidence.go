package controller

import (
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"
	"weak"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// exhibit is the one copy of the view that all readers of the evidence share, so that slow ones cost little and keep nobody out.
type exhibit struct {
	mu     sync.Mutex
	header cert.Header
	view   weak.Pointer[view.View]
	// outdated is closed once there is a newer one.
	outdated chan struct{}
}

// share returns the view to send for a head, and a channel that tells when to give up sending it.
func (e *exhibit) share(head durable.Head) (*view.View, <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if shared := e.view.Value(); shared != nil && e.header == head.Header {
		return shared, e.outdated
	}
	if e.outdated != nil {
		close(e.outdated)
	}
	e.header, e.view, e.outdated = head.Header, weak.Make(head.View), make(chan struct{})
	return head.View, e.outdated
}

func (c *controller) giveEvidence(w http.ResponseWriter, _ io.Reader, reader desk) error {
	if reader.only != nil {
		return errNotReader
	}
	var evidence snapshot.Snapshot
	var outdated <-chan struct{}
	if err := c.reading(func(held snapshot.Snapshot) error {
		if !held.Head.View.Plan().MayRead(reader.key) { // The ring may still have an older plan.
			return errNotReader
		}
		evidence = held
		evidence.Head.View, outdated = c.chores.exhibit.share(held.Head)
		return nil
	}); err != nil {
		return err
	}
	defer runtime.GC() // As in inspect.
	sent := make(chan error)
	go func() { sent <- evidence.Write(w) }()
	select {
	case err := <-sent:
		return err
	case <-outdated:
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // Both protocols have deadlines.
		return <-sent
	}
}
