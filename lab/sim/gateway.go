package sim

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// This file does for a delivery.Core what a controller's sockets and timers do.

// Doorman stands between a controller and its switches. A message that it turns to nil is lost.
type Doorman interface {
	Hears(*pb.SwitchMessage) *pb.SwitchMessage
	Tells(*pb.HomeMessage) *pb.HomeMessage
}

// hear takes a message whose sender has proved that key. Only an agent is answered.
func (n *Node) hear(key keys.Public[keys.Switch], path delivery.Path, m *pb.SwitchMessage) {
	p := n.process
	if p == nil {
		return
	}
	n.run(p, func() {
		if n.Doorman != nil {
			m = n.Doorman.Hears(m)
		}
		if sw, enrolled := p.core.Plan().WithKey(key.Array()); enrolled && m != nil {
			var out delivery.Output
			p.core.Receive(n.clock(), sw, path, m, &out)
			n.serve(p, &out)
		}
	})
}

func (n *Node) advance(p *process) {
	var out delivery.Output
	w, wait := n.world, time.Hour
	for shard := range p.core.Shards() {
		wait = min(wait, p.core.Advance(n.clock(), shard, &out).Sub(n.clock()))
	}
	n.serve(p, &out)
	p.coreAlarm.set(w, wait, func() { n.run(p, func() { n.advance(p) }) })
}

func (n *Node) serve(p *process, out *delivery.Output) {
	w := n.world
	for _, e := range out.Submit {
		w.Traffic.Submitted++
		n.step(p, replica.Submitted{Entry: e})
	}
	for _, event := range out.Events {
		n.step(p, event)
	}
	for _, o := range out.Offences {
		w.Oracle.accuses(n, o)
	}
	for _, r := range out.Replies {
		a, isAgent := r.Path.Way.(*agent)
		if !isAgent {
			continue
		}
		m := r.Message()
		if n.Doorman != nil {
			m = n.Doorman.Tells(m)
		}
		if m != nil {
			n.handle(func() { travel(a.Switch, n, r.Path.Stream, m, func(m *pb.HomeMessage) { a.receive(n, m) }) })
		}
	}
}
