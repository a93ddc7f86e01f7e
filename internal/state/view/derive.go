package view

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

const (
	// switchesPerWorker is the fewest switches whose links repay another core.
	switchesPerWorker = 256
	// switchesAtOnce have about as many links as one warming can take.
	switchesAtOnce = 12
)

// DeriveLinks works out the costs and the quarantine of a view that came from a tree, on all cores.
// Whatever first needs them does that otherwise, and waits some tens of milliseconds.
//
// If they were restored, it checks them instead. If any is wrong, this view and all that were made from it derive their own.
func (v *View) DeriveLinks() {
	if l := v.linked(); l.saved != nil {
		l.saved.checking.Do(func() { v.checkLinks(l) })
	}
}

func (v *View) linked() *links {
	if l := v.linksAtHand(); l != nil {
		return l
	}
	v.deriving.Do(func() { v.links.Store(v.deriveLinks(cores.Count())) })
	return v.links.Load()
}

func (v *View) deriveLinks(workers int) *links {
	switches := v.plan.NumSwitches()
	usable := make([]uint32, v.plan.NumLinks())
	quarantined := make([][]fact.Link, min(workers, 1+switches/switchesPerWorker))
	holdDownKeys := make([][][]byte, len(quarantined))
	var (
		wg    sync.WaitGroup
		taken atomic.Int64
	)
	for w := range quarantined {
		wg.Go(func() {
			var ups []fact.Port
			for end := int(taken.Add(switchesAtOnce)); end-switchesAtOnce < switches; end = int(taken.Add(switchesAtOnce)) {
				ups, holdDownKeys[w] = v.scanPorts(ups[:0], holdDownKeys[w], end-switchesAtOnce, min(end, switches))
				quarantined[w] = v.judgeUps(ups, usable, quarantined[w])
			}
		})
	}
	wg.Wait()

	table, list := costs.New(len(usable)).Edit(), merkle.Tree{}.Edit()
	for id, cost := range usable {
		table.Set(uint32(id), cost)
	}
	v.noteUnvouched(table)
	for _, l := range slices.Concat(quarantined...) {
		list.Put(portKey(l.A.End), portKey(l.B.End))
	}
	holdDowns := merkle.Tree{}.Edit()
	for _, key := range slices.Concat(holdDownKeys...) {
		holdDowns.Put(key, []byte{})
	}
	return &links{table.Table(), list.Commit(), holdDowns.Commit(), nil}
}

// scanPorts appends the ports of some switches that say that they are the lower end of a link, and the keys of all their holds.
func (v *View) scanPorts(ups []fact.Port, holdDownKeys [][]byte, from, to int) ([]fact.Port, [][]byte) {
	for sw := ident.Switch(from); int(sw) < to; sw++ {
		for p := range v.Ports(sw) {
			if p.SaysUp() && p.Peer.Switch >= sw {
				ups = append(ups, p)
			}
			if key := holdDownKey(&p); key != nil {
				holdDownKeys = append(holdDownKeys, key)
			}
		}
	}
	return ups, holdDownKeys
}

// judgeUps sorts the ports' links into usable and quarantined.
func (v *View) judgeUps(ups []fact.Port, usable []uint32, quarantined []fact.Link) []fact.Link {
	v.tree.Warm(func(hints *merkle.Hints) {
		var key [keyRoom]byte
		for i := 0; i < len(ups) && hints.Add(fact.AppendPortKey(key[:0], ups[i].Peer.Switch, ups[i].Peer.Name)); {
			i++
		}
	})
	for i := range ups {
		switch l, w := v.judgeUp(&ups[i]); {
		case l.Status() == fact.Usable:
			usable[w.id] = l.Cost()
		case l.Status().Quarantined():
			quarantined = append(quarantined, l)
		}
	}
	return quarantined
}
