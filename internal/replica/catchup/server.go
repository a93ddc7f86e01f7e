package catchup

import (
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxReply bounds the encoded size of a reply.
const MaxReply = 4 << 20

// MaxRunBlocks bounds the blocks in a run, so that its certificate can prove each of them final.
const MaxRunBlocks = cert.MaxAncestors

const (
	keptBytes = 64 << 20
	// A run stops at the first certificate past fullRun bytes.
	fullRun = 2 << 20
	maxRun  = MaxReply - 64<<10
	// blockOverhead covers a block's framing in a run.
	blockOverhead = 8

	// A view stays long enough for its certificate to reach a follower, and the request to come back.
	// It holds on to all that later blocks replace, which is over ten times their size. So it goes sooner
	// once busyBytes have followed it, or a high rate would leave the heap no room between collections.
	viewLife, busyViewLife = 2 * time.Second, time.Second
	busyBytes              = 4 << 20
	// A pin ends after pinIdle without a request, and at the latest after pinLife
	// plus a second for each pinRate bytes of the view.
	pinIdle = 5 * time.Second
	pinLife = 30 * time.Second
	pinRate = 1 << 20

	// A peer's allowance is counted in requests. A run counts as one more for
	// each requestBytes in it, which is about the size of a piece.
	allowedRate  = 320
	allowedBurst = 64
	requestBytes = 256 << 10
)

const (
	notYet = pb.CatchupLack_CATCHUP_LACK_NOT_YET
	gone   = pb.CatchupLack_CATCHUP_LACK_GONE
)

// Server answers peers that are catching up.
type Server struct {
	head    cert.Header
	blocks  []keptBlock // in order, perhaps with gaps
	total   int64       // bytes of all blocks ever added
	views   []keptView  // oldest first; the last is the head's
	pins    map[ident.Member]pin
	allowed map[ident.Member]*rate.Limiter
}

type keptBlock struct {
	Kept
	offset int64 // Server.total before it
}

type keptView struct {
	tree  merkle.Tree
	seen  time.Time
	total int64 // Server.total when it was added
}

func (v *keptView) expired(now time.Time, total int64) bool {
	age := now.Sub(v.seen)
	return age > viewLife || age > busyViewLife && total-v.total > busyBytes
}

type pin struct {
	tree      merkle.Tree
	idle, end time.Time
}

// NewServer returns a server that holds nothing yet.
func NewServer() *Server {
	return &Server{pins: map[ident.Member]pin{}, allowed: map[ident.Member]*rate.Limiter{}}
}

// Add records a new head, and the blocks that end in it, if they are at hand.
func (s *Server) Add(now time.Time, blocks []Kept, head durable.Head) {
	for _, k := range blocks {
		if k.Compare(s.Head()) > 0 {
			b := keptBlock{k, s.total}
			s.blocks, s.total = append(s.blocks, b), s.total+b.size()
		}
	}
	s.head = head.Header
	tree := head.View.Tree()
	if n := len(s.views); n > 0 {
		if s.views[n-1].seen = now; s.views[n-1].tree.Root() == tree.Root() {
			s.views = s.views[:n-1]
		}
	}
	s.views = append(s.views, keptView{tree, now, s.total})
	s.expire(now)
}

// Head returns the place of the newest head that was added.
func (s *Server) Head() durable.Place {
	return durable.Place{Epoch: s.head.Epoch, Height: s.head.Height}
}

func (s *Server) expire(now time.Time) {
	// Certificates stay with their blocks, and can outweigh them.
	const keptBlocks = 32 << 10
	limit := int64(keptBytes)
	if n := len(s.views); n > 0 { // No more would be taken in place of pieces.
		limit = min(limit, backlogLimit(s.views[n-1].tree))
	}
	for len(s.blocks) > keptBlocks || len(s.blocks) > 0 && s.total-s.blocks[0].offset > limit {
		s.blocks[0], s.blocks = keptBlock{}, s.blocks[1:]
	}
	for len(s.views) > 1 && s.views[0].expired(now, s.total) {
		s.views[0], s.views = keptView{}, s.views[1:]
	}
	for member, p := range s.pins {
		if now.After(p.idle) || now.After(p.end) {
			delete(s.pins, member)
		}
	}
}

// Serve returns a function that makes the reply to a request, and may run on any
// goroutine. It returns nil if the peer is over its allowance. The caller bounds
// how many different peers there are.
func (s *Server) Serve(now time.Time, from ident.Member, r *pb.CatchupRequest) func() *pb.CatchupReply {
	allowed := s.allowed[from]
	if allowed == nil {
		allowed = rate.NewLimiter(allowedRate, allowedBurst)
		s.allowed[from] = allowed
	}
	if !allowed.AllowN(now, 1) {
		return nil
	}
	s.expire(now)
	reply := &pb.CatchupReply{Id: r.GetId(), Kind: &pb.CatchupReply_Lack{Lack: gone}}
	if durable.Compare(&cert.Header{Epoch: r.GetEpoch(), Height: r.GetHeight()}, &s.head) >= 0 {
		reply.Kind = &pb.CatchupReply_Lack{Lack: notYet}
	}
	switch k := r.GetKind().(type) {
	case *pb.CatchupRequest_Run:
		if run := s.run(durable.Place{Epoch: r.Epoch, Height: r.Height}, k.Run.GetLimit()).UpTo(k.Run.GetSize()); run.Answers(k.Run) {
			allowed.ReserveN(now, int(run.size()/requestBytes))
			return func() *pb.CatchupReply { return run.Reply(reply.Id) }
		}
	case *pb.CatchupRequest_Piece:
		if tree, ok := s.pin(now, from, k.Piece.GetRoot()); ok {
			return func() *pb.CatchupReply {
				if piece, err := tree.Piece(k.Piece.Part); err == nil {
					return &pb.CatchupReply{Id: reply.Id, Kind: &pb.CatchupReply_Piece{Piece: piece}}
				}
				return reply
			}
		}
	}
	return func() *pb.CatchupReply { return reply }
}

// run returns the run after a place, or nil.
func (s *Server) run(at durable.Place, limit uint64) Run {
	kept := s.blocks[sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].Compare(at) > 0 }):]
	if len(kept) == 0 || limit > 0 && uint64(s.total-kept[0].offset) > limit {
		return nil
	}
	return RunAfter(at, func(yield func(Kept) bool) {
		for _, b := range kept {
			if !yield(b.Kept) {
				return
			}
		}
	})
}

// pin finds the view with a root, and keeps it for that peer, in place of any other.
func (s *Server) pin(now time.Time, peer ident.Member, rootBytes []byte) (merkle.Tree, bool) {
	root, err := ident.HashOf(rootBytes)
	if err != nil {
		return merkle.Tree{}, false
	}
	p, pinned := s.pins[peer]
	if !pinned || p.tree.Root() != root {
		i := slices.IndexFunc(s.views, func(v keptView) bool { return v.tree.Root() == root })
		if i < 0 {
			return merkle.Tree{}, false
		}
		tree := s.views[i].tree
		p = pin{tree: tree, end: now.Add(pinLife + time.Duration(tree.Size()/pinRate)*time.Second)}
	}
	p.idle = now.Add(pinIdle)
	s.pins[peer] = p
	return p.tree, true
}
