package bridge

import (
	"context"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// probes holds those that wait to be sent. One that finds no room is lost.
type probes struct {
	waiting chan func(*openflow.Conn)
	// carried says that the bridge is there to take them.
	carried *atomic.Bool
}

func newProbes() probes { return probes{make(chan func(*openflow.Conn), 64), new(atomic.Bool)} }

// SendProbe implements agent.Prober.
func (p probes) SendProbe(leg *segment.Send, hash uint64, content []byte) {
	select {
	case p.waiting <- func(conn *openflow.Conn) { _ = conn.Process(pipeline.Probe(leg, hash, content)) }: // Done tells of a failure.
	default:
	}
}

func (p probes) carry(ctx context.Context, conn *openflow.Conn) {
	p.carried.Store(true)
	defer p.carried.Store(false)
	for {
		select {
		case send := <-p.waiting:
			send(conn)
		case <-ctx.Done():
			return
		}
	}
}

// Rule implements agent.Prober.
func (d driver) Rule(key string) *segment.Rule {
	d.report.mu.Lock()
	defer d.report.mu.Unlock()
	item, _ := segment.Entry{Key: key, Value: d.report.entries[key]}.Item() // With no value it is malformed.
	if rule, is := item.(segment.Rule); is && d.carried.Load() {
		return &rule
	}
	return nil
}
