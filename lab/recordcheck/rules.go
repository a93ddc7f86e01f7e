package main

import (
	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// tables is guarded by the record's lock.
var tables = entries.Network{Beyond: func(sw int, port string) int { return rec.Links[number(port)].beyond(sw) }}

func (d *device) table() *entries.Switch { return &tables.Switches[d.id] }

func (d *device) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	mu.Lock()
	defer mu.Unlock()
	return d.table().Choose(change)
}

// stranded has the switch at which each service's last walk ended, unless it was delivered. The record's lock guards it.
var stranded = map[entries.Start]int{}

// SetAdjacencies follows those packets again that ended here, since a rule may name a new link before this switch has its number.
func (d *device) SetAdjacencies(ports map[agent.Adjacency][]string) {
	mu.Lock()
	defer mu.Unlock()
	d.table().Adjacencies = ports
	for start, at := range stranded {
		if at == d.id {
			noteWalk(start)
		}
	}
}

// Install follows a packet of each service whose rules have changed.
func (d *device) Install(set, remove []*pb.Flow) {
	mu.Lock()
	defer mu.Unlock()
	touched := tables.Install(d.id, set, remove)
	for _, entry := range set {
		get(0, d.agent.SetFlow(entry, 0))
	}
	for _, entry := range remove {
		get(0, d.agent.DeleteFlow(entry, 0))
	}
	for _, start := range touched {
		noteWalk(start)
	}
}

func noteWalk(from entries.Start) {
	w := follow(from)
	if rec.Walks, stranded[from] = append(rec.Walks, w), w.Path[len(w.Path)-1]; w.Delivered {
		delete(stranded, from)
	}
}

func follow(from entries.Start) Walk {
	j := tables.Follow(from)
	w := Walk{At: now(), Start: from, Path: j.Path, Filters: j.Filters, Delivered: j.Delivered, Looped: j.Looped, Out: j.Out, Rate: j.Rate}
	for _, hop := range j.Hops {
		w.Links, w.Used = append(w.Links, numbers(hop.Ports)...), append(w.Used, numbers(hop.Used))
	}
	return w
}

func numbers(ports []string) (links []int) {
	for _, port := range ports {
		links = append(links, number(port))
	}
	return links
}
