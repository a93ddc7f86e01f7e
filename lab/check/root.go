package check

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	pageSize = 512
	// rootBudget, divided by the number of links, is about how many roots are computed.
	rootBudget = 4000
)

// entry is a key and its value in the Merkle tree.
type entry struct {
	key, value []byte
	// whole is set if the entry stands for all of a switch's, the first of which has the key.
	whole *node
}

// node is the hash and the size of some entries.
type node struct {
	hash hash
	size uint64
}

// checkRoot builds the tree from nothing at a sample of versions, and compares its root with the log's.
func (c *checker) checkRoot(index int) {
	m, last := c.model, len(c.log)-1
	if every := 1 + last*len(m.plan.links)/rootBudget; index%every != 0 && index != last {
		return
	}
	c.count("roots", 1)
	ports, switches := make([][]port, len(m.plan.switches)), make([][]entry, len(m.plan.switches))
	for at := range m.ports {
		ports[at.sw] = append(ports[at.sw], at)
	}
	m.eachSwitch(func(sw uint32) { switches[sw] = condense(sorted(m.switchEntries(sw, ports[sw]))) })
	if root := subtree(append(sorted(m.commonEntries()), slices.Concat(switches...)...)).hash; root != c.log[index].Root {
		c.violate(Root, "version %d has the root %x, but the facts of the log so far hash to %x", c.log[index].version(), c.log[index].Root, root)
	}
}

func sorted(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return entries
}

// condense replaces a switch's entries by their subtree. They have one of their own if they fill more
// than a page, since no other key begins as theirs do.
func condense(entries []entry) []entry {
	if whole := subtree(entries); whole.size > pageSize {
		return []entry{{key: entries[0].key, whole: &whole}}
	}
	return entries
}

// subtree returns the node of some sorted entries.
func subtree(entries []entry) node {
	if len(entries) == 1 && entries[0].whole != nil {
		return *entries[0].whole
	}
	page := make([]byte, 0, 2*pageSize)
	for _, e := range entries {
		if page = e.appendTo(page); e.whole != nil || len(page) > pageSize && len(entries) > 1 {
			pivot := pivotOf(entries[0].key, entries[len(entries)-1].key)
			split := sort.Search(len(entries), func(i int) bool { return bytes.Compare(entries[i].key, pivot) >= 0 })
			left, right := subtree(entries[:split]), subtree(entries[split:])
			return node{sha256.Sum256(slices.Concat([]byte{0}, left.hash[:], right.hash[:], numbers(left.size, right.size), pivot)), left.size + right.size}
		}
	}
	return node{sha256.Sum256(page), uint64(len(page))}
}

func (e entry) appendTo(page []byte) []byte {
	page = binary.AppendUvarint(append(page, byte(len(e.key))), uint64(len(e.value)))
	return append(append(page, e.key...), e.value...)
}

// pivotOf returns the least key that lies with high, at the first bit in which it differs from low.
func pivotOf(low, high []byte) []byte {
	i := 0
	for i < len(low) && low[i] == high[i] {
		i++
	}
	if i == len(low) {
		return slices.Concat(low, []byte{0})
	}
	mask := byte(0x80)
	for low[i]&mask == high[i]&mask {
		mask = mask>>1 | 0x80
	}
	return slices.Concat(high[:i], []byte{high[i] & mask})
}
