package client

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// longestPatience bounds the wait for busy controllers before others are asked.
const longestPatience = time.Second

// queueKind is where a request waits at a controller.
type queueKind uint8

const (
	quickQueue queueKind = iota
	bulkQueue
)

func queueOf(questions []*pb.RouteQuestion) queueKind {
	if len(questions) > nearbyQuestions || asksForTable(questions) {
		return bulkQueue
	}
	return quickQueue
}

// waited notes how long a request for routes took, or had taken when it was given up. One that was
// late shows a queue, which is taken to last as long again.
func (p *peer) waited(questions []*pb.RouteQuestion, took time.Duration, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queuedTil := &p.queuedTil[queueOf(questions)]
	var until time.Time
	if took >= generous(p.roundTrip)+timeFor(questions) {
		until = time.Now().Add(min(took, longestPatience))
	}
	if answered || until.After(*queuedTil) {
		*queuedTil = until
	}
}

// queue returns how long a request would wait in one queue, as far as the controller's last answers show.
func (p *peer) queue(in queueKind) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(time.Until(p.queuedTil[in]), 0)
}

// backlog returns how much longer than usual to wait for an answer. While too few controllers are free to
// agree on one, asking more of them would only lengthen every queue. Liars alone cannot bring that about.
func (h head) backlog(questions []*pb.RouteQuestion) time.Duration {
	var queues []time.Duration
	for _, p := range h.peers {
		if p.rank(h.began, h.version) < unheardRank {
			queues = append(queues, p.queue(queueOf(questions)))
		}
	}
	if len(queues) < h.need {
		return 0
	}
	slices.Sort(queues)
	return min(2*queues[h.need-1], longestPatience)
}

// patience returns how long to wait for answers before more controllers are asked.
func (h head) patience(questions []*pb.RouteQuestion) time.Duration {
	return h.roundTrips() + timeFor(questions) + h.backlog(questions)
}
