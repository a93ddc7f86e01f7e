package merkle

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrInvalid is wrapped by every error about a proof, a piece or a request that
// is malformed or does not match its root.
var ErrInvalid = errors.New("invalid Merkle data")

func invalid(reason string) error { return fmt.Errorf("%w: %s", ErrInvalid, reason) }

// maxTreeBytes bounds a claimed size, so that sums of sizes cannot overflow.
const maxTreeBytes = 1 << 42

// reader takes apart bytes from outside. Its first error sticks, and reads
// return zero values from then on.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(reason string) {
	if r.err == nil {
		r.rest, r.err = nil, invalid(reason)
	}
}

// number reads a uvarint in its shortest form.
func (r *reader) number(limit int64) int64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > uint64(limit) || n > 1 && r.rest[n-1] == 0 {
		r.fail("a number is cut short or out of range")
		return 0
	}
	r.rest = r.rest[n:]
	return int64(v)
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail("it is cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// sized reads what appendSized wrote.
func (r *reader) sized(limit int64) []byte { return r.take(int(r.number(limit))) }

func appendSized(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// maxPage is the size of the largest entry.
const maxPage = 1 + binary.MaxVarintLen32 + MaxKey + MaxValue

func (r *reader) page() (p page, count int) {
	p = r.sized(maxPage)
	count, ok := p.check()
	if !ok {
		r.fail("a page is malformed")
	}
	return p, count
}

// summary reads what appendSummary wrote.
func (r *reader) summary() (hash Hash, size int64) {
	copy(hash[:], r.take(len(hash)))
	return hash, r.number(maxTreeBytes)
}

func appendSummary(dst []byte, n *node) []byte {
	return binary.AppendUvarint(append(dst, n.hash[:]...), uint64(n.size()))
}
