package paths

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// atStake returns for each failure how many services it makes look for room. That is 0 if all could go round it together, so that it need not be played.
func (x *index) atStake(failures []Failure) []int {
	moved := make([]int, len(failures))
	walks := sync.Pool{New: func() any { return &walk{index: x, seen: make([]int, len(x.stations))} }}
	cores.Fill(len(failures), func(i int) {
		w := walks.Get().(*walk)
		moved[i] = w.atStake(&failures[i])
		walks.Put(w)
	})
	return moved
}

// walk looks for ways round failures. seen has the serial of the last search that came to each switch.
type walk struct {
	*index
	seen   []int
	serial int
	queue  []ident.Switch
}

func (w *walk) atStake(f *Failure) (moved int) {
	var rate int64
	var breaches [][]ident.Switch
	plain := true
	for _, id := range f.Links {
		had := moved
		for _, from := range w.ends[id] {
			lane := w.Lane(from, id)
			if w.loads[lane].detours > 0 {
				moved, plain = moved+1, false
			}
			for _, s := range w.usersOf(lane) {
				if !f.Lost(&s.Service) {
					moved, rate = moved+1, rate+s.rate
					plain = plain && s.Constraints == "" && !slices.ContainsFunc(f.Dead, func(sw ident.Switch) bool { return s.roles&w.role[sw] != 0 })
				}
			}
		}
		if moved > had {
			breaches = append(breaches, w.ends[id][:])
		}
	}
	if len(f.Dead) > 0 { // Paths may join any two of its neighbours.
		breaches = [][]ident.Switch{slices.DeleteFunc(slices.Concat(breaches...), func(sw ident.Switch) bool { return slices.Contains(f.Dead, sw) })}
	}
	if plain && !slices.ContainsFunc(breaches, func(ends []ident.Switch) bool { return !w.joins(ends, f, rate) }) {
		return 0
	}
	return moved
}

// joins reports whether the links that a failure leaves join some switches, with room for a rate both ways.
func (w *walk) joins(switches []ident.Switch, f *Failure, rate int64) bool {
	roomy := func(lane fabric.Lane) bool {
		l := w.loads[lane]
		return w.capacity(lane) == 0 || l.paths+l.detours+l.excess+rate <= w.capacity(lane)
	}
	if len(switches) == 0 {
		return true
	}
	w.serial++
	w.queue, w.seen[switches[0]] = append(w.queue[:0], switches[0]), w.serial
	for next := 0; next < len(w.queue); next++ {
		for len(switches) > 0 && w.seen[switches[0]] == w.serial {
			switches = switches[1:]
		}
		if len(switches) == 0 {
			return true
		}
		at := w.queue[next]
		for _, id := range w.plan.LinksOf(at) {
			if peer, lane := w.across(id, at), w.Lane(at, id); w.seen[peer] != w.serial && w.going[id] == good && roomy(lane) && roomy(lane.Reverse()) && !slices.Contains(f.Links, id) {
				w.queue, w.seen[peer] = append(w.queue, peer), w.serial
			}
		}
	}
	return false
}
