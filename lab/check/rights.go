package check

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const rightArea, rightRules = 0x18, 5

// right is the record of a service with a bandwidth, as spec/view.md gives it.
type right struct {
	first, rank, granted, admitted, moved, overbooks uint64
	path, former                                     string
}

// keepRight follows a change of a service. Either may be nil.
func (m *model) keepRight(was, is *pb.PlanService) {
	b := &m.book
	r, known := b.rights[was.GetId()]
	if assign(b, b.rights, was.GetId(), right{}, false); m.rules < rightRules || is.GetId() == 0 || is.Bandwidth == 0 {
		return
	}
	if r.first != uint64(is.From) {
		r.first, r.path, r.former, r.overbooks = uint64(is.From), "", "", 0
	}
	if !known {
		r.rank = m.rankOf(uint64(is.Id))
	}
	assign(b, b.rights, is.Id, r, true)
}

// inheritRight is for a service that its write had removed.
func (m *model) inheritRight(is *pb.PlanService, r right) {
	r.first = uint64(is.From)
	assign(&m.book, m.book.rights, is.Id, r, is.Bandwidth != 0)
}

// estate is a removed service, and its right.
type estate struct {
	right
	of *pb.PlanService
}

// rename gives a service that has been granted nothing the earliest right of those that were removed and had its traffic.
func (m *model) rename(is *pb.PlanService, removed map[string]estate) {
	own, known := m.book.rights[is.GetId()]
	var best *right
	for _, e := range removed {
		if e.of.From == is.GetFrom() && e.of.FromPort == is.GetFromPort() && e.of.FromVlan == is.GetFromVlan() && bytes.Equal(e.of.Prefix, is.GetPrefix()) && (best == nil || e.rank < best.rank) {
			best = &e.right
		}
	}
	if known && own.granted == 0 && best != nil {
		assign(&m.book, m.book.rights, is.Id, *best, true)
	}
}

func (m *model) rankOf(number uint64) uint64 {
	const run, size = 1 << 20, 64 << 20
	if number < run {
		return number
	}
	name := uint64(binary.BigEndian.Uint32(m.plan.facts.head.Cluster)) % (126 * run)
	rank := run + (number-run+126*run-name)%(126*run)
	for now := 63*run + m.book.passed + m.plan.roster.GetLastRecovery()*(size*618034/1000000); rank >= 63*run && rank+size <= now; {
		rank += size
	}
	return rank
}

// planned returns the operators' service with a name, or nil.
func (m *model) planned(name string) *pb.PlanService {
	record, has := m.plan.facts.records["s"+name]
	if !has {
		return nil
	}
	s := new(pb.PlanService)
	_ = s.UnmarshalVT(record) // The model encoded it.
	return s
}

// plannedRights is for before an edit, and what it returns for after it.
func (m *model) plannedRights(edits []*pb.PlanService) (follow func()) {
	before := map[string]*pb.PlanService{}
	for _, e := range edits {
		before[e.Name] = m.planned(e.Name)
	}
	return func() {
		removed := map[string]estate{}
		for name, was := range before {
			if r, has := m.book.rights[was.GetId()]; has && m.planned(name) == nil {
				removed[name] = estate{r, was}
			}
			m.keepRight(was, m.planned(name))
		}
		for name := range before {
			m.rename(m.planned(name), removed)
		}
		m.book.end(true)
	}
}

// beginRights is for the move to the rules that keep them.
func (m *model) beginRights() {
	for name := range m.plan.facts.services {
		m.keepRight(nil, m.planned(name))
	}
	for _, a := range m.plan.applications {
		for _, s := range a.services {
			m.keepRight(nil, s.PlanService)
		}
	}
	m.book.end(true)
	firsts := map[uint64]bool{}
	for _, r := range m.book.rights {
		firsts[r.first] = true
	}
	for sw := range firsts {
		flows := m.flowsOf(uint32(sw))
		for _, key := range slices.SortedFunc(maps.Keys(flows), func(a, b flowKey) int { return strings.Compare(a.rest, b.rest) }) {
			m.noteIngress(uint32(sw), flows[key].Flow, flows[key].date)
		}
	}
}

// ingressRule is what a right follows of one.
type ingressRule struct {
	number        uint32
	rate, refused uint64
	parked        bool
	path          string
}

// ingressOf reads an entry. It is not ok if that is no ingress rule. It looks for no fault but a short one, since no drill's switch reports any.
func ingressOf(key, value []byte) (r ingressRule, ok bool) {
	const ingressKind, nowhere = 5, lastAdjacency + 1
	const screens, filters, sends, delivers, polices, refuses = 1, 2, 4, 8, 16, 32
	if ok = len(key) > 0 && key[0] == ingressKind; !ok {
		return r, false
	}
	skip := func(size uint64) {
		ok = ok && size <= uint64(len(value))
		value = value[min(size, uint64(len(value))):]
	}
	// next returns the first of so many numbers.
	next := func(count int) (first uint64) {
		for i := range count {
			n, size := binary.Uvarint(value)
			if ok = ok && size > 0; ok && i == 0 {
				first = n
			}
			skip(uint64(max(size, 0)))
		}
		return first
	}
	parts := next(1)
	r.number = uint32(next(2))
	for _, inspects := range []uint64{screens, filters} {
		if parts&inspects != 0 {
			skip(17)
		}
	}
	if parts&polices != 0 {
		r.rate = next(1)
	}
	if parts&refuses != 0 {
		r.refused = next(3)
	}
	var hops, stops []byte
	if parts&sends != 0 {
		next(3)
		for count := next(1); count > 0 && ok; count-- {
			hops = binary.BigEndian.AppendUint16(hops, uint16(next(1)))
		}
		r.parked = len(hops) > 0 && binary.BigEndian.Uint16(hops) == nowhere
	}
	if parts&delivers != 0 {
		skip(next(1))
		next(1)
		skip(6)
		for ways := next(1); ways > 0 && ok; ways-- {
			next(3)
			next(int(min(next(1), uint64(len(value)))))
		}
	}
	skip(next(1))
	next(1)
	for count := next(1); count > 0 && ok; count-- {
		stops = append(stops, fourBytes(uint32(next(2)))...)
	}
	r.path = string(fourBytes(crc32.ChecksumIEEE(stops))) + string(hops)
	return r, ok
}

// noteIngress takes in a flow that a switch has set.
func (m *model) noteIngress(sw uint32, f *pb.Flow, time int64) {
	rule, ok := ingressOf(segmentOf(f, len(m.book.rights) > 0))
	r, known := m.book.rights[rule.number]
	switch was := r; {
	case !ok || !known || r.first != uint64(sw):
		return
	case rule.parked && rule.refused != 0:
		r = right{first: r.first, rank: r.rank}
	case !rule.parked && rule.rate != 0:
		if r.granted, r.path, r.overbooks = rule.rate, rule.path, 0; r.path != was.path {
			r.former = was.path
		}
		if 0 < rule.refused && rule.refused <= rule.rate {
			r.overbooks = 1
		}
		if r.granted > was.granted {
			r.admitted = uint64(time)
		}
		if r.overbooks > was.overbooks || r.overbooks == 0 && r.path != was.path {
			r.moved = uint64(time)
		}
	}
	m.book.rights[rule.number] = r
}
