package openflow

import (
	"math/bits"
	"slices"
)

// Open vSwitch can match any of the three bits of a VLAN tag's priority. OpenFlow can say only all or
// none, and only with a VLAN number, so flows that differ may be described alike. But a request may name
// those bits in Open vSwitch's own field, and is answered with the flows that fix them so.
const (
	vlanVID         = basic | 6
	vlanPCP         = basic | 7
	vlanTCI FieldID = 4

	priorityBits, priorityShift = 3, 13
	wholePriority               = 1<<priorityBits - 1
)

// tagPriority is a condition on some bits of a tag's priority.
type tagPriority struct{ value, mask uint16 }

// narrow returns a match with the condition added. A request may name a tag only once, so its number goes
// into the same field.
func (p tagPriority) narrow(m Match) Match {
	if p.mask == 0 {
		return m
	}
	const wholeNumber = 1<<priorityShift - 1
	value, mask := p.value<<priorityShift, p.mask<<priorityShift
	switch vid, _ := m.Find(vlanVID); len(vid.Data) {
	case 2:
		value, mask = value|be.Uint16(vid.Data), mask|wholeNumber
	case 4:
		value, mask = value|be.Uint16(vid.Data), mask|be.Uint16(vid.Data[2:])&wholeNumber
	}
	return append(m.Without(vlanVID), Field{ID: vlanTCI, Masked: true, Data: pack(value, mask)})
}

// namingTagOnce returns a match that [tagPriority.restore] has made, in the form in which a switch takes it.
func namingTagOnce(m Match) Match {
	value, mask := m.Bits(vlanTCI)
	if _, numbered := m.Find(vlanVID); mask == 0 || !numbered {
		return m
	}
	return tagPriority{uint16(value >> priorityShift), uint16(mask >> priorityShift)}.narrow(m.Without(vlanTCI))
}

// stemOf returns a flow less its condition on a tag's priority. Only flows of one stem are ever described alike.
// Of those, the plain flow has no such condition and bears the stem's key, and the others are its variants.
func stemOf(f Flow) Flow {
	return Flow{Table: f.Table, Priority: f.Priority, Match: f.Match.Without(vlanPCP, vlanTCI)}
}

func isVariant(f Flow) bool {
	return slices.ContainsFunc(f.Match, func(f Field) bool { return f.ID == vlanPCP || f.ID == vlanTCI })
}

func (p tagPriority) implies(q tagPriority) bool {
	return p.mask&q.mask == q.mask && p.value&q.mask == q.value
}

// tagPriorities returns every condition, the narrowest first, and so the empty one last.
func tagPriorities() (all []tagPriority) {
	for mask := range uint16(wholePriority + 1) {
		for value := range uint16(wholePriority + 1) {
			if value&^mask == 0 {
				all = append(all, tagPriority{value, mask})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b tagPriority) int { return bits.OnesCount16(b.mask) - bits.OnesCount16(a.mask) })
	return all
}

// anyPriorityBit returns matches that between them select every flow with a condition on a tag's priority.
func anyPriorityBit() (matches []Match) {
	for _, p := range tagPriorities() {
		if bits.OnesCount16(p.mask) == 1 {
			matches = append(matches, p.narrow(nil))
		}
	}
	return matches
}

// restore puts the condition into a flow as it was described, unless that says it exactly.
func (p tagPriority) restore(f Flow) Flow {
	if _, said := f.Match.Find(vlanPCP); p.mask != 0 && (!said || p.mask != wholePriority) {
		f.Match = append(f.Match.Without(vlanPCP), p.narrow(nil)...)
	}
	return f
}

// listAll lists under each condition, the widest first, and last under none if the plain flows are wanted. Every
// request has the switch search its table, so none is made that a wider one has shown to be empty.
func listAll(plain bool, list func(tagPriority) ([]Flow, error)) (map[tagPriority][]Flow, error) {
	listings := map[tagPriority][]Flow{}
	var empty []tagPriority
	for _, p := range slices.Backward(tagPriorities()) {
		if p.mask == 0 || slices.ContainsFunc(empty, p.implies) {
			continue
		}
		flows, err := list(p)
		if err != nil {
			return nil, err
		}
		if listings[p] = flows; len(flows) == 0 {
			empty = append(empty, p)
		}
	}
	var err error
	if plain {
		listings[tagPriority{}], err = list(tagPriority{})
	}
	return listings, err
}

// readExactly returns variants by key, each with the narrowest condition under which it is listed, and the plain flows if asked.
func readExactly(plain bool, list func(tagPriority) ([]Flow, error)) (map[string]Flow, error) {
	type sighting struct {
		Flow
		tagPriority
	}
	listings, err := listAll(plain, list)
	if err != nil {
		return nil, err
	}
	flows, narrower := map[string]Flow{}, map[string][]sighting{}
	for _, p := range tagPriorities() {
		listed := listings[p]
		if len(listed) == 0 {
			continue
		}
		// Each flow of a narrower condition accounts for one in this listing.
		unaccounted := map[string][]sighting{}
		for key, seen := range narrower {
			unaccounted[key] = slices.DeleteFunc(slices.Clone(seen), func(s sighting) bool { return !s.implies(p) })
		}
		for _, f := range listed {
			key := f.Key()
			if i := slices.IndexFunc(unaccounted[key], func(s sighting) bool { return s.doesAs(f) }); i >= 0 {
				unaccounted[key] = slices.Delete(unaccounted[key], i, i+1)
				continue
			}
			if p.mask != 0 {
				narrower[key] = append(narrower[key], sighting{f, p})
				f = p.restore(f)
				key = f.Key()
			}
			flows[key] = f
		}
	}
	return flows, nil
}
