package pipeline

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// span is all the strings of bits that start in one way. A set that no mask can say, such as all but some, is said by several.
type span struct {
	start  [16]byte
	length int
}

// spanOf returns the span that holds just one number of that width.
func spanOf(value uint64, width int) (s span) {
	binary.BigEndian.PutUint64(s.start[:], value<<(64-width))
	s.length = width
	return s
}

func spanOfPrefix(p netip.Prefix) (s span) {
	copy(s.start[:], p.Masked().Addr().AsSlice())
	s.length = p.Bits()
	return s
}

func (s span) value(width int) uint64 { return binary.BigEndian.Uint64(s.start[:]) >> (64 - width) }

// prefix returns the span as a prefix of the same IP version as another.
func (s span) prefix(like netip.Prefix) netip.Prefix {
	a, _ := netip.AddrFromSlice(s.start[:like.Addr().BitLen()/8])
	return netip.PrefixFrom(a, s.length)
}

func (s span) bit(n int) bool { return s.start[n/8]&(0x80>>(n%8)) != 0 }

// less yields the fewest disjoint spans that cover this one but for the holes, which lie within it and are in order.
func (s span) less(holes []span) iter.Seq[span] {
	return func(yield func(span) bool) { s.split(holes, yield) }
}

func (s span) split(holes []span, yield func(span) bool) bool {
	if len(holes) == 0 {
		return yield(s)
	}
	if holes[0].length == s.length {
		return true
	}
	inLow := 0
	for inLow < len(holes) && !holes[inLow].bit(s.length) {
		inLow++
	}
	low := span{s.start, s.length + 1}
	high := low
	high.start[s.length/8] |= 0x80 >> (s.length % 8)
	return low.split(holes[:inLow], yield) && high.split(holes[inLow:], yield)
}

// allBut returns disjoint conditions, one of which a run of bits meets unless it has one of some values, which are in order.
func allBut(b openflow.Bits, values ...uint64) (conditions []openflow.Field) {
	width := int(b.Len())
	holes := make([]span, len(values))
	for i, v := range values {
		holes[i] = spanOf(v, width)
	}
	for s := range (span{}).less(holes) {
		conditions = append(conditions, b.StartsWith(s.value(width), s.length))
	}
	return conditions
}

// between returns the same for the values from first to last.
func between(b openflow.Bits, first, last uint64) (conditions []openflow.Field) {
	for first <= last {
		free := min(bits.TrailingZeros64(first), bits.Len64(last-first+1)-1)
		conditions = append(conditions, b.StartsWith(first, int(b.Len())-free))
		first += 1 << free
	}
	return conditions
}
