package arena

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	blockLines = MaxLines
	// smallSlabs spares a process with little in the arena any memory that it does not touch.
	smallSlabs = 2
)

// A block is a part of a slab whose cells have one size. They are handed out in order of address, so that
// the nodes of one edit lie near each other however they were freed.
type block struct {
	start Ref
	// lines is the size of its cells, and used how many are handed out.
	lines, used int
	// free has a bit for the first line of each free cell.
	free [blockLines / 64]uint64
	// A block is in its class's ring while it has both free and used cells.
	next, previous *block
}

// pool holds the cells that are in no Cache, and in no use.
type pool struct {
	mu     sync.Mutex
	blocks []*block // from the first slab on
	empty  []*block
	// open has the head of each class's ring.
	open [classes]block
	// ready is the next slab, once the small ones are in use.
	ready unsafe.Pointer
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
	p.out += int64(lines * len(cells))
	p.pace(int64(lines*len(cells)), p.out)
	for ring := p.ring(class); len(cells) > 0; {
		if ring.next == ring {
			p.emptyBlock(lines).join(ring)
		}
		b := ring.next
		if cells = b.take(cells); b.full() {
			b.leave()
		}
	}
}

func (p *pool) give(cells []Ref, lines int) {
	class, lines := classOf(lines)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out -= int64(lines * len(cells))
	for _, r := range cells {
		b := p.blocks[(r-slabLines)/blockLines]
		word, bit := &b.free[r%blockLines/64], uint64(1)<<(r%64)
		if b.lines != lines || *word&bit != 0 {
			panic("arena: a cell was freed twice, or with another size")
		}
		if *word |= bit; b.next == nil {
			b.join(p.ring(class))
		}
		if b.used--; b.used == 0 {
			b.leave()
			p.empty = append(p.empty, b)
		}
	}
}

func (p *pool) ring(class int) *block {
	ring := &p.open[class]
	if ring.next == nil {
		ring.next, ring.previous = ring, ring
	}
	return ring
}

// emptyBlock returns a block of free cells of a size.
func (p *pool) emptyBlock(lines int) *block {
	if len(p.empty) == 0 {
		p.grow()
	}
	b := p.empty[len(p.empty)-1]
	p.empty = p.empty[:len(p.empty)-1]
	*b = block{start: b.start, lines: lines}
	for line := 0; line+lines <= blockLines; line += lines {
		b.free[line/64] |= 1 << (line % 64)
	}
	return b
}

func (p *pool) grow() {
	const perSlab = slabLines / blockLines
	slab := 1 + len(p.blocks)/perSlab
	if slab == len(slabs) {
		panic("arena: out of memory: all 256 GiB are in use")
	}
	if slabs[slab] = p.ready; slab <= smallSlabs {
		slabs[slab] = newSlab(false)
	}
	if slab >= smallSlabs {
		p.ready = newSlab(true)
	}
	blocks := new([perSlab]block)
	for i := range blocks {
		blocks[i].start = Ref(slab*slabLines + i*blockLines)
		p.blocks, p.empty = append(p.blocks, &blocks[i]), append(p.empty, &blocks[perSlab-1-i])
	}
}

// take fills cells as far as it can, and returns the rest.
func (b *block) take(cells []Ref) []Ref {
	for i := 0; i < len(b.free) && len(cells) > 0; i++ {
		for word := &b.free[i]; *word != 0 && len(cells) > 0; *word &= *word - 1 {
			cells[0], cells = b.start+Ref(64*i+bits.TrailingZeros64(*word)), cells[1:]
			b.used++
		}
	}
	return cells
}

func (b *block) full() bool { return b.used == blockLines/b.lines }

// join puts b last in a ring.
func (b *block) join(ring *block) {
	b.next, b.previous = ring, ring.previous
	b.previous.next, ring.previous = b, b
}

func (b *block) leave() {
	b.previous.next, b.next.previous = b.next, b.previous
	b.next, b.previous = nil, nil
}

// Usage returns the bytes of the cells that are in use or in a Cache, and of all the slabs.
func Usage() (used, mapped int64) {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	return shared.out * Line, int64(len(shared.blocks)) * blockLines * Line
}
