package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits on blocks. The host bounds the work of their entries.
const (
	maxEntries   = 4096
	maxBlockSize = 3 << 20
	// The tree is full at this many blocks or bytes.
	maxNodes    = 2 * horizon
	maxTreeSize = 64 << 20
	// recentFinal is how many final blocks are kept for peers that are a little behind.
	recentFinal = 2 * Reach
)

// Node is a block in the tree.
type Node[S State] struct {
	Block  *pb.Block
	Header cert.Header
	Hash   ident.Hash
	// State is the host's state after the block, once it is checked.
	State S
	// Certificate is set if the block became final through a certificate of its own.
	Certificate *pb.Certificate

	// judge names the incarnations that may vote for the block's children. It is State, unless the epoch
	// has ended: then it is the state before the end, as the members that leave must still help to close it.
	judge  S
	parent *Node[S] // It is set when the parent is checked.
	from   ident.Member
	size   int
	// needed, locked and certified say what the block or a descendant is; trace derives them.
	needed, locked, certified bool
	checked, invalid, stored  bool
	// hasLock is set once a lock for this very block has been seen.
	hasLock, justified, unjustified, commitVoted bool
}

// Parent returns the block's parent if that has been checked, or else nil.
func (n *Node[S]) Parent() *Node[S] { return n.parent }

// ends reports whether the block, or one before it, has ended the epoch. Its children then take no entries.
func (n *Node[S]) ends() bool { return !n.Header.NextRoster.IsZero() }

// Checked reports whether State is set.
func (n *Node[S]) Checked() bool { return n.checked }

// Certified reports whether the block is known to be final.
func (n *Node[S]) Certified() bool { return n.certified }

// Locked reports whether a quorum is known to have prepared the block.
func (n *Node[S]) Locked() bool { return n.locked }

// Vetted reports whether an honest controller has checked the block before, perhaps as an earlier release.
func (n *Node[S]) Vetted() bool { return n.locked || n.stored }

// newNode reads a block's header only.
func newNode[S State](b *pb.Block) (*Node[S], error) {
	h, err := cert.ParseHeader(b.GetHeader())
	if err != nil {
		return nil, err
	}
	return &Node[S]{Block: b, Header: h, Hash: ident.Sum(b.Header)}, nil
}

// matchBody checks that the rest of the block is what its header names.
func (n *Node[S]) matchBody() error {
	b := n.Block
	if len(b.Entries) > maxEntries || b.SizeVT() > maxBlockSize {
		return fmt.Errorf("block %d is over the size limits", n.Header.Height)
	}
	if cert.ListHash(cert.EntryIDs(b.Entries)) != n.Header.Entries || openingHash(b.Opening) != n.Header.Opening {
		return fmt.Errorf("block %d does not match its header", n.Header.Height)
	}
	return nil
}

func openingHash(opening []byte) ident.Hash {
	if len(opening) == 0 {
		return ident.Hash{}
	}
	return ident.Sum(opening)
}

// descends reports whether a checked block is, or descends from, the one above the base with that hash.
func (n *Node[S]) descends(hash ident.Hash) bool {
	for ; n != nil; n = n.parent {
		if n.Hash == hash {
			return true
		}
	}
	return false
}

// tree holds the base and the blocks above it, whether or not they connect to it yet.
type tree[S State] struct {
	base  *Node[S]
	nodes map[ident.Hash]*Node[S]
	// order holds the same nodes by height, and then by arrival.
	order []*Node[S]
	size  int
	// recent holds the newest final blocks, oldest first.
	recent []keptBlock
	// stranded holds the stored blocks of earlier epochs until the base is checked. They may be the only way to it.
	stranded []keptBlock
	// changed is set when something may follow from the tree that has not been worked out.
	changed bool
}

type keptBlock struct {
	hash, parent ident.Hash
	height       uint64
	block        *pb.Block
}

func newTree[S State](base cert.Header, c *pb.Certificate) tree[S] {
	return tree[S]{base: newBase[S](base, c), nodes: map[ident.Hash]*Node[S]{}, changed: true}
}

func newBase[S State](h cert.Header, c *pb.Certificate) *Node[S] {
	return &Node[S]{Header: h, Hash: h.Hash(), Certificate: c, justified: true}
}

// get returns the base or a block above it, or nil.
func (t *tree[S]) get(hash ident.Hash) *Node[S] {
	if hash == t.base.Hash {
		return t.base
	}
	return t.nodes[hash]
}

// lacks reports whether n is new, and not ruled out by the base.
func (t *tree[S]) lacks(n *Node[S]) bool { return t.nodes[n.Hash] == nil && t.mayFollowBase(n) }

func (t *tree[S]) mayFollowBase(n *Node[S]) bool {
	h, base := &n.Header, &t.base.Header
	return h.Height > base.Height && h.Term >= base.Term && (h.Height > base.Height+1 || h.Parent == t.base.Hash)
}

func (t *tree[S]) firstAt(height uint64) int {
	i, _ := slices.BinarySearchFunc(t.order, height, func(n *Node[S], h uint64) int { return cmp.Compare(n.Header.Height, h) })
	return i
}

func (t *tree[S]) add(n *Node[S]) {
	n.size = n.Block.SizeVT()
	i := t.firstAt(n.Header.Height)
	for i < len(t.order) && t.order[i].Header.Height == n.Header.Height {
		i++
	}
	t.nodes[n.Hash], t.order = n, slices.Insert(t.order, i, n)
	t.size += n.size
	t.changed = true
}

func (t *tree[S]) full() bool { return len(t.order) >= maxNodes || t.size >= maxTreeSize }

// keep drops the nodes that fail a test, which sees parents before their children.
func (t *tree[S]) keep(test func(*Node[S]) bool) {
	t.order = slices.DeleteFunc(t.order, func(n *Node[S]) bool {
		if test(n) {
			return false
		}
		delete(t.nodes, n.Hash)
		t.size -= n.size
		return true
	})
}

// rebase makes a final block the base, and drops all that cannot descend from it.
func (t *tree[S]) rebase(base *Node[S]) {
	t.base, base.parent, base.justified = base, nil, true
	t.stranded = nil
	dead := map[ident.Hash]bool{}
	t.keep(func(n *Node[S]) bool {
		if n.Header.Parent == base.Hash && n.parent != nil {
			n.parent = base
		}
		alive := t.mayFollowBase(n) && !dead[n.Header.Parent]
		if !alive && n.Hash != base.Hash && n.Header.Height > base.Header.Height {
			dead[n.Hash] = true
		}
		return alive
	})
	t.changed = true
}

func (t *tree[S]) remember(n *Node[S]) {
	if len(t.recent) == recentFinal {
		t.recent[0] = keptBlock{}
		t.recent = t.recent[1:]
	}
	t.recent = append(t.recent, n.kept())
}

func (n *Node[S]) kept() keptBlock {
	return keptBlock{n.Hash, n.Header.Parent, n.Header.Height, n.Block}
}

// find returns a block that is above the base, recently final or stranded.
func (t *tree[S]) find(hash ident.Hash) (keptBlock, bool) {
	if n := t.nodes[hash]; n != nil && !n.invalid {
		return n.kept(), true
	}
	for _, list := range [][]keptBlock{t.recent, t.stranded} {
		for _, f := range slices.Backward(list) {
			if f.hash == hash {
				return f, true
			}
		}
	}
	return keptBlock{}, false
}
