package evidence

import (
	"iter"
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// together is how many entries ParseAll puts in one piece of memory.
const together = 32

// Parse decodes an entry. The result refers to raw, which must not change afterwards.
func Parse(raw []byte) (*Entry, error) {
	p, whole := parsers.Get().(*parser), new(wholeEntry)
	err := p.parse(whole, raw)
	if p.finish(); err != nil {
		return nil, err
	}
	return &whole.Entry, nil
}

// Parsed is what Parse returns.
type Parsed struct {
	Entry *Entry
	Err   error
}

// ParseAll yields the index of each of raws, and what Parse makes of it. It costs less, since it hashes
// several entries at once. They share memory, so one that is kept holds on to its neighbours.
func ParseAll(raws [][]byte) iter.Seq2[int, Parsed] {
	return func(yield func(int, Parsed) bool) {
		var results [together]Parsed
		for i := range raws {
			if i%together == 0 {
				parseTogether(raws[i:min(i+together, len(raws))], results[:])
			}
			if !yield(i, results[i%together]) {
				return
			}
		}
	}
}

func parseTogether(raws [][]byte, results []Parsed) {
	for _, raw := range raws {
		prefetch.All(raw[:min(len(raw), 256)])
	}
	p, entries := parsers.Get().(*parser), make([]wholeEntry, len(raws))
	defer p.finish()
	for i, raw := range raws {
		if results[i] = (Parsed{Err: p.parse(&entries[i], raw)}); results[i].Err == nil {
			results[i].Entry = &entries[i].Entry
		}
	}
}

// parser is the scratch memory for parsing. The hashes in its entries are set by finish.
type parser struct {
	decoder
	hasher       *sha16.Hasher
	observations [][]byte
}

var parsers = sync.Pool{New: func() any {
	return &parser{hasher: sha16.New(), observations: make([][]byte, 0, MaxObservations)}
}}

func (p *parser) hash(sum *ident.Hash, message []byte) { p.hasher.Add((*[len(sum)]byte)(sum), message) }

func (p *parser) finish() {
	p.hasher.Flush()
	p.decoder = decoder{}
	parsers.Put(p)
}
