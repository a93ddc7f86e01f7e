package check

import (
	"bytes"
	"cmp"
	"math"
	"net/netip"
	"slices"
)

// A put's search for conflicts has freeSeeks, and an application's longer ones share seeksPerSecond.
const freeSeeks, seeksPerSecond = 32, 1 << 15

// meter counts the seeks that the view makes in its ordered claims for one put. Their number is under the root.
type meter struct {
	put   *service
	seeks int
	// reached has the services that a seek came to before the ration ran out, and spent says that it did.
	reached map[*service]bool
	spent   bool
	// bySpans says that the put has no port, and that the view orders claims without theirs too.
	bySpans bool
}

func (m *meter) pay() bool {
	if m.seeks++; m.seeks > freeSeeks {
		m.put.owner.searched++
		m.spent = m.put.owner.searched > seeksPerSecond
	}
	return !m.spent
}

// search goes through the services of the put's first switch: the operators', and then all applications' if another has any.
func (m *meter) search(all map[string]*service) {
	var operators, written []*service
	same, mixed := false, false
	for _, o := range all {
		if o.owner == nil {
			operators = append(operators, o)
			continue
		}
		if o.prefix == m.put.prefix && bytes.Equal(o.claim(), m.put.claim()) {
			m.reached[o], same = true, true
		}
		written, mixed = append(written, o), mixed || o.owner != m.put.owner
	}
	if !m.meets(operators) && !same && (!mixed || !m.meetsWritten(written)) {
		m.pay()
	}
}

// meetsWritten is meets for the applications' services. By spans, those with no port come first, and then the others.
func (m *meter) meetsWritten(services []*service) bool {
	if !m.bySpans {
		return m.meets(services)
	}
	return slices.ContainsFunc([]bool{false, true}, func(ported bool) bool {
		some := slices.DeleteFunc(slices.Clone(services), func(o *service) bool { return (o.FromPort != "") != ported })
		return m.meetsAt(m.ordered(some), inlet(m.put.From, "", 0))
	})
}

// ordered sorts services by claim or span. Within a span, the put's owner's come last.
func (m *meter) ordered(services []*service) (list []claimed) {
	for _, o := range services {
		if list = append(list, claimed{o, o.claim()}); m.bySpans {
			list[len(list)-1].key = o.span()
		}
	}
	rank := func(c claimed) uint32 {
		if c.owner == m.put.owner {
			return math.MaxUint32
		}
		return c.Owner
	}
	slices.SortFunc(list, func(a, b claimed) int {
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Name, b.Name))
	})
	return list
}

// claimed is a service with its claim worked out.
type claimed struct {
	*service
	key []byte
}

// meets reports whether the search of some services ends at another owner's that overlaps the put.
func (m *meter) meets(services []*service) bool {
	list := m.ordered(services)
	if s := m.put; s.FromPort != "" {
		return m.meetsAt(list, inlet(s.From, "", 0)) || m.meetsAt(list, inlet(s.From, s.FromPort, s.FromVlan))
	}
	for o := m.seek(list, nil); o != nil; {
		in := slices.Clone(o.key[:len(o.key)-18])
		if m.meetsAt(list, in) {
			return true
		}
		o = m.seek(list, append(in, 0xff))
	}
	return false
}

// meetsAt does so for one port and VLAN. From a claim before the put's that does not cover it, the next seek is for the shortest that could.
func (m *meter) meetsAt(list []claimed, in []byte) bool {
	prefix, bits := m.put.prefix, 0
	covering := func() netip.Prefix { return netip.PrefixFrom(prefix.Addr(), bits).Masked() }
	for from := claimOf(in, covering()); ; {
		switch o := m.seek(list, from); {
		case o == nil || !bytes.HasPrefix(o.key, in):
			return false
		case o.prefix.Overlaps(prefix) && o.owner != m.put.owner:
			return true
		case o.prefix.Overlaps(prefix):
			from = append(slices.Clone(o.key), 0)
		case prefix.Addr().Less(o.prefix.Addr()):
			return false
		default:
			for covering().Addr().Compare(o.prefix.Addr()) <= 0 {
				bits++
			}
			from = claimOf(in, covering())
		}
	}
}

func (m *meter) seek(list []claimed, from []byte) *claimed {
	i := slices.IndexFunc(list, func(c claimed) bool { return bytes.Compare(c.key, from) >= 0 })
	if !m.pay() || i < 0 {
		return nil
	}
	m.reached[list[i].service] = true
	return &list[i]
}

func inlet(sw uint32, port string, vlan uint32) []byte {
	return slices.Concat(fourBytes(sw), text(port), fourBytes(vlan)[2:])
}

func claimOf(inlet []byte, prefix netip.Prefix) []byte {
	address := prefix.Addr().As16()
	return slices.Concat(inlet, []byte{byte(prefix.Addr().BitLen())}, address[:], []byte{byte(prefix.Bits())})
}
