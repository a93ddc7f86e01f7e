package openflow

import (
	"bytes"
	"slices"
)

// A switch does nothing else while it lists flows, not even pass on keep-alives. A request cannot ask for a
// number of flows or a range of priorities, only for those that have at least some conditions. So a large
// listing is cut up by the conditions that its flows are known to have.
const (
	// partSize flows take Open vSwitch a small part of the time between keep-alives.
	partSize = 16_384
	// maxParts bounds the requests for one listing, since each has the switch search the table.
	maxParts = 256
	// sampleSize is about how many flows a cut is tried on.
	sampleSize = 256
)

// divide puts stems into parts whose [common] conditions select at most partSize of the matches. Those that fit
// in no such part are wide.
func divide(stems []Flow, matches []Match) (parts [][]Flow, wide []Flow) {
	type group struct {
		stems   []Flow
		matches []Match
	}
	var queue []group
	// Most fields may be named only together with the Ethernet type.
	for _, stems := range (cut{id: EthType}).apply(stems) {
		queue = append(queue, group{stems, matches})
	}
	for ; len(queue) > 0; queue = queue[1:] {
		g := queue[0]
		if len(parts)+len(queue) > maxParts {
			wide = append(wide, g.stems...)
			continue
		}
		within := common(g.stems)
		selected := slices.DeleteFunc(slices.Clone(g.matches), func(m Match) bool { return !m.implies(within) })
		if len(selected) <= partSize {
			parts = append(parts, g.stems)
			continue
		}
		pieces := bestCut(g.stems).apply(g.stems)
		if len(pieces) == 1 || len(parts)+len(queue)+len(pieces) > maxParts {
			wide = append(wide, g.stems...)
			continue
		}
		for _, stems := range pieces {
			queue = append(queue, group{stems, selected})
		}
	}
	return parts, wide
}

func matchesOf(flows []Flow) []Match {
	matches := make([]Match, len(flows))
	for i, f := range flows {
		matches[i] = f.Match
	}
	return matches
}

// cut sorts flows by one bit of a field that takes a mask, or else by the whole field.
type cut struct {
	id  FieldID
	bit int
}

// sideOf is empty for a match that does not say.
func (c cut) sideOf(m Match) string {
	f, ok := m.Find(c.id)
	if !ok || !c.id.takesMask() {
		return string(f.Data)
	}
	value, mask := f.bits()
	switch at, bit := c.bit/8, byte(0x80)>>(c.bit%8); {
	case at >= len(value) || mask[at]&bit == 0:
		return ""
	case value[at]&bit == 0:
		return "0"
	}
	return "1"
}

func (c cut) apply(flows []Flow) map[string][]Flow {
	sides := map[string][]Flow{}
	for _, f := range flows {
		side := c.sideOf(f.Match)
		sides[side] = append(sides[side], f)
	}
	return sides
}

// bestCut returns the cut that leaves the fewest flows together, unless it would leave very few.
func bestCut(flows []Flow) (best cut) {
	var sample []Match
	widths := map[FieldID]int{}
	for i := 0; i < len(flows); i += 1 + len(flows)/sampleSize {
		sample = append(sample, flows[i].Match)
		for _, f := range flows[i].Match {
			if widths[f.ID] = 1; f.ID.takesMask() {
				value, _ := f.bits()
				widths[f.ID] = 8 * len(value)
			}
		}
	}
	least := len(sample)
	for id, width := range widths {
		for bit := range width {
			c, sides, most := cut{id, bit}, map[string]int{}, 0
			for _, m := range sample {
				side := c.sideOf(m)
				sides[side]++
				most = max(most, sides[side])
			}
			if most < least && len(sides) <= maxParts/4 {
				best, least = c, most
			}
		}
	}
	return best
}

// common returns the conditions that the flows all have.
func common(flows []Flow) (all Match) {
	for _, f := range flows[0].Match {
		shared := true
		for _, other := range flows[1:] {
			g, ok := other.Match.Find(f.ID)
			if f, shared = f.meet(g); !ok || !shared {
				shared = false
				break
			}
		}
		if shared {
			all = append(all, f)
		}
	}
	return all
}

// meet returns the narrowest condition that follows from each of two on one field, if there is one.
func (f Field) meet(g Field) (_ Field, ok bool) {
	if g.implies(f) {
		return f, true
	}
	value, mask := f.bits()
	otherValue, otherMask := g.bits()
	if !f.ID.takesMask() || len(value) != len(otherValue) {
		return f, false
	}
	data := make([]byte, 2*len(value))
	for i := range value {
		agreed := mask[i] & otherMask[i] &^ (value[i] ^ otherValue[i])
		data[i], data[len(value)+i], ok = value[i]&agreed, agreed, ok || agreed != 0
	}
	return Field{f.ID, true, data}, ok
}

// implies reports whether the match has at least the conditions of another.
func (m Match) implies(wider Match) bool {
	for _, g := range wider {
		if f, ok := m.Find(g.ID); !ok || !f.implies(g) {
			return false
		}
	}
	return true
}

func (f Field) implies(wider Field) bool {
	value, mask := f.bits()
	widerValue, widerMask := wider.bits()
	if !f.ID.takesMask() || len(value) != len(widerValue) {
		return f.equal(wider)
	}
	for i := range value {
		if widerMask[i]&(^mask[i]|(value[i]^widerValue[i])) != 0 {
			return false
		}
	}
	return true
}

// noMask is longer than any field.
var noMask = bytes.Repeat([]byte{0xff}, 256)

func (f Field) bits() (value, mask []byte) {
	if half := len(f.Data) / 2; f.Masked {
		return f.Data[:half], f.Data[half:]
	}
	return f.Data, noMask[:len(f.Data)]
}

// maskable has the basic fields of which Open vSwitch can match any bits.
var maskable = func() (ids [64]bool) {
	for _, name := range []string{
		"metadata", "eth_dst", "eth_src", "vlan_vid", "ipv4_src", "ipv4_dst", "tcp_src", "tcp_dst", "udp_src", "udp_dst", "sctp_src", "sctp_dst",
		"arp_spa", "arp_tpa", "arp_sha", "arp_tha", "ipv6_src", "ipv6_dst", "tunnel_id",
	} {
		ids[slices.Index(basicNames, name)] = true
	}
	return ids
}()

func (id FieldID) takesMask() bool {
	const firstRegister = lastRegister - 15
	return id^basic < FieldID(len(maskable)) && maskable[id^basic] || id >= firstRegister && id <= lastRegister
}
