package fleet

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Install takes effect at once.
func (d driver) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.dead() != nil {
		return
	}
	if d.rules == nil {
		d.rules = map[string]*pb.Flow{}
	}
	if len(set)+len(remove) > 0 {
		d.fleet.installs.Add(1)
	}
	tell := func(err error) {
		if err != nil {
			slog.Error("the agent refused its own rule", "switch", d.name, "err", err)
		}
	}
	for _, f := range remove {
		key := string(fact.AppendFlowKey(nil, 0, f))
		d.count(d.rules[key], -1)
		delete(d.rules, key)
		tell(d.agent.DeleteFlow(f, 0))
	}
	for _, f := range set {
		key := string(fact.AppendFlowKey(nil, 0, f))
		d.count(d.rules[key], -1)
		d.count(f, +1)
		d.rules[key] = f
		tell(d.agent.SetFlow(f, 0))
	}
}

// fixedFlows are those by which a driver says that it fails over. No packet crosses a simulated switch,
// so the failing over is done where the record is judged, in package convergence.
func (d *device) fixedFlows() []*pb.Flow {
	if !d.fleet.share.FailOver {
		return nil
	}
	return []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}
}

func (d *device) loseRules() {
	for _, f := range d.rules {
		d.count(f, -1)
	}
	d.rules = nil
}

// count keeps the number of rules that take unlabelled packets somewhere.
func (d *device) count(f *pb.Flow, delta int64) {
	if len(f.GetActions()) > 0 && len(f.GetMatch().GetPrefix()) > 0 {
		d.fleet.carried.Add(delta)
	}
}
