package gateway

import (
	"runtime"
	"sync"
)

// pollBatch is how many sessions a poll loop reads before it lets other goroutines run.
const pollBatch = 32

// pollLoop reads many sessions with one goroutine. A goroutine for each would hold a stack that every
// collection scans and shrinks, and a burst would put a thousand of them ahead of the next vote.
// A session that has to wait keeps that goroutine, and the poll loop goes on with a new one.
type pollLoop struct {
	poller  *poller
	running *sync.WaitGroup

	mu       sync.Mutex
	sessions map[uint64]*session
	lastID   uint64
}

// run reads the sessions that are ready, and then others as they become so.
func (l *pollLoop) run(ready []uint64) {
	var batch [pollBatch]uint64
	var relieved bool
	relieve := func(s *session) {
		l.drop(s)
		relieved = true
		l.running.Go(func() { l.run(ready) })
	}
	for {
		for len(ready) > 0 {
			s := l.find(ready[0])
			if ready = ready[1:]; s == nil {
				continue
			}
			s.in.relieve = relieve
			if s.read(); relieved {
				return
			}
		}
		var err error
		if ready, err = l.poller.wait(batch[:0]); err != nil {
			return
		}
		if len(ready) == pollBatch {
			runtime.Gosched()
		}
	}
}

func (l *pollLoop) find(id uint64) *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sessions[id]
}

// take makes the reading of a session the poll loop's job, if it can.
func (l *pollLoop) take(s *session) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lastID++; s.ctx.Err() != nil || l.poller.add(s.in.socket, l.lastID) != nil {
		return false
	}
	s.pollID, l.sessions[l.lastID] = l.lastID, s
	return true
}

func (l *pollLoop) drop(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sessions[s.pollID] != nil {
		delete(l.sessions, s.pollID)
		_ = l.poller.remove(s.in.socket) // Closing a socket removes it too.
	}
}
