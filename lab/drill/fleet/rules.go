package fleet

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var _ agent.Chooser = driver{}

func (d driver) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rules.Choose(change)
}

// Install takes effect at once.
func (d driver) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.dead() != nil {
		return
	}
	before := d.rules.Started()
	d.rules.Install(set, remove)
	if d.fleet.installs.Add(1); len(set) > 0 {
		d.fleet.additions.Add(1)
	}
	d.fleet.carried.Add(int64(d.rules.Started() - before))
	tell := func(err error) {
		if err != nil {
			slog.Error("the agent refused its own rule", "switch", d.name, "err", err)
		}
	}
	for _, f := range set {
		tell(d.agent.SetFlow(f, 0))
	}
	for _, f := range remove {
		tell(d.agent.DeleteFlow(f, 0))
	}
}

func (d *device) loseRules() {
	d.fleet.carried.Add(-int64(d.rules.Started()))
	d.rules = entries.Table{}
}
