package check

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	adjacencyArea, seedArea     = 0x20, 0x40
	laterSeedArea               = 0x41
	segmentRules, renewingRules = 4, 5
	entryTable                  = 255
	lastAdjacency               = 4153
)

// segmentFacts is what the root covers for source routing: the seed, and the numbers of the switches that have been rewired since.
type segmentFacts struct {
	seed []byte
	// later has the seeds after the first. The newest seed was made when so many keys had ended.
	later    [][]byte
	ended    uint64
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
	// recovery is the last before its newest number.
	recovery uint64
}

// editSegments is edit, for a founding plan or a change with those bytes. A switch has moved if it may have had numbers that a recovery lost.
func (p *plan) editSegments(e *pb.PlanEdit, signed []byte, moved func(sw uint32) bool) error {
	s := &p.segments
	var before map[uint32]map[cable]uint32
	if s.seed != nil && len(e.Wire)+len(e.Unwire) > 0 {
		before = p.cables()
	}
	if err := p.edit(e); err != nil {
		return err
	}
	switch ended := p.keysEnded(); {
	case s.seed == nil && e.Rules >= segmentRules:
		s.seed, s.ended, s.numbered = seedRecord(signed, ended), ended, map[uint32]numbering{}
		if e.Rules >= renewingRules && p.roster.GetLastRecovery() > 0 {
			p.renumber(moved)
		}
	case s.seed != nil && ended != s.ended:
		newest := slices.Concat([][]byte{s.seed}, s.later)[len(s.later)]
		s.later, s.ended = append(s.later, seedRecord(slices.Concat(newest[:sha256.Size], signed), ended)), ended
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
		if recovery := p.roster.GetLastRecovery(); is.last != was.last && recovery != was.recovery {
			is = was.leaping(recovery).after(after[sw])
		}
		if slices.Equal(is.record, numbering{}.after(after[sw]).record) {
			delete(s.numbered, sw)
		} else {
			s.numbered[sw] = is
		}
	}
	return nil
}

func seedRecord(secret []byte, ended uint64) []byte {
	sum := sha256.Sum256(append([]byte("cairn tag seed\x00"), secret...))
	record := binary.BigEndian.AppendUint64(sum[:], ended)
	return append(record, make([]byte, pageSize-len(record))...)
}

// keysEnded is 0 under the rules that renew no seed.
func (p *plan) keysEnded() (n uint64) {
	if p.facts.head.Rules < renewingRules {
		return 0
	}
	works := func(revoked bool) {
		if !revoked {
			n--
		}
	}
	for _, s := range p.switches {
		n += uint64(len(s.keys))
		works(s.revoked)
	}
	for _, a := range p.applications {
		n += uint64(len(a.Key) / ed25519.PublicKeySize)
		works(a.Revoked)
	}
	for key := range p.facts.records {
		if key[0] == 'c' {
			n++
		}
	}
	return n - uint64(len(p.roster.Members))
}

func (p *plan) renumber(moved func(sw uint32) bool) {
	for sw, floors := range p.cables() {
		if moved(sw) {
			p.segments.numbered[sw] = numbering{last: numbering{}.after(floors).last}.leaping(p.roster.GetLastRecovery()).after(floors)
		}
	}
}

func (n numbering) leaping(recovery uint64) numbering {
	if n.last > 0 {
		n.last += uint16(min(16*(recovery-n.recovery), uint64(lastAdjacency+1-n.last)/2))
	}
	n.recovery = recovery
	return n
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
	next := numbering{last: n.last, recovery: n.recovery, own: map[cable]uint16{}, bundle: map[cable]uint16{}}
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
	if next.recovery != 0 {
		next.record = binary.BigEndian.AppendUint64(next.record, next.recovery)
	}
	return next
}

func (s *segmentFacts) entries() (entries []entry) {
	if s.seed != nil {
		entries = append(entries, entry{key: []byte{seedArea}, value: s.seed})
	}
	for i, seed := range s.later {
		entries = append(entries, entry{key: numberedKey(laterSeedArea, uint32(i+1)), value: seed})
	}
	for sw, n := range s.numbered {
		entries = append(entries, entry{key: numberedKey(adjacencyArea, sw), value: n.record})
	}
	return entries
}

// segmentOf returns the key and value that a flow holds in its sixth field, if the rules know of such.
func segmentOf(f *pb.Flow, known bool) (key, value []byte) {
	if !known || f.GetTable() != entryTable-1 || f.Priority != 0 || f.Cookie != 0 || len(f.Actions)+f.Match.SizeVT() > 0 {
		return nil, nil
	}
	raw, tagged := bytes.CutPrefix(f.ProtoReflect().GetUnknown(), []byte{6<<3 | 2})
	size, n := binary.Uvarint(raw)
	if !tagged || n <= 0 || size < 2 || size != uint64(len(raw)-n) {
		return nil, nil
	}
	if length, rest := int(raw[n]), raw[n+1:]; length > 0 && length <= min(128, len(rest)) && len(rest)-length <= 2048 {
		return rest[:length], rest[length:]
	}
	return nil, nil
}

// segmentFact is flowFact for such a flow.
func segmentFact(sw uint32, f heldFlow) entry {
	key, value := segmentOf(f.Flow, true)
	return entry{
		key:   slices.Concat(numberedKey(switchArea, sw, flowPart, entryTable), fourBytes(0), key),
		value: slices.Concat(numbers(uint64(len(value))), value, numbers(0x7f, uint64(f.date))),
	}
}

// mayHaveMoved reports whether a switch is not back from a recovery, or has the empty flow that stands for entries before rules 4.
func (m *model) mayHaveMoved(sw uint32) bool {
	s := m.streams[sw]
	return m.plan.switches[sw].hasInherited() || s.boot >= 1e9 && !s.surveyed || slices.ContainsFunc(slices.Collect(maps.Values(m.flowsOf(sw))), func(f heldFlow) bool {
		return f.Table == entryTable-1 && f.Priority == 0 && f.Match.SizeVT() == 0
	})
}
