package controller

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// pool runs the replica's jobs, urgent ones first. Other jobs never take the last worker, so an
// urgent one need not wait for them.
type pool struct {
	done    func(replica.Event)
	workers sync.WaitGroup

	mu             sync.Mutex
	work           sync.Cond
	urgent, normal []func() replica.Event
	// room is how many more normal jobs may run.
	room   int
	closed bool
}

// newPool returns a pool that runs that many jobs at once, and an urgent one besides.
func newPool(workers int, done func(replica.Event)) *pool {
	p := &pool{done: done, room: workers}
	p.work.L = &p.mu
	for range workers + 1 {
		p.workers.Go(p.run)
	}
	return p
}

func (p *pool) add(jobs []replica.Job) {
	if len(jobs) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, job := range jobs {
		switch job.Priority {
		case replica.Serial:
			p.urgent = slices.Insert(p.urgent, 0, job.Run)
		case replica.Urgent:
			p.urgent = append(p.urgent, job.Run)
		case replica.Normal:
			p.normal = append(p.normal, job.Run)
		}
		p.work.Signal()
	}
}

func (p *pool) run() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed {
		switch {
		case len(p.urgent) > 0:
			p.runFirst(&p.urgent)
		case len(p.normal) > 0 && p.room > 0:
			p.room--
			p.runFirst(&p.normal)
			p.room++
			if len(p.urgent) > 0 {
				p.work.Signal() // This worker takes the urgent job; another may use the room.
			}
		default:
			p.work.Wait()
		}
	}
}

func (p *pool) runFirst(queue *[]func() replica.Event) {
	job := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	p.mu.Unlock()
	defer p.mu.Lock()
	p.done(job())
}

// close waits for the running jobs, and drops the rest.
func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.work.Broadcast()
	p.mu.Unlock()
	p.workers.Wait()
}
