package bridge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// probes holds those that wait to be sent. One that finds no room is lost.
type probes struct {
	waiting chan func(*openflow.Conn)
	// answered is when the bridge last did, or nil while it is away.
	answered *atomic.Pointer[time.Time]
}

func newProbes() probes {
	return probes{make(chan func(*openflow.Conn), 64), new(atomic.Pointer[time.Time])}
}

// SendProbe implements agent.Prober.
func (p probes) SendProbe(leg *segment.Send, hash uint64, content []byte) {
	select {
	case p.waiting <- func(conn *openflow.Conn) { _ = conn.Process(pipeline.Probe(leg, hash, content)) }: // Done tells of a failure.
	default:
	}
}

func (p probes) carry(ctx context.Context, conn *openflow.Conn) {
	p.answered.Store(new(time.Now()))
	defer p.answered.Store(nil)
	for ticks := time.Tick(recheck); ; {
		select {
		case <-ticks:
			if conn.Sync() == nil {
				p.answered.Store(new(time.Now()))
			}
		case send := <-p.waiting:
			send(conn)
		case <-ctx.Done():
			return
		}
	}
}

// vouch reports whether the bridge can be taken to follow a rule. A probe that crosses no link never meets the bridge, so that must have answered lately.
func (p probes) vouch(r *segment.Rule) bool {
	at := p.answered.Load()
	return at != nil && (r.Ingress == nil || r.Deliver == nil || time.Since(*at) < 3*recheck)
}

// Rule implements agent.Prober.
func (d driver) Rule(key string) *segment.Rule {
	d.report.mu.Lock()
	defer d.report.mu.Unlock()
	item, _ := segment.Entry{Key: key, Value: d.report.entries[key]}.Item() // With no value it is malformed.
	if rule, is := item.(segment.Rule); is && d.vouch(&rule) {
		return &rule
	}
	return nil
}
