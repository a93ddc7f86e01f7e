package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The first byte of the keys that applications' writes make, and the byte after an application's number.
const (
	applicationArea, serviceArea, claimArea, ringArea, numberArea, awaitedArea, circuitArea = 0x10, 0x11, 0x12, 0x13, 0x14, 0x15, 0x16
	writerPart, outcomePart, tallyPart, tombstonePart                                       = 0, 1, 2, 3
	spanArea, buriedAtPart, bandwidthPart                                                   = 0x17, 4, 6
)

// book keeps the numbers of applications' services, and how to take back the write in progress.
type book struct {
	// records holds the outcomes, and the times that tombstones await.
	records      map[string][]byte
	held         map[uint32]bool
	rights       map[uint32]right
	buried       map[uint64]buried
	passed, peak uint64
	undo         []func()
	// tables has the flows of the switches that a sweep has looked at, as of so many played reports.
	tables map[uint32]map[flowKey]heldFlow
	played map[uint32]int
}

// buried is a removed service, and the number that it had.
type buried struct {
	*service
	number uint32
}

func newBook() book {
	return book{records: map[string][]byte{}, held: map[uint32]bool{}, rights: map[uint32]right{}, buried: map[uint64]buried{}, tables: map[uint32]map[flowKey]heldFlow{}, played: map[uint32]int{}}
}

// assign sets or deletes a key, in a way that can be taken back.
func assign[K comparable, V any](b *book, in map[K]V, key K, value V, present bool) {
	set := func(value V, present bool) {
		if delete(in, key); present {
			in[key] = value
		}
	}
	was, had := in[key]
	b.undo = append(b.undo, func() { set(was, had) })
	set(value, present)
}

func (b *book) end(keep bool) {
	for _, undo := range slices.Backward(b.undo) {
		if !keep {
			undo()
		}
	}
	b.undo = nil
}

// takeNumber returns the ring's next free number.
func (m *model) takeNumber() (number uint32) {
	const run, size = 1 << 20, 64 << 20
	b, name := &m.book, uint64(binary.BigEndian.Uint32(m.plan.facts.head.Cluster))
	passed, peak := b.passed, b.peak
	b.undo = append(b.undo, func() { b.passed, b.peak = passed, peak })
	for ; number == 0 || b.held[number]; b.passed++ {
		number = uint32(run + (name+62*run+(b.passed+m.plan.roster.GetLastRecovery()*(size*618034/1000000))%size)%(126*run))
	}
	assign(b, b.held, number, true, true)
	b.peak = max(b.peak, uint64(len(b.held)))
	return number
}

// firstRule returns the match of a service's first rule.
func (s *service) firstRule() *pb.Flow {
	f := &pb.Flow{Priority: 60000 + uint32(s.prefix.Bits()), Match: &pb.Match{Prefix: s.Prefix, InPort: s.FromPort}}
	if s.FromPort != "" {
		f.Priority += 400
		f.Match.Other = fmt.Sprintf("vlan_vid=0x%x%03x", min(s.FromVlan, 1), s.FromVlan)
	}
	return f
}

func (m *model) bury(s *service) {
	b, a := &m.book, s.owner
	if m.rules >= segmentRules || m.streams[s.From].boot == 0 {
		assign(b, b.held, s.Id, false, false)
		return
	}
	due := uint64(m.time/1e6) + 1
	for (due+uint64(s.From))%32 != 0 {
		due++
	}
	place := due<<27 | uint64(s.Id)
	i, _ := slices.BinarySearch(a.tombstones, place)
	a.tombstones = slices.Insert(a.tombstones, i, place)
	b.undo = append(b.undo, func() { a.tombstones = slices.Delete(a.tombstones, i, i+1) })
	assign(b, b.buried, place, buried{s, s.Id}, true)
	key, awaited := string(numberedKey(awaitedArea, s.From)), binary.BigEndian.AppendUint64(nil, due)
	if bytes.Compare(awaited, b.records[key]) > 0 {
		assign(b, b.records, key, awaited, true)
	}
}

// sweep looks at so many tombstones in turn, and frees the number of each whose first switch is known to be rid of it.
func (m *model) sweep(a *application, count int) {
	for range count {
		i, _ := slices.BinarySearch(a.tombstones, a.swept)
		if a.swept = 0; i == len(a.tombstones) || int64(a.tombstones[i]>>27)*1e6 > m.time {
			return
		}
		a.swept = a.tombstones[i] + 1
		m.free(a, a.tombstones[i])
		m.book.end(true)
	}
}

func (m *model) free(a *application, place uint64) bool {
	b := &m.book
	if m.rules < segmentRules && !m.isRidOf(b.buried[place], int64(place>>27)*1e6) {
		return false
	}
	i, _ := slices.BinarySearch(a.tombstones, place)
	a.tombstones = slices.Delete(a.tombstones, i, i+1)
	b.undo = append(b.undo, func() { a.tombstones = slices.Insert(a.tombstones, i, place) })
	assign(b, b.held, uint32(place%(1<<27)), false, false)
	assign(b, b.buried, place, buried{}, false)
	return true
}

// roomAt reports whether a switch has few of an application's tombstones, or else frees the oldest if it can.
func (m *model) roomAt(a *application, sw uint32) bool {
	here := slices.DeleteFunc(slices.Clone(a.tombstones), func(place uint64) bool { return m.book.buried[place].From != sw })
	return len(here) < int(min(a.Services, a.ServicesPerSwitch)) || m.free(a, here[0])
}

func (m *model) isRidOf(s buried, due int64) bool {
	b, sw, stream := &m.book, s.From, m.streams[s.From]
	restored := m.plan.switches[sw].hasInherited() || stream.boot >= 1e9 && !stream.surveyed
	if at := m.acknowledged[sw]; m.plan.switches[sw].revoked || restored || at < due || at > m.time {
		return m.plan.switches[sw].revoked
	}
	if b.tables[sw] == nil {
		b.tables[sw] = map[flowKey]heldFlow{}
	}
	playFlows(b.tables[sw], m.aboutFlows[sw][b.played[sw]:])
	b.played[sw] = len(m.aboutFlows[sw])
	return b.tables[sw][keyOf(s.firstRule())].GetCookie() != serviceCookie<<32|uint64(s.number)
}

// applicationEntries returns all that lies under the root for applications' writes.
func (m *model) applicationEntries() (entries []entry) {
	add := func(key, value []byte) { entries = append(entries, entry{key: key, value: value}) }
	b := &m.book
	for key, value := range b.records {
		add([]byte(key), value)
	}
	for number := range b.held {
		add(numberedKey(numberArea, number), []byte{1})
	}
	for number, r := range b.rights {
		add(numberedKey(rightArea, number), slices.Concat(numbers(r.first, r.rank, r.granted, r.admitted, r.moved, r.overbooks), text(r.path), text(r.former)))
	}
	if b.passed > 0 {
		add([]byte{ringArea}, numbers(b.passed, b.peak))
	}
	for _, a := range m.plan.applications {
		if a.position > 0 {
			add(numberedKey(applicationArea, a.id, writerPart), numbers(a.position, a.operations, a.second, a.searched, a.swept))
		}
		if sum := a.bandwidth(); sum > 0 {
			add(numberedKey(applicationArea, a.id, bandwidthPart), binary.BigEndian.AppendUint64(nil, sum))
		}
		starts, circuits := map[uint32]uint64{}, map[circuit]uint64{}
		for name, s := range a.services {
			if add(numberedKey(serviceArea, a.id, []byte(name)...), encoded(s)); s.Id != 0 && !s.Line {
				add(append([]byte{claimArea}, s.claim()...), numberedKey(serviceArea, a.id, []byte(name)...))
				if starts[s.From]++; m.newRules() && s.FromPort != "" {
					add(append([]byte{spanArea}, s.spanKey()...), []byte{1})
				}
			}
			if m.holdsEnds(s) {
				for _, c := range s.circuits() {
					circuits[c]++
				}
			}
		}
		for c, ends := range circuits {
			guest := uint64(0)
			if a.guest[c] {
				guest = 1
			}
			if c.line {
				c.vlan += 1 << 15
			}
			add(slices.Concat(numberedKey(circuitArea, c.sw), text(c.port), fourBytes(c.vlan)[2:], fourBytes(a.id)), numbers(ends, guest))
		}
		for sw, ends := range a.ends {
			add(numberedKey(applicationArea, a.id, append([]byte{tallyPart}, fourBytes(sw)...)...), numbers(uint64(ends), starts[sw]))
		}
		for _, place := range a.tombstones {
			s := b.buried[place]
			if m.newRules() {
				add(binary.BigEndian.AppendUint64(append(numberedKey(applicationArea, a.id, buriedAtPart), fourBytes(s.From)...), place), []byte{1})
			}
			add(binary.BigEndian.AppendUint64(numberedKey(applicationArea, a.id, tombstonePart), place), flowFact(s.From, heldFlow{Flow: s.firstRule()}).key)
		}
	}
	return entries
}
