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
type entry struct{ key, value []byte }

// checkRoot builds the tree from nothing at a sample of versions, and compares its root with the log's.
func (c *checker) checkRoot(version int) {
	last := len(c.log) - 1
	if every := 1 + last*len(c.model.plan.links)/rootBudget; version%every != 0 && version != last {
		return
	}
	c.count("roots", 1)
	entries := c.model.entries()
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	if root, _ := subtree(entries); root != c.log[version].Root {
		c.violate(Root, "version %d has the root %x, but the %d facts of the log so far hash to %x", version, c.log[version].Root, len(entries), root)
	}
}

// subtree returns the hash and the size of some sorted entries.
func subtree(entries []entry) (hash, uint64) {
	var page []byte
	for _, e := range entries {
		if page = e.appendTo(page); len(page) > pageSize && len(entries) > 1 {
			pivot := pivotOf(entries[0].key, entries[len(entries)-1].key)
			split := sort.Search(len(entries), func(i int) bool { return bytes.Compare(entries[i].key, pivot) >= 0 })
			left, leftSize := subtree(entries[:split])
			right, rightSize := subtree(entries[split:])
			return sha256.Sum256(slices.Concat([]byte{0}, left[:], right[:], numbers(leftSize, rightSize), pivot)), leftSize + rightSize
		}
	}
	return sha256.Sum256(page), uint64(len(page))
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
