package bridge

import (
	"context"

	"github.com/cairn-sdn/cairn/agent/internal/probe"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// probes joins a prober to the bridge. Probes that find no room are lost.
type probes struct {
	probe.Prober
	work chan func(*openflow.Conn)
}

func newProbes(c *Config, installed *report) *probes {
	p := &probes{work: make(chan func(*openflow.Conn), 64)}
	p.Signer, p.Rule = ping.Signer{Cluster: c.Agent.Trust.Cluster(), Key: c.Agent.Key}, installed.rule
	p.Send = func(leg *segment.Send, hash uint64, content []byte) {
		p.post(func(conn *openflow.Conn) { _ = conn.Process(pipeline.Probe(leg, hash, content)) }) // Done tells of a failure.
	}
	return p
}

func (p *probes) post(do func(*openflow.Conn)) {
	select {
	case p.work <- do:
	default:
	}
}

// saw reports whether an event is a probe's arrival. The links' keep-alives do not wait for what follows from one.
func (p *probes) saw(event openflow.Event) bool {
	f, _ := event.(openflow.Frame)
	leg, content, is := pipeline.ReadProbe(f.Data)
	if is {
		p.post(func(*openflow.Conn) { p.Receive(leg, content) })
	}
	return is
}

func (p *probes) carry(ctx context.Context, conn *openflow.Conn) {
	for {
		select {
		case do := <-p.work:
			do(conn)
		case <-ctx.Done():
			return
		}
	}
}

func (r *report) rule(key string) *segment.Rule {
	r.mu.Lock()
	defer r.mu.Unlock()
	item, _ := segment.Entry{Key: key, Value: r.entries[key]}.Item() // With no value it is malformed.
	if rule, is := item.(segment.Rule); is {
		return &rule
	}
	return nil
}
