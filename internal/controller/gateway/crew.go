package gateway

import (
	"runtime"
	"sync"
	"time"
)

const (
	// keptBuffer is the largest buffer that a worker keeps.
	keptBuffer = 2 * writeSize
	// writeBatch is how many sessions a worker serves before it lets other goroutines run.
	writeBatch = 16
	// perWorker is how many sessions must wait for each worker before another is worth waking.
	perWorker = 4
	// A worker ends if it is idle at a multiple of idleFor, and no sooner, since a new one must grow its stack.
	idleFor = time.Second
)

// crew writes to the sessions in turn, with a few goroutines. Go runs goroutines in the order that
// they become ready, so one for each receipt would put a burst's thousands ahead of the next vote.
type crew struct {
	size int
	// wake reaches an idle worker.
	wake chan struct{}
	// prepare is called with the sessions whose turn comes next.
	prepare func([]*session)

	mu    sync.Mutex
	queue []*session
	busy  int
}

// add gives a session a turn. The caller holds the session's lock.
func (c *crew) add(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queue = append(c.queue, s); c.busy == c.size || len(c.queue) <= c.busy*perWorker {
		return
	}
	c.busy++
	select {
	case c.wake <- struct{}{}:
	default:
		go c.work()
	}
}

// next appends a worker's share of the waiting sessions. If there are none, the worker is idle.
func (c *crew) next(batch []*session) []*session {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := min((len(c.queue)+c.busy-1)/c.busy, writeBatch)
	if n == 0 {
		c.busy--
	}
	batch = append(batch, c.queue[:n]...)
	if clear(c.queue[:n]); n == len(c.queue) {
		c.queue = c.queue[:0] // Its memory serves the next commit.
	} else {
		c.queue = c.queue[n:]
	}
	return batch
}

func (c *crew) work() {
	var buffer []byte
	batch, idle := make([]*session, 0, writeBatch), time.NewTicker(idleFor)
	defer idle.Stop()
	for {
		if batch = c.next(batch[:0]); len(batch) == 0 {
			select {
			case <-c.wake:
				continue
			case <-idle.C:
				return
			}
		}
		c.prepare(batch)
		for _, s := range batch {
			if written := s.send(buffer); cap(written) <= keptBuffer {
				buffer = written
			}
			if s.in.Behind() {
				go s.finishWrite()
			} else {
				s.finishTurn()
			}
		}
		if len(batch) == writeBatch {
			runtime.Gosched()
		}
	}
}

// finishWrite waits for a switch that reads slowly. Its session has no other turn meanwhile.
func (s *session) finishWrite() {
	if s.in.Finish() != nil {
		s.close()
	}
	s.finishTurn()
}

// finishTurn queues the session again if it has come to be owed more.
func (s *session) finishTurn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing = false; s.again {
		s.wakeWriter()
	}
}
