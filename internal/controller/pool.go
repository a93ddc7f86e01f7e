package controller

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// pool runs the replica's jobs, the highest priority first. Urgent jobs and normal ones each leave a
// worker for the other kind, so that neither starves, and together they leave one for applying blocks,
// which go one at a time. A worker with nothing else to do takes the turn for its result, which saves waking the loop.
type pool struct {
	// Both pass a job's event to the loop. Bring may take a turn, and post never does.
	post, bring func(replica.Event)
	width       int
	workers     sync.WaitGroup

	mu      sync.Mutex
	work    sync.Cond
	queues  [replica.Serial + 1][]func() replica.Event
	running [replica.Serial + 1]int
	closed  bool
}

// newPool returns a pool that runs that many jobs of one priority at once.
func newPool(width int, post, bring func(replica.Event)) *pool {
	p := &pool{post: post, bring: bring, width: width}
	p.work.L = &p.mu
	for range width + 2 {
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
		p.queues[job.Priority] = append(p.queues[job.Priority], job.Run)
	}
	p.call()
}

// next returns the priority of a job that may start now, if there is one.
func (p *pool) next() (replica.Priority, bool) {
	full := p.running[replica.Urgent]+p.running[replica.Normal] > p.width
	for priority := replica.Serial; priority >= replica.Normal; priority-- {
		if len(p.queues[priority]) > 0 && (priority == replica.Serial && p.running[priority] == 0 || priority != replica.Serial && !full && p.running[priority] < p.width) {
			return priority, true
		}
	}
	return 0, false
}

// call wakes a worker if there is a job for it. That worker calls the next.
func (p *pool) call() {
	if _, ok := p.next(); ok {
		p.work.Signal()
	}
}

func (p *pool) run() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed {
		priority, ok := p.next()
		if !ok {
			p.work.Wait()
			continue
		}
		queue := p.queues[priority]
		job := queue[0]
		queue[0], p.queues[priority] = nil, queue[1:]
		p.running[priority]++
		p.call()
		p.mu.Unlock()
		event := job()
		p.mu.Lock()
		p.running[priority]--
		done := p.bring
		if _, more := p.next(); more {
			done = p.post
		}
		p.mu.Unlock()
		done(event)
		p.mu.Lock()
	}
}

// close waits for the running jobs, and drops the rest.
func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.work.Broadcast()
	p.mu.Unlock()
	p.workers.Wait()
}
