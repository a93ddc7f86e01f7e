package fleet

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/internal/mem/packed"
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
	if len(set)+len(remove) > 0 {
		d.fleet.installs.Add(1)
	}
	tell := func(err error) {
		if err != nil {
			slog.Error("the agent refused its own rule", "switch", d.name, "err", err)
		}
	}
	room := make([]byte, 0, 96)
	for _, f := range remove {
		d.dropRule(string(fact.AppendFlowKey(room, 0, f)))
		tell(d.agent.DeleteFlow(f, 0))
	}
	for _, f := range append(d.fencesFor(set), set...) {
		key, carries := string(fact.AppendFlowKey(room, 0, f)), len(f.GetActions()) > 0 && len(f.GetMatch().GetPrefix()) > 0
		d.dropRule(key)
		if d.rules.Put(key, string(fact.AppendFlow(room, f)), carries); carries {
			d.fleet.carried.Add(1)
		}
		tell(d.agent.SetFlow(f, 0))
	}
}

// fencesFor drops labels at the tenants' ports that some rules name. Every other port has a planned neighbour, so a simulated switch needs no more of a fence.
func (d *device) fencesFor(rules []*pb.Flow) (fences []*pb.Flow) {
	fence := func(port string) {
		if _, cabled := d.far[port]; port != "" && !cabled {
			fences = append(fences, &pb.Flow{Priority: rule.FencePriority, Cookie: rule.FenceCookie, Match: &pb.Match{InPort: port, Label: rule.AnyLabel}})
		}
	}
	for _, f := range rules {
		if r, ok := rule.Parse(f); ok {
			if fence(r.From.Port); r.Deliver {
				fence(r.Exit().Port)
			}
		}
	}
	return fences
}

// fixedFlows are those by which a driver says that it fails over. No packet crosses a simulated switch,
// so the failing over is done where the record is judged, in package convergence.
func (d *device) fixedFlows() []*pb.Flow {
	if !d.fleet.share.FailOver {
		return nil
	}
	return []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}
}

func (d *device) listRules() []*pb.Flow {
	rules := make([]*pb.Flow, d.rules.Len())
	for i := range rules {
		key, value, _ := d.rules.Row(i)
		rules[i], _ = fact.DecodeFlow([]byte(key), []byte(value)) // Install encoded it.
	}
	return rules
}

func (d *device) dropRule(key string) {
	if i, found := d.rules.Find(key); found {
		d.uncount(i)
		d.rules.Delete(key)
	}
}

func (d *device) loseRules() {
	for i := range d.rules.Len() {
		d.uncount(i)
	}
	d.rules = packed.Table[bool]{}
}

func (d *device) uncount(rule int) {
	if _, _, carries := d.rules.Row(rule); *carries {
		d.fleet.carried.Add(-1)
	}
}
