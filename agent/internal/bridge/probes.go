package bridge

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// probes holds those that wait to be sent. One that finds no room is lost.
type probes chan func(*openflow.Conn)

func newProbes() probes { return make(probes, 64) }

// SendProbe implements agent.Prober.
func (p probes) SendProbe(leg *segment.Send, hash uint64, content []byte) {
	select {
	case p <- func(conn *openflow.Conn) { _ = conn.Process(pipeline.Probe(leg, hash, content)) }: // Done tells of a failure.
	default:
	}
}

func (p probes) carry(ctx context.Context, conn *openflow.Conn) {
	for {
		select {
		case send := <-p:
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
	if rule, is := item.(segment.Rule); is {
		return &rule
	}
	return nil
}
