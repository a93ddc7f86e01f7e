package evidence

import (
	"iter"
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// Together is how many entries are parsed and hashed at once.
const Together = 32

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
		var results [Together]Parsed
		for start := 0; start < len(raws); start += Together {
			for i, parsed := range (*Store)(nil).Parse(raws[start:], &results) {
				if !yield(start+i, parsed) {
					return
				}
			}
		}
	}
}

// Parse returns in results what the function Parse makes of the first of raws, up to Together of them.
// The entries last until the store is released.
func (s *Store) Parse(raws [][]byte, results *[Together]Parsed) []Parsed {
	raws = raws[:min(len(raws), Together)]
	for _, raw := range raws {
		prefetch.All(raw[:min(len(raw), 256)])
	}
	p := parsers.Get().(*parser)
	defer p.finish()
	p.store = s
	var room []wholeEntry
	for i, raw := range raws {
		if len(room) == 0 {
			room = s.take(len(raws) - i)
		}
		if results[i] = (Parsed{Err: p.parse(&room[0], raw)}); results[i].Err == nil {
			results[i].Entry = &room[0].Entry
		}
		room = room[1:]
	}
	return results[:len(raws)]
}

// parser is the scratch memory for parsing. The hashes in its entries are set by finish.
type parser struct {
	decoder
	hasher       *sha16.Hasher
	observations [][]byte
	// store is nil unless the entries lie in one.
	store *Store
}

var parsers = sync.Pool{New: func() any {
	return &parser{hasher: sha16.New(), observations: make([][]byte, 0, MaxObservations)}
}}

func (p *parser) hash(sum *ident.Hash, message []byte) { p.hasher.Add((*[len(sum)]byte)(sum), message) }

func (p *parser) finish() {
	p.hasher.Flush()
	p.decoder, p.store = decoder{}, nil
	parsers.Put(p)
}
