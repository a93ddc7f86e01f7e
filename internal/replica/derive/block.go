package derive

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Content is what comes of a cut.
type Content struct {
	View    *view.View
	Entries [][]byte
	// Hash commits to the entries, and Switches lists their reporters, with repeats.
	Hash     ident.Hash
	Switches []ident.Switch
}

// Block applies the valid entries of checked parcels to a view, as the block of that height and time.
// It may be called on any goroutine.
func Block(parent *view.View, parcels []*Parcel, height uint64, time int64) Content {
	entries := verified(parent, parcels)
	c := Content{Entries: make([][]byte, 0, len(entries)), Switches: make([]ident.Switch, 0, len(entries))}
	ids := make([]ident.Hash, 0, len(entries))
	ed := parent.Edit()
	ed.Expect(slices.Values(entries))
	for _, e := range entries {
		r := e.Report
		// Apply would refuse the same reports, at the cost of describing each.
		if r != nil && !r.Follows(ed.Position(r.Switch)) || ed.Apply(e, time) != nil {
			continue
		}
		if c.Entries, ids = append(c.Entries, e.Raw), append(ids, e.ID); r != nil {
			c.Switches = append(c.Switches, r.Switch)
		}
	}
	c.View, c.Hash = ed.Finish(height, time), cert.ListHash(ids)
	return c
}

// verified returns the entries whose signatures hold under the parent's plan. Parcels were checked under an
// earlier view. Keys are never withdrawn from the plan, so a report that passed then passes now. Any other
// verdict stands only under the same plan.
func verified(parent *view.View, parcels []*Parcel) []*evidence.Entry {
	count := 0
	for _, p := range parcels {
		count += len(p.entries)
	}
	entries, plan := make([]*evidence.Entry, 0, count), parent.Plan().Hash()
	for _, p := range parcels {
		refuted := p.refuted
		for _, e := range p.entries {
			valid := len(refuted) == 0 || refuted[0] != e
			if !valid {
				refuted = refuted[1:]
			}
			if !p.trusted && p.plan != plan && (!valid || e.Report == nil) {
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
