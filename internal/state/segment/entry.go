package segment

import (
	"errors"
	"hash/crc32"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Entry is an [Item] as it travels in decisions and reports, and lies in the view. One replaces the other with its Key.
// Each item has one encoding, so equal items have equal entries.
type Entry struct{ Key, Value string }

// Item is a [Rule], a [Backup], [Members], a nested [Claim] or a [Condition].
type Item interface {
	// Entry encodes an item that passes Check.
	Entry() Entry
	// Check says what is wrong with the item's form.
	Check() error
}

// Kind is the first byte of a key.
type Kind byte

// The kinds. Conditions come first, and rules last.
const (
	KindCondition Kind = 1 + iota
	KindNested
	KindMembers
	KindBackup
	KindIngress
	KindArrival
)

// KindOf returns that of a key, which is not empty.
func KindOf(key string) Kind { return Kind(key[0]) }

// Flow returns the entry's form in a decision or a report. For a removal, leave out the Value.
func (e Entry) Flow() *pb.Flow { return evidence.EntryFlow(e.Key, e.Value) }

// EntryOf returns the entry that a flow holds, if it holds one.
func EntryOf(f *pb.Flow) (Entry, bool) {
	key, value, ok := evidence.EntryOf(f)
	return Entry{string(key), string(value)}, ok
}

// Fingerprint is what a decision expects of the entry that a step replaces. It is never 0, which stands for none.
func (e Entry) Fingerprint() uint32 { return max(crc32.ChecksumIEEE([]byte(e.Value)), 1) }

// ErrMalformed reports an entry that is no item's.
var ErrMalformed = errors.New("malformed table entry")

// Item decodes and checks the entry.
func (e Entry) Item() (Item, error) {
	if e.Key == "" {
		return nil, ErrMalformed
	}
	var item Item
	k, v := &reader{rest: e.Key[1:]}, &reader{rest: e.Value}
	switch KindOf(e.Key) {
	case KindCondition:
		item = Condition{ConditionKind(k.number(8)), k.text()}
	case KindNested:
		item = k.claim()
	case KindMembers:
		item = Members{k.adjacency(), list(v, v.text)}
	case KindBackup:
		item = Backup{k.adjacency(), k.adjacency(), Class(k.number(32)), v.hops()}
	case KindIngress, KindArrival:
		item = readRule(KindOf(e.Key), k, v)
	default:
		return nil, ErrMalformed
	}
	if k.bad || v.bad || k.rest != "" || v.rest != "" {
		return nil, ErrMalformed
	}
	if err := item.Check(); err != nil {
		return nil, err
	}
	return item, nil
}

// Entry implements Item.
func (c Condition) Entry() Entry {
	return Entry{Key: string(key(KindCondition).number(uint64(c.Kind)).text(c.Port))}
}

// Entry implements Item. It is that of a nested claim.
func (c Claim) Entry() Entry { return Entry{Key: string(key(KindNested).claim(c))} }

// Entry implements Item.
func (m Members) Entry() Entry {
	v := writer(nil).number(uint64(len(m.Ports)))
	for _, port := range m.Ports {
		v = v.text(port)
	}
	return Entry{string(key(KindMembers).number(uint64(m.Adjacency))), string(v)}
}

// Entry implements Item.
func (b Backup) Entry() Entry {
	k := key(KindBackup).number(uint64(b.Failed)).number(uint64(b.Next)).number(uint64(b.Class))
	return Entry{string(k), string(make(writer, 0, 64).hops(b.Hops))}
}

// IngressKey returns the key of the rule that takes a claim.
func IngressKey(c Claim) string { return string(key(KindIngress).claim(c)) }

// ArrivalKey returns the key of the rule that ends a leg.
func ArrivalKey(l Leg) string {
	return string(key(KindArrival).number(uint64(l.Service)).leg(l))
}

// The bits of the first number of a rule's value say which parts it has.
const (
	hasScreen = 1 << iota
	hasFilter
	hasSend
	hasDeliver
	hasRate
	hasRefusal
	partBits = iota
)

func bit(is bool, value uint64) uint64 {
	if is {
		return value
	}
	return 0
}

// Entry implements Item.
func (r Rule) Entry() (e Entry) {
	v := make(writer, 0, 256).number(bit(r.Screen != nil, hasScreen) | bit(r.Filter != nil, hasFilter) | bit(r.Send != nil, hasSend) | bit(r.Deliver != nil, hasDeliver) |
		bit(r.Rate != 0, hasRate) | bit(r.Refused.Rate != 0, hasRefusal))
	if r.Ingress != nil {
		e.Key, v = IngressKey(Claim{*r.Ingress, r.Payload}), v.number(uint64(r.Service)).number(r.Retired)
	} else {
		e.Key, v = ArrivalKey(*r.Arrival), v.payload(r.Payload)
	}
	for _, in := range [...]*Inspection{r.Screen, r.Filter} {
		if in != nil {
			v = append(v, in.Tenant[:]...).number(bit(in.Translated, 1))
		}
	}
	if r.Rate != 0 {
		v = v.number(r.Rate)
	}
	if r.Refused.Rate != 0 {
		v = v.number(r.Refused.Rate).number(uint64(r.Refused.Switch)).number(uint64(r.Refused.Hop))
	}
	if s := r.Send; s != nil {
		v = v.leg(s.Leg).number(uint64(s.Class)).hops(s.Hops)
	}
	if d := r.Deliver; d != nil {
		v = append(v.circuit(d.Circuit), d.MAC[:]...).number(uint64(len(r.Reserved)))
		for _, w := range r.Reserved {
			v = v.number(uint64(w.From)).number(uint64(w.Protects.Hop)).number(uint64(w.Protects.Next)).hops(w.Hops)
		}
	}
	e.Value = string(r.Chain.Append(v))
	return e
}

func readRule(kind Kind, k, v *reader) (r Rule) {
	parts := v.number(partBits)
	if kind == KindIngress {
		claim := k.claim()
		r.Ingress, r.Payload, r.Service, r.Retired = &claim.Circuit, claim.Payload, uint32(v.number(ServiceBits)), v.number(64)
	} else {
		r.Service = uint32(k.number(ServiceBits))
		r.Arrival, r.Payload = new(k.leg(r.Service)), v.payload()
	}
	if parts&hasScreen != 0 {
		r.Screen = v.inspection()
	}
	if parts&hasFilter != 0 {
		r.Filter = v.inspection()
	}
	if parts&hasRate != 0 {
		r.Rate = v.rate()
	}
	if parts&hasRefusal != 0 {
		r.Refused = Refusal{v.rate(), v.sw(), v.adjacency()}
	}
	if parts&hasSend != 0 {
		r.Send = &Send{v.leg(r.Service), Class(v.number(32)), v.hops()}
	}
	if parts&hasDeliver != 0 {
		r.Deliver = &Delivery{Circuit: v.circuit()}
		copy(r.Deliver.MAC[:], v.take(len(r.Deliver.MAC)))
		r.Reserved = list(v, func() Way { return Way{v.sw(), Turn{v.adjacency(), v.adjacency()}, v.hops()} })
	}
	r.Chain = Chain{v.circuit(), list(v, func() Stop { return Stop{v.sw(), v.number(1) == 1} }), v.number(64), v.number(64), v.number(64)}
	return r
}

// Append appends the chain's encoding.
func (c *Chain) Append(dst []byte) []byte {
	w := writer(dst).circuit(c.From).number(uint64(len(c.Stops)))
	for _, s := range c.Stops {
		w = w.number(uint64(s.Switch)).number(bit(s.Filter, 1))
	}
	return w.number(c.Serial).number(c.Terms).number(c.Shape)
}
