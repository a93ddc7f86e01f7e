package home

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Applications' writes have room of their own, and go into the lane behind the reports, so that no backlog of them delays one.
const (
	// writerRoom is the length that one application may hold. Once all hold writesRoom, each may hold only writerShare.
	writerRoom, writesRoom = 4 * lanes.BlockLength, 32 * lanes.BlockLength
	// writerShare is the most that one application may have in the lane, and writesShare the most for all.
	writerShare, writesShare = lanes.BlockLength / 4, lanes.BlockLength / 2
	// While reports alone would fill the lane, writes still get one part in starvedShare of it.
	starvedShare = 32
	// burst is how much of its rate an application may save up.
	burst = 250 * time.Millisecond
)

// writer is one application's writes, in order of number, with one for each.
type writer struct {
	id     ident.Application
	items  []item
	length evidence.Work
	// saved is how far it had got when credit was last counted. Every home charges for all that is saved, whoever
	// carried it, so an application gains nothing by sending to several.
	saved   fact.Writer
	credit  float64
	counted time.Duration
}

type writers struct {
	byName map[string]*writer
	// busy has those with any writes, in the order of their turns.
	busy   []*writer
	length evidence.Work
	// owed is what the writes may take ahead of the reports. A long one leaves it below 0.
	owed evidence.Work
}

// Writes returns how many of the entries held are writes.
func (h *Home) Writes() (n int) {
	for _, w := range h.writers.busy {
		n += len(w.items)
	}
	return n
}

func (w *writer) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(w.items, number, func(it item, number uint64) int { return cmp.Compare(it.Write.Number, number) })
}

// writerOf returns nil if the plan has no such application.
func (h *Home) writerOf(name string) *writer {
	w := h.writers.byName[name]
	if w == nil {
		if g := h.view.Plan().GrantNamed(name); g != nil {
			w = &writer{id: g.ID, saved: h.view.Writer(g.ID), counted: h.counted - burst}
			h.writers.byName[g.Name] = w
		}
	}
	return w
}

// Settle comes before a Commit, and names the applications that have writes in its block, whoever carried them. Those writes are
// then charged from now on. Otherwise all the time that this home has been idle would pay for them.
func (h *Home) Settle(applications []string) {
	for _, name := range slices.Compact(slices.Clone(applications)) {
		if w := h.writerOf(name); w != nil {
			h.account(w)
		}
	}
}

// submitWrite takes a write that has been screened.
func (h *Home) submitWrite(it item) error {
	all, w := &h.writers, h.writerOf(it.Write.Application)
	if len(w.items) == 0 {
		h.account(w)
	}
	i, taken := w.search(it.Write.Number)
	// The write whose turn it is always has room, or those behind it could keep it out.
	switch ahead := it.Write.Number - w.saved.Position; {
	case taken:
		return nil
	case ahead > evidence.WriteWindow || ahead > 1 && (w.length >= writerRoom || w.length >= writerShare && all.length >= writesRoom):
		return ErrFull
	case len(w.items) == 0:
		all.busy = append(all.busy, w)
	}
	w.items, w.length, all.length, h.count = slices.Insert(w.items, i, it), w.length+it.length, all.length+it.length, h.count+1
	h.verifier.add(it.Entry)
	return nil
}

// account brings an application's position and credit up to date. A debt is never more than a second's, or one write's.
func (h *Home) account(w *writer) {
	rate, saved := float64(h.view.Plan().Grant(w.id).Quota.Rate), h.view.Writer(w.id)
	credit := w.credit + rate*(h.counted-w.counted).Seconds() - float64(saved.Operations-w.saved.Operations)
	w.saved, w.counted, w.credit = saved, h.counted, max(min(credit, rate*burst.Seconds()), -max(rate, evidence.MaxOperations))
}

// writeAt returns the list in which a write would be, if it is held.
func (h *Home) writeAt(e *evidence.Entry) []item {
	w := h.writers.byName[e.Write.Application]
	if w == nil {
		return nil
	}
	i, _ := w.search(e.Write.Number)
	return w.items[i:min(i+1, len(w.items))]
}

// dropWrites forgets the writes for which a test gives an error. Unless a write's turn has merely passed, its sender is told why.
func (h *Home) dropWrites(test func(*writer, *item) error) {
	h.writers.busy = slices.DeleteFunc(h.writers.busy, func(w *writer) bool {
		kept := w.items[:0]
		for i := range w.items {
			it := &w.items[i]
			why := test(w, it)
			if why == nil {
				kept = append(kept, *it)
				continue
			}
			if w.length, h.writers.length, h.count = w.length-it.length, h.writers.length-it.length, h.count-1; !errors.Is(why, view.ErrReplayed) {
				h.refusals = append(h.refusals, Refusal{it.Entry, why})
			}
		}
		w.items = slices.Delete(w.items, len(kept), len(w.items))
		return len(kept) == 0
	})
}

func (h *Home) dropWrite(e *evidence.Entry, why error) {
	h.dropWrites(func(_ *writer, it *item) error {
		if it.Entry != e {
			return nil
		}
		return why
	})
}

// passWrites follows a move to a view with the same plan.
func (h *Home) passWrites() {
	for _, w := range h.writers.busy {
		h.account(w)
	}
	h.dropWrites(func(w *writer, it *item) error {
		switch {
		case it.Write.Number <= w.saved.Position:
			return view.ErrReplayed
		case it.stage != sent && h.counted-it.since > abandonAfter:
			return ErrFull
		}
		return nil
	})
}

// screenWrites follows a move to any view. After a recovery a name may be another application's, or nobody's.
func (h *Home) screenWrites() {
	h.dropWrites(func(_ *writer, it *item) error { return h.view.Screen(it.Entry) })
	for name, w := range h.writers.byName {
		if g := h.view.Plan().GrantNamed(name); g == nil {
			delete(h.writers.byName, name)
		} else if saved := h.view.Writer(g.ID); g.ID != w.id || saved.Operations < w.saved.Operations {
			w.id, w.saved = g.ID, saved
		}
	}
	h.passWrites()
}

// unsent returns the writes that follow those in this lane, and what those come to.
func (w *writer) unsent() (_ []item, length evidence.Work, charge int) {
	for i := range w.items {
		it := &w.items[i]
		if it.stage != sent || it.Write.Number != w.saved.Position+uint64(i)+1 {
			return w.items[i:], length, charge
		}
		length, charge = length+it.length, charge+it.Charge()
	}
	return nil, length, charge
}

// fillWrites offers the writes that may go, until one is not taken. An application that has had a turn goes last.
func (h *Home) fillWrites(take func(*item) bool) {
	busy, left := h.writers.busy, writesShare
	for _, w := range busy {
		_, out, _ := w.unsent()
		left -= out
	}
	for i, turns := 0, len(busy); turns > 0 && left > 0; turns-- {
		w := busy[i]
		rest, out, charge := w.unsent()
		credit := w.credit + float64(h.view.Plan().Grant(w.id).Quota.Rate)*min(h.counted-w.counted, burst).Seconds()
		number, had := w.saved.Position+uint64(len(w.items)-len(rest))+1, left
		for ; len(rest) > 0 && rest[0].stage == verified && rest[0].Write.Number == number && out < writerShare && left > 0 && float64(charge) < credit; rest = rest[1:] {
			it := &rest[0]
			if !take(it) {
				turns = 0
				break
			}
			number, out, left, charge = number+1, out+it.length, left-it.length, charge+it.Charge()
		}
		if left == had {
			i++
		} else {
			busy = append(slices.Delete(busy, i, i+1), w)
		}
	}
}
