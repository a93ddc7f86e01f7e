package catchup

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// MaxStretch bounds the memory that one peer's unproven blocks take. The blocks that one certificate makes
	// final were all in a controller's tree at once, which holds 64 MiB.
	MaxStretch = 80 << 20
	// entryOverhead is the memory that a decoded entry takes besides its bytes.
	entryOverhead = 48
)

// stretch is blocks that a peer has sent without a certificate, as the next one did not fit the reply.
// Nothing is known of them until that comes, so they are never joined to another peer's.
type stretch struct {
	after  uint64 // the height that they follow
	blocks []*pb.Block
	size   int
}

// Weight returns about how much memory decoded blocks take.
func Weight(blocks []*pb.Block) (weight int) {
	for _, b := range blocks {
		weight += b.SizeVT() + entryOverhead*len(b.GetEntries())
	}
	return weight
}

// extend adds the answer to a request to the peer's stretch.
func (p *peer) extend(now time.Time, r *request, blocks []*pb.Block) {
	s, added := r.earlier, Weight(blocks)
	if s.size += added; s.size > r.room {
		p.lacks(now, r, gone)
		return
	}
	s.blocks = slices.Concat(s.blocks, blocks)
	p.close(r)
	p.stretch, p.delay = s, p.delay+hedgeAfter
	p.restUntil(now.Add(time.Duration(added/requestBytes) * time.Second / askedRate))
}
