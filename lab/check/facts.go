package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The first byte of a key under the root, and the byte after a switch's number.
const (
	formatArea, planArea, controllerArea, convictionArea, switchArea = 0, 1, 2, 3, 0x80
	rollCallArea, absentArea, barrierArea                            = 4, 5, 8
	streamPart, portPart, flowPart                                   = 0, 0x80, 0xc0
)

// standing is what the log has said of a controller.
type standing struct{ incarnation, rejoins, convictions uint64 }

func numbers(list ...uint64) (b []byte) {
	for _, n := range list {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func text(s string) []byte { return append(numbers(uint64(len(s))), s...) }

func fourBytes(n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n) }

func numberedKey(area byte, n uint32, rest ...byte) []byte {
	return slices.Concat([]byte{area}, fourBytes(n), rest)
}

// commonEntries returns all that lies under the root before the switches' own entries, in format 1 and in no order.
func (m *model) commonEntries() []entry {
	entries := slices.Concat([]entry{{key: []byte{formatArea}, value: []byte{m.rules}}}, m.plan.entries(), m.plan.segments.entries(), m.convictions, m.roll.entries(), m.applicationEntries())
	for sw, time := range m.acknowledged {
		entries = append(entries, entry{key: numberedKey(barrierArea, sw), value: binary.BigEndian.AppendUint64(nil, uint64(time))})
	}
	for member, s := range m.standings {
		entries = append(entries, entry{key: numberedKey(controllerArea, member), value: numbers(s.incarnation, s.rejoins, s.convictions, 0)})
	}
	return entries
}

// switchEntries returns a switch's stream and flows, and the statements of these of its ports.
func (m *model) switchEntries(sw uint32, ports []port) []entry {
	flows := m.flowsOf(sw)
	entries := make([]entry, 0, len(flows)+len(ports)+1)
	if s, reported := m.streams[sw]; reported {
		var room int
		var scratch []byte
		for _, flow := range flows {
			fact := flowFact(sw, flow)
			entries, scratch = append(entries, fact), fact.appendTo(scratch[:0])
			room += len(scratch)
		}
		counts := numbers(s.boot, s.seq, uint64(s.generation), uint64(s.time), uint64(len(flows)), uint64(room))
		value := slices.Concat(counts, s.nonce, s.chain[:])
		var marks byte
		if m.plan.switches[sw].isContested() {
			marks++
		}
		if s.surveyed {
			marks += 2
		}
		if m.plan.switches[sw].hasInherited() {
			marks += 4
		}
		if s.padded {
			value = append(append(value, marks+8), numbers(s.lapsed)...)
			value = append(value, make([]byte, max(0, pageSize-room-len(value)))...)
		} else if marks > 0 {
			value = append(value, marks)
		}
		entries = append(entries, entry{key: numberedKey(switchArea, sw, streamPart), value: value})
	}
	for _, at := range ports {
		entries = append(entries, entry{key: append(numberedKey(switchArea, sw, portPart), at.name...), value: m.portValue(at, m.ports[at])})
	}
	return entries
}

func (m *model) portValue(at port, s statement) []byte {
	own := numbers(uint64(s.generation), s.boot, s.n, uint64(s.time))
	if s.up == nil {
		return slices.Concat(own, numbers(0), s.flapsValue())
	}
	far := 1 - slices.Index(s.up.ends[:], at)
	end, said := s.up.ends[far], s.up.counters[far]
	cost := uint64(m.costOf(s.up))
	if s.up.cost == 0 {
		cost += 1 << 32
	}
	return slices.Concat(own, numbers(cost, uint64(end.sw), uint64(said.generation), said.boot, said.n), text(end.name), s.flapsValue())
}

// flowFact returns the entry of a flow.
func flowFact(sw uint32, f heldFlow) (e entry) {
	if f.segment {
		return segmentFact(sw, f)
	}
	match := f.GetMatch()
	e.key = slices.Concat(numberedKey(switchArea, sw, flowPart, byte(f.GetTable())), fourBytes(f.GetPriority()), text(string(match.GetPrefix())))
	if match.GetLabel() != 0 || match.GetInPort()+match.GetOther() != "" {
		e.value = slices.Concat(numbers(match.Label), text(match.InPort), text(match.Other))
		sum := sha256.Sum256(e.value)
		e.key = append(e.key, sum[:]...)
	}
	e.value = binary.AppendUvarint(e.value, f.GetCookie())
	for _, action := range f.GetActions() {
		var b []byte
		switch a := action.Kind.(type) {
		case *pb.Action_Output:
			b = append(numbers(1), text(a.Output)...)
		case *pb.Action_PushLabel:
			b = numbers(2, a.PushLabel)
		case *pb.Action_PopLabel:
			b = numbers(3)
		case *pb.Action_SetLabel:
			b = numbers(4, a.SetLabel)
		case *pb.Action_GotoTable:
			b = numbers(5, uint64(a.GotoTable))
		case *pb.Action_Other:
			b = append(numbers(6), text(a.Other)...)
		}
		e.value = append(e.value, b...)
	}
	if f.date != 0 {
		e.value = append(e.value, numbers(0x7f, uint64(f.date))...)
	}
	return e
}

// convict keeps a proof against a member.
func (m *model) convict(member uint32, proof []byte) {
	s := m.standings[member]
	s.convictions++
	m.standings[member] = s
	key := numberedKey(convictionArea, member, fourBytes(uint32(s.convictions))...)
	m.convictions = append(m.convictions, entry{key: key, value: slices.Concat(numbers(uint64(m.time), 0), proof)})
}
