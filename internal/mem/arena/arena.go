// Package arena hands out cells of memory that Go's collector neither walks nor counts.
//
// A cell is a whole number of cache lines, and is named by a 32-bit [Ref]. It must hold no Go pointer.
// The process has one arena, which grows by slabs and never gives one back to the system.
package arena

import (
	"math/bits"
	"unsafe"
)

// Line is the unit of a cell's size, and its alignment.
const Line = 64

// Ref names a cell. The zero Ref names none.
type Ref uint32

const (
	slabShift = 17
	slabLines = 1 << slabShift
	slabBytes = slabLines * Line
	// MaxLines is the size of the largest cell.
	MaxLines = 1 << 12
	// Up to exactLines each size is a class of its own. Above that there are four classes to a doubling.
	exactLines = 16
	classes    = exactLines + 4*8 + 1
)

// slabs has no slab 0, so that following the zero Ref faults.
var slabs [1 << (32 - slabShift)]unsafe.Pointer

// Pointer returns the cell's first byte.
func (r Ref) Pointer() unsafe.Pointer {
	return unsafe.Add(slabs[r>>slabShift], uintptr(r%slabLines)*Line)
}

// classOf returns the class of a cell of that many lines, and the lines that the class has.
func classOf(lines int) (class, rounded int) {
	if lines <= exactLines {
		return lines, lines
	}
	shift := bits.Len(uint(lines-1)) - 3
	quarters := (lines-1)>>shift + 1
	return exactLines + 4*(shift-2) + quarters - 4, quarters << shift
}

// Rounded returns the lines that a cell takes, if it is asked for with so many.
func Rounded(lines int) int {
	_, rounded := classOf(lines)
	return rounded
}

// aligned returns the slab in memory that starts at a multiple of unit.
func aligned(memory []byte, unit uintptr) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%unit:][:slabBytes]
}
