package plan

import (
	"bytes"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func tagOf(port string) byte {
	var hash uint32
	for i := range len(port) {
		hash = (hash + uint32(port[i])) * 0x9e3779b1
	}
	return byte(hash >> 24)
}

func (w *wiring) tagPorts() {
	tags := make([]byte, len(w.ports))
	for i, port := range w.ports {
		tags[i] = tagOf(port)
	}
	w.tags = make([]byte, len(w.adjacent))
	for sw := range ident.Switch(len(w.first) - 1) {
		for i := w.first[sw]; i < w.first[sw+1]; i++ {
			w.tags[i] = tags[w.links[w.adjacent[i]].portAt(sw)]
		}
	}
}

// candidates is some of a switch's links, with their tags.
type candidates struct {
	ids  []uint32
	tags []byte
}

func (w *wiring) candidates(sw ident.Switch) candidates {
	ids := w.of(sw)
	if len(ids) == 0 {
		return candidates{}
	}
	return candidates{ids, w.tags[w.first[sw]:][:len(ids)]}
}

// skipTo drops those before the first that has a tag, and reports whether there is one.
func (c *candidates) skipTo(tag byte) bool {
	i := bytes.IndexByte(c.tags, tag)
	if i < 0 {
		i = len(c.tags)
	}
	c.ids, c.tags = c.ids[i:], c.tags[i:]
	return len(c.ids) > 0
}

func (w *wiring) find(c candidates, sw ident.Switch, port string) (uint32, bool) {
	for tag := tagOf(port); c.skipTo(tag); c.ids, c.tags = c.ids[1:], c.tags[1:] {
		if id := c.ids[0]; w.ports[w.links[id].portAt(sw)] == port {
			return id, true
		}
	}
	return 0, false
}

// LinkAt returns the id of the link at a port.
func (p *Plan) LinkAt(sw ident.Switch, port string) (uint32, bool) {
	return p.wiring.find(p.wiring.candidates(sw), sw, port)
}

// LinkSearch is one question to FindLinks.
type LinkSearch struct {
	Switch ident.Switch
	Port   string
	// ID and Found are the answer, as from LinkAt.
	ID    uint32
	Found bool

	left candidates
}

// PrefetchSwitch asks for the first step of finding a switch's enrolment, and its links.
func (p *Plan) PrefetchSwitch(sw ident.Switch) {
	if int(sw) < min(len(p.switches.list), len(p.wiring.first)) {
		prefetch.Pair(unsafe.Pointer(&p.switches.list[sw]), unsafe.Pointer(&p.wiring.first[sw]))
	}
}

// PrefetchKey takes one of the KeySteps of fetching a switch's key. Each follows the pointer that the one before
// has fetched.
func (p *Plan) PrefetchKey(sw ident.Switch, generation uint32, step int, l *prefetch.List) {
	if int(sw) >= len(p.switches.list) {
		return
	}
	switch at := &p.switches.list[sw]; {
	case step == 0:
		l.Add(unsafe.Pointer(at))
	case step == 1:
		l.AddSpan(unsafe.Pointer(*at), int(unsafe.Sizeof(**at)))
	case !(*at).HasKey(generation):
	case step == 2:
		l.Add(unsafe.Pointer(&(*at).keys[generation-1]))
	default:
		key := (*at).keys[generation-1]
		l.AddSpan(unsafe.Pointer(key), int(unsafe.Sizeof(*key)))
	}
}

// KeySteps counts the steps of PrefetchKey.
const KeySteps = 4

// PrefetchLink asks for a link ahead of Link.
func (p *Plan) PrefetchLink(id uint32) { prefetch.Value(&p.wiring.links[id]) }

// FindLinks is LinkAt for some dozens of ports. Their searches go in step, so that the cache misses overlap.
func (p *Plan) FindLinks(searches []LinkSearch) {
	w := p.wiring
	var fetching prefetch.List
	for i := range searches {
		s := &searches[i]
		s.left = w.candidates(s.Switch)
		fetching.Add(unsafe.Pointer(unsafe.SliceData(s.left.tags)))
		fetching.AddSpan(unsafe.Pointer(unsafe.SliceData(s.left.ids)), 4*min(len(s.left.ids), 32))
	}
	fetching.Fetch()
	for i := range searches {
		if s := &searches[i]; s.left.skipTo(tagOf(s.Port)) {
			fetching.Add(unsafe.Pointer(&w.links[s.left.ids[0]]))
		}
	}
	fetching.Fetch()
	for i := range searches {
		s := &searches[i]
		s.ID, s.Found = w.find(s.left, s.Switch, s.Port)
	}
}
