package check

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/segment"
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
	if r.first = uint64(is.From); !known {
		r.rank = m.rankOf(uint64(is.Id))
	}
	assign(b, b.rights, is.Id, r, true)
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
		for name, was := range before {
			m.keepRight(was, m.planned(name))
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

// noteIngress takes in a flow that a switch has set.
func (m *model) noteIngress(sw uint32, f *pb.Flow, time int64) {
	key, value := segmentOf(f, len(m.book.rights) > 0)
	item, _ := segment.Entry{Key: string(key), Value: string(value)}.Item()
	rule, _ := item.(segment.Rule)
	r, known := m.book.rights[rule.Service]
	if !known || rule.Ingress == nil || r.first != uint64(sw) {
		return
	}
	var path []byte
	for _, stop := range rule.Chain.Stops {
		path = append(path, fourBytes(uint32(stop.Switch))...)
	}
	path = fourBytes(crc32.ChecksumIEEE(path))
	for i := 0; rule.Send != nil && i < len(rule.Send.Hops); i++ {
		path = binary.BigEndian.AppendUint16(path, uint16(rule.Send.Hops[i]))
	}
	switch parked := rule.Send != nil && rule.Send.Hops[0] == segment.Nowhere; {
	case parked && rule.Refused.Rate != 0:
		r = right{first: r.first, rank: r.rank}
	case !parked && rule.Rate != 0:
		was := r
		r.granted, r.path, r.overbooks = rule.Rate, string(path), 0
		if r.path != was.path {
			r.former = was.path
		}
		if 0 < rule.Refused.Rate && rule.Refused.Rate <= rule.Rate {
			r.overbooks = 1
		}
		if r.granted > was.granted {
			r.admitted = uint64(time)
		}
		if r.overbooks > was.overbooks || r.overbooks == 0 && r.path != was.path {
			r.moved = uint64(time)
		}
	}
	m.book.rights[rule.Service] = r
}
