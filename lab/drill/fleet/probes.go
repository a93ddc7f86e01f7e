package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
)

var _ agent.Prober = driver{}

func (d driver) Rule(key string) *segment.Rule {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rules.Rule(key)
}

func (d driver) SendProbe(leg *segment.Send, hash uint64, content []byte) {
	if d.dead() == nil {
		d.forward(entries.Probe{Send: *leg, Hash: hash, Content: content})
	}
}

// receiveProbe takes one that has reached a port.
func (d *device) receiveProbe(ctx context.Context, port int, frame []byte) {
	d.mu.Lock()
	d.playDue(ctx)
	admitted := d.ports[port].Light && !slices.ContainsFunc(d.numbers().Wires, func(w adjacency.Wire) bool {
		return w.Port == d.ports[port].Name && (d.rules.Shuts(w.Own) || d.rules.Shuts(w.Bundle))
	})
	d.mu.Unlock()
	var p entries.Probe
	if admitted && json.Unmarshal(frame, &p) == nil {
		d.forward(p)
	}
}

// forward sends a probe on by the switch's own table and light, or gives it to the agent at the end of its hops.
func (d *device) forward(p entries.Probe) {
	d.mu.Lock()
	a, arrived, port, sent := d.agent, len(p.Hops) == 0, "", false
	if !arrived {
		port, sent = d.rules.Forward(&p, cabling{d})
	}
	d.mu.Unlock()
	switch {
	case a == nil:
	case arrived:
		a.ProbeArrived(p.Leg, p.Content)
	case sent:
		frame, _ := json.Marshal(p) // It never fails.
		d.fleet.fibres.send(d.far[port], probeFrame, frame)
	}
}

// numbers returns those that the founding plan gives the switch's links. Its agent reads none, which would slow every drill's boot.
func (d *device) numbers() adjacency.Table {
	var wires []plan.Wire
	var peers []runfolder.End
	for _, p := range d.wired {
		peer := runfolder.End{Share: p.Far.Share, Switch: p.Far.Switch}
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
		wires = append(wires, plan.Wire{Port: p.Name, Peer: ident.Switch(slices.Index(peers, peer)), Floor: p.Cost})
	}
	slices.SortFunc(wires, func(a, b plan.Wire) int { return cmp.Compare(a.Port, b.Port) })
	return adjacency.Table{}.Rewire(wires)
}

// cabling is the entries.Ports of a device whose lock is held.
type cabling struct{ *device }

func (c cabling) Of(a segment.Adjacency) []string { return c.numbers().Ports(a) }

func (c cabling) Lit(port string) bool {
	return slices.ContainsFunc(c.ports, func(p agent.Port) bool { return p.Name == port && p.Light })
}
