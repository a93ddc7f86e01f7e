package derive

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Content is what comes of a cut.
type Content struct {
	View    *view.View
	Entries [][]byte
	// Hash commits to the entries, and Switches lists their reporters, with repeats.
	Hash     ident.Hash
	Switches []ident.Switch
	// Writers lists the applications that have writes in it, with repeats.
	Writers []string
	// Due is when the first of its changes of the plan runs out of the time that its reader gave it, or 0.
	Due int64
}

// Cut is Block for the batches of a cut, which make a new block. That is under the rules that its plan names. So the
// block of a change that names later rules is made twice, and begins with the move: earlier programs stop at that.
func Cut(parent *view.View, parcels []*Parcel, height uint64, time int64) Content {
	under := func(rules evidence.Rules) Content {
		if rules <= parent.Rules() {
			return apply(parent, parcels, height, time)
		}
		return apply(parent, slices.Concat([]*Parcel{Own(nil, []*evidence.Entry{rules.Entry()})}, parcels), height, time)
	}
	c := under(parent.Plan().Rules())
	if named := c.View.Plan().Rules(); named > c.View.Rules() {
		if moved := under(named); moved.View.Plan().Rules() == named {
			return moved
		}
	}
	return c
}

// Block applies the valid entries of checked parcels to a view, as the block of that height and time. None is valid
// in a block that moves to rules which the operators have not signed for. It may be called on any goroutine.
func Block(parent *view.View, parcels []*Parcel, height uint64, time int64) Content {
	c := apply(parent, parcels, height, time)
	if c.View.Rules() > c.View.Plan().Rules() {
		return apply(parent, nil, height, time)
	}
	return c
}

func apply(parent *view.View, parcels []*Parcel, height uint64, time int64) Content {
	s := scratches.Get().(*scratch)
	defer s.release()
	s.entries = appendVerified(s.entries, parent, parcels)
	entries := s.entries
	c := Content{Entries: make([][]byte, 0, len(entries)), Switches: make([]ident.Switch, 0, len(entries))}
	ed := parent.Edit()
	certified := len(parcels) > 0 && parcels[0].trusted // An earlier release's voters may have admitted more.
	ed.Expect(slices.Values(entries))
	for _, e := range entries {
		r := e.Report
		if r == nil && !certified && ed.Admit(e, time) != nil {
			continue
		}
		// Apply would refuse the same reports, at the cost of describing each.
		if r != nil && !r.Follows(ed.Position(r.Switch)) || ed.Apply(e, time) != nil {
			continue
		}
		if c.Entries, s.ids = append(c.Entries, e.Raw), append(s.ids, e.ID); r != nil {
			c.Switches = append(c.Switches, r.Switch)
		} else if e.Write != nil {
			c.Writers = append(c.Writers, e.Write.Application)
		} else if until := handedInUntil(e); until != 0 && (c.Due == 0 || until < c.Due) {
			c.Due = until
		}
	}
	c.View, c.Hash = ed.Finish(height, time), cert.ListHash(s.ids)
	return c
}

func handedInUntil(e *evidence.Entry) int64 {
	if e.Kind != evidence.KindChange {
		return 0
	}
	change, err := plan.ParseChange(e.Body)
	if err != nil {
		return 0
	}
	return change.Submission.GetUntil()
}

type scratch struct {
	entries []*evidence.Entry
	ids     []ident.Hash
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) release() {
	clear(s.entries)
	s.entries, s.ids = s.entries[:0], s.ids[:0]
	scratches.Put(s)
}

// appendVerified appends the entries whose signatures hold under the parent's plan. Parcels were checked under an
// earlier view. Keys are never withdrawn from the plan, so a report that passed then passes now. Any other
// verdict stands only under the same plan.
func appendVerified(entries []*evidence.Entry, parent *view.View, parcels []*Parcel) []*evidence.Entry {
	under := parent.Plan().Hash()
	for _, p := range parcels {
		if p.spent {
			panic("derive: a block is made from a retired parcel")
		}
		refuted := p.refuted
		for _, e := range p.entries {
			valid := len(refuted) == 0 || refuted[0] != e
			if !valid {
				refuted = refuted[1:]
			}
			if !p.trusted && p.plan != under && (!valid || e.Report == nil) {
				valid = parent.Verify([]*evidence.Entry{e})[0] == nil
			}
			if valid {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// NextRoster returns what the header of a block of that epoch must say about the epoch's end.
func NextRoster(after *view.View, epoch uint64) ident.Hash {
	if r := after.Plan().Roster(); r.Epoch != epoch {
		return r.Hash
	}
	return ident.Hash{}
}
