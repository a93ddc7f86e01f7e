package gateway

import (
	"runtime"
	"sync"
)

// pollBatch is how many sessions a watch reads before it lets other goroutines run.
const pollBatch = 32

// watch reads many sessions with one goroutine. A goroutine for each would hold a stack that every
// collection scans and shrinks, and a burst would put a thousand of them ahead of the next vote.
// A session that has to wait keeps that goroutine, and the watch goes on with a new one.
type watch struct {
	poller  *poller
	running *sync.WaitGroup

	mu       sync.Mutex
	sessions map[uint64]*session
	lastID   uint64
}

// run reads the sessions that are ready, and then others as they become so.
func (w *watch) run(ready []uint64) {
	var batch [pollBatch]uint64
	var relieved bool
	relieve := func(s *session) {
		w.drop(s)
		relieved = true
		w.running.Go(func() { w.run(ready) })
	}
	for {
		for len(ready) > 0 {
			s := w.find(ready[0])
			if ready = ready[1:]; s == nil {
				continue
			}
			s.in.relieve = relieve
			if s.read(); relieved {
				return
			}
		}
		var err error
		if ready, err = w.poller.wait(batch[:0]); err != nil {
			return
		}
		if len(ready) == pollBatch {
			runtime.Gosched()
		}
	}
}

func (w *watch) find(id uint64) *session {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sessions[id]
}

// take makes the reading of a session the watch's job, if it can.
func (w *watch) take(s *session) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lastID++; s.ctx.Err() != nil || w.poller.add(s.in.socket, w.lastID) != nil {
		return false
	}
	s.watchID, w.sessions[w.lastID] = w.lastID, s
	return true
}

func (w *watch) drop(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sessions[s.watchID] != nil {
		delete(w.sessions, s.watchID)
		_ = w.poller.remove(s.in.socket) // Closing a socket removes it too.
	}
}
