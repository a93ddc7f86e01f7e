package fleet

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/internal/state/fact"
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

func (d *device) loseRules() {
	for _, f := range d.rules {
		d.count(f, -1)
	}
	d.rules = nil
}

// count keeps the number of rules that take unlabelled packets somewhere.
func (d *device) count(f *pb.Flow, delta int64) {
	if len(f.GetActions()) > 0 && f.GetMatch().GetLabel() == 0 {
		d.fleet.carried.Add(delta)
	}
}
