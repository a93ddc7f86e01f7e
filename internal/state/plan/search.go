package plan

import (
	"strings"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// LinkSearch is one question to FindLinks.
type LinkSearch struct {
	Switch ident.Switch
	Port   string
	// ID and Found are the answer, as from LinkAt.
	ID    uint32
	Found bool

	candidates []uint32
}

// PrefetchSwitch asks for the first step of finding a switch's enrolment, and its links.
func (p *Plan) PrefetchSwitch(sw ident.Switch) {
	if int(sw) < min(len(p.switches.list), len(p.wiring.first)) {
		prefetch.Pair(unsafe.Pointer(&p.switches.list[sw]), unsafe.Pointer(&p.wiring.first[sw]))
	}
}

// FindLinks is LinkAt for some dozens of ports. Their searches go in step, so that the cache misses overlap.
func (p *Plan) FindLinks(searches []LinkSearch) {
	w := p.wiring
	for i := range searches {
		s := &searches[i]
		s.ID, s.Found, s.candidates = 0, false, w.of(s.Switch)
		prefetch.All(s.candidates[:min(len(s.candidates), 64)])
	}
	for open := true; open; {
		open = false
		for i := range searches {
			if c := searches[i].candidates; len(c) > 0 {
				prefetch.Value(&w.links[c[len(c)/2]])
				open = true
			}
		}
		for i := range searches {
			searches[i].halve(w)
		}
	}
}

func (s *LinkSearch) halve(w *wiring) {
	c := s.candidates
	if len(c) == 0 {
		return
	}
	switch id := c[len(c)/2]; strings.Compare(w.ports[w.links[id].portAt(s.Switch)], s.Port) {
	case 0:
		s.ID, s.Found, s.candidates = id, true, nil
	case 1:
		s.candidates = c[:len(c)/2]
	default:
		s.candidates = c[len(c)/2+1:]
	}
}
