// Package merkle is an authenticated, ordered, copy-on-write map of byte strings.
//
// # Shape
//
// The shape of a tree, and so its root, depends only on its entries. A set of
// entries that fits in 512 bytes, or a single entry, is one page: a flat
// run of sorted entries. A larger set is a branch that splits at
// the first bit in which its keys differ. A branch keeps its pivot, the least
// key that could lie to its right, so the tree is a radix tree to those who
// edit it and a search tree to those who scan it. Keys with a common prefix
// share their path.
//
// # Hashes
//
//	page:   SHA-256(entry...)   entry: key length (1 byte, never 0), value length (uvarint), key, value
//	branch: SHA-256(0, left hash, right hash, left size, right size, pivot)
//	empty:  32 zero bytes
//
// A size is the bytes of all pages in a subtree, as a uvarint. Because sizes
// are hashed, a receiver can tell that a peer cut a piece short.
//
// # Use
//
// A [Tree] is immutable and safe for any number of readers. A [Batch] makes the
// next one. [Tree.Warm] overlaps the cache misses of many keys.
// [Tree.AppendProof] and [Tree.AppendRangeProof] give proofs that [Verify] and
// [VerifyRange] check with nothing but the root. [Tree.Piece] and [Assembler]
// move a tree between peers that do not trust each other, and [Tree.WriteTo]
// and [Read] put the same pieces on a disk. [Tree.WriteChanges] adds a later version.
//
// # Memory
//
// Nodes lie in package arena, where Go's collector does not walk them. Each counts
// the branches and versions that lead to it. A Tree value pins its version, which is
// released after the last copy of that value has gone, so there is no call to make
// or to forget. All that a caller gets from a tree is a copy.
package merkle
