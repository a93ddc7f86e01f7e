package ifma

import "golang.org/x/sys/cpu"

//go:generate go run -C gen . -out ../kernels_amd64.s

// supported heeds GODEBUG=cpu.avx512f=off.
var supported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI2 &&
	cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// In all kernels a result may be one of the arguments, and a count n must be at least 1.

//go:noescape
func fieldAdd(r, a, b *element)

//go:noescape
func fieldSub(r, a, b *element)

//go:noescape
func fieldMul(r, a, b *element)

// fieldSquare squares n times.
//
//go:noescape
func fieldSquare(r, a *element, n int)

// fieldPack gives the least non-negative numbers that a stands for.
//
//go:noescape
func fieldPack(r *packed, a *element)

// fieldUnpack ignores bit 255.
//
//go:noescape
func fieldUnpack(r *element, a *packed)

// pointDouble doubles n times.
//
//go:noescape
func pointDouble(p *point, n int)

//go:noescape
func pointAdd(r, p, q *point, twoD *element)

// pointAddEntries adds n rows of entries. It prefetches from the rowsAhead rows that follow, which may hold anything.
//
//go:noescape
func pointAddEntries(p *point, rows *row, n int)

// chooseSmall writes two rows for each of the n lowest columns of signs, the highest of them first.
//
//go:noescape
func chooseSmall(rows *row, signs *packed, tables *row, n int)

// chooseLarge writes a row for each of the n lowest bytes of signs, from as many adjacent combs.
//
//go:noescape
func chooseLarge(rows *row, signs *packed, tables *row, n int)

// pointAddSecret adds an entry of each of n combs, as four bits of signs choose it. It takes constant time.
//
//go:noescape
func pointAddSecret(p *point, combs *secretComb, signs *vector, n int)

// prefetchLine prefetches the cache line at an offset in each lane's table.
//
//go:noescape
func prefetchLine(tables *row, offset int)

// prefetchEntries prefetches the entries of rowsAhead rows.
//
//go:noescape
func prefetchEntries(rows *row)

// copyLanes copies the named lanes, and leaves the others.
//
//go:noescape
func copyLanes(r, a *element, lanes laneSet)

// swapLanes gives lane i the value of lane i XOR distance.
//
//go:noescape
func swapLanes(r, a *element, distance int)

// hashBlocks is SHA-512's compression function. It reads a block for every lane, and updates the named lanes.
//
//go:noescape
func hashBlocks(state *[8]vector, blocks *[lanes]*[blockSize]byte, lanes laneSet)
