package blackbox

import (
	"fmt"
	"net/netip"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (d *device) table() *entries.Switch { return &d.tables.Switches[d.id] }

func (d *device) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table().Choose(change)
}

func (d *device) SetAdjacencies(ports map[agent.Adjacency][]string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table().Adjacencies = ports
}

// Install follows a packet of each service whose rules have changed, so every mixture of rules that the network has is judged.
func (d *device) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	touched := d.tables.Install(d.id, set, remove)
	for _, entry := range set {
		get(0, d.agent.SetFlow(entry, 0))
	}
	for _, entry := range remove {
		get(0, d.agent.DeleteFlow(entry, 0))
	}
	for _, start := range touched {
		d.Walks = append(d.Walks, d.follow(start))
	}
}

func (f *fleet) follow(from entries.Start) walk {
	j := f.tables.Follow(from)
	return walk{At: now(), Prefix: from.Prefix.String(), Path: j.Path, Filters: j.Filters, Delivered: j.Delivered, Looped: j.Looped}
}

// carries says which service's packets do not reach its last switch.
func (f *fleet) carries(all services) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, s := range all {
		w := f.follow(entries.Start{Switch: number(s.From), Prefix: netip.MustParsePrefix(s.Prefix)})
		if !w.Delivered || w.Path[len(w.Path)-1] != number(s.To) {
			return fmt.Errorf("the rules of %s, which is %+v, give %+v", name, s, w)
		}
	}
	return nil
}
