//go:build !amd64

package comb

const supported, hasIFMA = false, false

func unsupported() { panic("comb: not on this architecture") }

func fieldAdd(_, _, _ *element)                                       { unsupported() }
func fieldSub(_, _, _ *element)                                       { unsupported() }
func fieldMul(_, _, _ *element)                                       { unsupported() }
func fieldSquare(_, _ *element, _ int)                                { unsupported() }
func fieldPack(*packed, *element)                                     { unsupported() }
func fieldUnpack(*element, *packed)                                   { unsupported() }
func pointDouble(*point, int)                                         { unsupported() }
func pointAddEntries(*point, *row, int)                               { unsupported() }
func chooseSmall(*row, *packed, *row, int)                            { unsupported() }
func chooseLarge(*row, *packed, *row, int)                            { unsupported() }
func chooseSecret(*addend, *uint64, *vector)                          { unsupported() }
func prefetchLine(*row, int)                                          { unsupported() }
func prefetchEntries(*row)                                            { unsupported() }
func copyLanes(_, _ *element, _ laneSet)                              { unsupported() }
func swapLanes(_, _ *element, _ int)                                  { unsupported() }
func hashBlocksIFMA(*[8]vector, *[maxLanes]*[blockSize]byte, laneSet) { unsupported() }
