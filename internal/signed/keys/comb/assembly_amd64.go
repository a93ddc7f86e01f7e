package comb

// kernels_amd64.go says what these do.

//go:noescape
func fieldAddIFMA(r, a, b *element)

//go:noescape
func fieldAddAVX2(r, a, b *element)

//go:noescape
func fieldSubIFMA(r, a, b *element)

//go:noescape
func fieldSubAVX2(r, a, b *element)

//go:noescape
func fieldMulIFMA(r, a, b *element)

//go:noescape
func fieldMulAVX2(r, a, b *element)

//go:noescape
func fieldSquareIFMA(r, a *element, n int)

//go:noescape
func fieldSquareAVX2(r, a *element, n int)

//go:noescape
func fieldPackIFMA(r *packed, a *element)

//go:noescape
func fieldPackAVX2(r *packed, a *element)

//go:noescape
func fieldUnpackIFMA(r *element, a *packed)

//go:noescape
func fieldUnpackAVX2(r *element, a *packed)

//go:noescape
func pointDoubleIFMA(p *point, n int)

//go:noescape
func pointDoubleAVX2(p *point, n int)

//go:noescape
func pointAddEntriesIFMA(p *point, rows *row, n int)

//go:noescape
func pointAddEntriesAVX2(p *point, rows *row, n int)

//go:noescape
func chooseSmallIFMA(rows *row, signs *packed, tables *row, n int)

//go:noescape
func chooseSmallAVX2(rows *row, signs *packed, tables *row, n int)

//go:noescape
func chooseLargeIFMA(rows *row, signs *packed, tables *row, n int)

//go:noescape
func chooseLargeAVX2(rows *row, signs *packed, tables *row, n int)

//go:noescape
func chooseSecretIFMA(q *addend, comb *uint64, signs *vector)

//go:noescape
func chooseSecretAVX2(q *addend, comb *uint64, signs *vector)

//go:noescape
func prefetchLineIFMA(tables *row, offset int)

//go:noescape
func prefetchLineAVX2(tables *row, offset int)

//go:noescape
func prefetchEntriesIFMA(rows *row)

//go:noescape
func prefetchEntriesAVX2(rows *row)

//go:noescape
func copyLanesIFMA(r, a *element, lanes laneSet)

//go:noescape
func copyLanesAVX2(r, a *element, lanes laneSet)

//go:noescape
func swapLanesIFMA(r, a *element, distance int)

//go:noescape
func swapLanesAVX2(r, a *element, distance int)
