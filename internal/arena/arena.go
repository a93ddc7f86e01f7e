// Package arena hands out cells of memory that Go's collector neither walks nor counts.
//
// A cell is a whole number of cache lines, and is named by a 32-bit [Ref]. It must hold no Go pointer.
// The process has one arena, which grows by slabs. A freed cell is kept for the next of its size, and
// never goes back to the system.
package arena

import (
	"math/bits"
	"sync"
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

// pool holds the cells that are in no Cache, and in no use.
type pool struct {
	mu   sync.Mutex
	free [classes][]Ref
	// The newest slab has left lines that were never used.
	newest, left int
	// out counts the lines that are in use or in a Cache.
	out int64
	pacer
}

var shared pool

// take fills cells with free ones of a size.
func (p *pool) take(cells []Ref, lines int) {
	class, lines := classOf(lines)
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.free[class]
	kept := max(0, len(free)-len(cells))
	reused := copy(cells, free[kept:])
	p.free[class] = free[:kept]
	for i := len(cells) - 1; i >= reused; i-- { // A Cache takes the last first.
		cells[i] = p.carve(lines)
	}
	p.out += int64(lines * len(cells))
	p.pace(int64(lines*len(cells)), p.out)
}

func (p *pool) carve(lines int) Ref {
	if p.left < lines {
		if p.newest++; p.newest == len(slabs) {
			panic("arena: out of memory: all 256 GiB are in use")
		}
		// A process with little in the arena is spared a huge page.
		slabs[p.newest], p.left = newSlab(p.newest > 1), slabLines
	}
	r := Ref(p.newest<<slabShift + slabLines - p.left)
	p.left -= lines
	return r
}

func (p *pool) give(cells []Ref, lines int) {
	class, lines := classOf(lines)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free[class] = append(p.free[class], cells...)
	p.out -= int64(lines * len(cells))
}

// Usage returns the bytes of the cells that are in use or in a Cache, and of all the slabs.
func Usage() (used, mapped int64) {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	return shared.out * Line, int64(shared.newest) * slabBytes
}

// aligned returns the slab in memory that starts at a multiple of unit.
func aligned(memory []byte, unit uintptr) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%unit:][:slabBytes]
}
