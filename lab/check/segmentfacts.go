package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	adjacencyArea, seedArea = 0x20, 0x40
	segmentRules            = 4
	entryTable              = 255
	lastAdjacency           = 4153
)

// segmentFacts is what the root covers for source routing: the seed, and the numbers of the switches that have been rewired since.
type segmentFacts struct {
	seed     []byte
	numbered map[uint32]numbering
}

// cable is a link as one end sees it.
type cable struct {
	port string
	far  port
}

type numbering struct {
	last        uint16
	own, bundle map[cable]uint16
	record      []byte
}

// editSegments is edit, for a founding plan or a change with those bytes.
func (p *plan) editSegments(e *pb.PlanEdit, signed []byte) error {
	s := &p.segments
	var before map[uint32]map[cable]uint32
	if s.seed != nil && len(e.Wire)+len(e.Unwire) > 0 {
		before = p.cables()
	}
	if err := p.edit(e); err != nil {
		return err
	}
	if s.seed == nil && e.Rules >= segmentRules {
		sum := sha256.Sum256(append([]byte("cairn tag seed\x00"), signed...))
		s.seed, s.numbered = append(sum[:], make([]byte, pageSize-len(sum))...), map[uint32]numbering{}
	}
	if before == nil {
		return nil
	}
	after := p.cables()
	for sw := range uint32(len(p.switches)) {
		was, known := s.numbered[sw]
		if !known {
			was = numbering{}.after(before[sw])
		}
		is := was.after(after[sw])
		if slices.Equal(is.record, numbering{}.after(after[sw]).record) {
			delete(s.numbered, sw)
		} else {
			s.numbered[sw] = is
		}
	}
	return nil
}

// cables gives the floor of each switch's links.
func (p *plan) cables() map[uint32]map[cable]uint32 {
	all := map[uint32]map[cable]uint32{}
	for _, l := range p.links {
		for i, at := range l.ends {
			if all[at.sw] == nil {
				all[at.sw] = map[cable]uint32{}
			}
			all[at.sw][cable{at.name, l.ends[1-i]}] = l.floor
		}
	}
	return all
}

func (n numbering) after(floors map[cable]uint32) numbering {
	next := numbering{last: n.last, own: map[cable]uint16{}, bundle: map[cable]uint16{}}
	orNew := func(number uint16) uint16 {
		if number == 0 && next.last < lastAdjacency {
			next.last++
			return next.last
		}
		return number
	}
	var cables []cable
	for c := range floors {
		cables, next.own[c] = append(cables, c), n.own[c]
	}
	slices.SortFunc(cables, func(a, b cable) int { return cmp.Compare(a.port, b.port) })
	taken := map[uint16]bool{}
	for _, first := range cables {
		if _, done := next.bundle[first]; done {
			continue
		}
		group := slices.DeleteFunc(slices.Clone(cables), func(c cable) bool { return c.far.sw != first.far.sw || floors[c] != floors[first] })
		var bundle uint16
		if i := slices.IndexFunc(group, func(c cable) bool { return n.bundle[c] != 0 && !taken[n.bundle[c]] }); i >= 0 {
			bundle = n.bundle[group[i]]
		}
		if taken[bundle] = true; len(group) == 1 {
			next.own[first] = orNew(next.own[first])
		} else {
			bundle = orNew(bundle)
		}
		for _, c := range group {
			next.bundle[c] = bundle
		}
	}
	for _, c := range cables {
		next.own[c] = orNew(next.own[c])
		next.record = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(next.record, next.own[c]), next.bundle[c])
	}
	next.record = append(binary.BigEndian.AppendUint16(nil, next.last), next.record...)
	return next
}

func (s *segmentFacts) entries() (entries []entry) {
	if s.seed != nil {
		entries = append(entries, entry{key: []byte{seedArea}, value: s.seed})
	}
	for sw, n := range s.numbered {
		entries = append(entries, entry{key: numberedKey(adjacencyArea, sw), value: n.record})
	}
	return entries
}

// segmentFact is flowFact for a flow of entryTable.
func segmentFact(sw uint32, f heldFlow) entry {
	return entry{
		key:   slices.Concat(numberedKey(switchArea, sw, flowPart, entryTable), fourBytes(0), f.Entry.GetKey()),
		value: slices.Concat(numbers(uint64(len(f.Entry.GetValue()))), f.Entry.GetValue(), numbers(0x7f, uint64(f.date))),
	}
}
