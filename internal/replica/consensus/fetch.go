package consensus

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Reach is how many blocks one Fetch returns, and how far past its lock a controller makes blocks.
	// A host that is further behind catches up by other means.
	Reach = 64
	// maxFetchSize bounds the bytes that one Fetch returns, past its first block.
	maxFetchSize = 4 << 20
)

// want is a block that is needed and missing.
type want struct {
	height uint64
	// holders are the members most likely to have it.
	holders []ident.Member
	// alone is set when its ancestors are likely to be on their way.
	alone bool
}

// request is the search for a missing block.
type request struct {
	// above is the height that an answer will stop at.
	above uint64
	// next is the number of retries from which more members may be asked.
	next   int
	search *lag.Search
}

// fetcher tracks missing blocks.
type fetcher struct {
	wants map[ident.Hash]*want
	// asked holds the blocks that may be on their way. One that is still wanted is taken however late it comes.
	asked map[ident.Hash]request
	lags  lag.Lags
	// retries varies who is asked.
	retries int
	paused  bool
	// The host is making the blocks above the height made, up to the height making.
	made, making uint64
	// stale is set when wants has changed since the last fetch.
	stale bool
}

func newFetcher() fetcher {
	return fetcher{wants: map[ident.Hash]*want{}, asked: map[ident.Hash]request{}}
}

func (f *fetcher) retry(lags lag.Lags) {
	// An answer is still taken for a while. The want may have ended with its term, and come back with the next opening.
	maps.DeleteFunc(f.asked, func(hash ident.Hash, r request) bool { return f.wants[hash] == nil && r.next < f.retries })
	f.retries, f.lags = f.retries+1, lags
}

func (f *fetcher) expects(hash ident.Hash) bool {
	_, ok := f.asked[hash]
	return ok
}

// arrived notes that a block's parent is next in the same answer.
func (f *fetcher) arrived(hash ident.Hash, h *cert.Header) {
	if r, ok := f.asked[hash]; ok && h.Height-1 > r.above {
		r.next = f.retries + 1
		f.asked[h.Parent] = r
	}
}

// PauseFetching is for a host that is catching up by other means.
func (c *Core[S]) PauseFetching(paused bool) { c.fetcher.paused = paused }

// Making says that the host holds all that it takes to make the blocks above one height, up to another.
// Those are not fetched.
func (c *Core[S]) Making(above, through uint64) {
	if f := &c.fetcher; f.made != above || f.making != through {
		f.made, f.making, f.stale = above, through, true
	}
}

// trace works out which blocks matter, and which of those are missing.
func (c *Core[S]) trace() {
	clear(c.fetcher.wants)
	c.fetcher.stale = true
	for _, n := range c.tree.order {
		n.needed = false
	}
	for _, goal := range []*proven{&c.target, &c.lock, &c.opened} {
		if goal.cert == nil {
			continue
		}
		for n := c.tree.nodes[goal.hash]; n != nil; n = c.tree.nodes[n.Header.Parent] {
			n.locked, n.certified = true, n.certified || goal == &c.target
		}
		c.need(goal.hash, want{height: goal.mark.Height, holders: signers(goal.cert)})
	}
	for _, n := range c.tree.order {
		if n.Header.Term == c.term || n.stored {
			c.need(n.Hash, want{})
		}
	}
	c.needVotedBlocks()
}

// need marks a block and its unchecked ancestors, and wants the first of them that is missing.
func (c *Core[S]) need(hash ident.Hash, w want) {
	for hash != c.tree.base.Hash {
		n := c.tree.nodes[hash]
		if n == nil {
			if c.fetcher.wants[hash] == nil && w.height > c.tree.base.Header.Height {
				c.fetcher.wants[hash] = &w
			}
			return
		}
		if n.checked || n.invalid || n.needed || n.Header.Height == c.tree.base.Header.Height+1 {
			n.needed = true
			return
		}
		n.needed = true
		hash, w = n.Header.Parent, want{height: n.Header.Height - 1, holders: append([]ident.Member{n.from}, w.holders...)}
	}
}

func signers(c *pb.Certificate) []ident.Member {
	var list []ident.Member
	for _, e := range c.GetVotes() {
		list = append(list, ident.Member(e.Member))
	}
	return list
}

// fetch asks for each missing block at most once between retries.
func (c *Core[S]) fetch() {
	f := &c.fetcher
	if !f.stale || f.paused || len(f.wants) == 0 || !c.tree.base.checked {
		return
	}
	f.stale = false
	for _, hash := range slices.SortedFunc(maps.Keys(f.wants), func(a, b ident.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		w, above := f.wants[hash], c.tree.base.Header.Height
		r, begun := f.asked[hash]
		if r.next > f.retries || !begun && len(f.asked) >= 4*horizon || w.height > f.made && w.height <= f.making {
			continue
		}
		if w.height > f.making {
			above = max(above, f.making)
		}
		switch {
		case w.alone:
			above = w.height - 1
		case w.height > above+Reach:
			above = w.height - Reach
		}
		if !begun {
			r.search = &lag.Search{Began: f.retries}
		}
		f.asked[hash] = request{above, f.retries + 1, r.search}
		if to := c.sources(w, r.search); to != nil {
			c.send(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Fetch{Fetch: &pb.Fetch{Block: hash[:], Above: above}}})
		}
	}
}

// sources picks f+1 likely holders, so that one is honest, and one more member in rotation, so that retries reach everyone.
func (c *Core[S]) sources(w *want, search *lag.Search) []ident.Member {
	f := &c.fetcher
	holders := slices.DeleteFunc(slices.Clone(w.holders), func(m ident.Member) bool { return m == c.signer.ID })
	to := search.Next(f.retries, holders, c.roster.F()+1, f.lags)
	if other := c.others[f.retries%len(c.others)]; !slices.Contains(to, other) {
		to = append(to, search.Next(f.retries, []ident.Member{other}, 1, f.lags)...)
	}
	return to
}

// Serve answers a Fetch with the blocks that it names, newest first, and returns their size.
func (c *Core[S]) Serve(to ident.Member, f *pb.Fetch) (int, error) {
	hash, err := ident.HashOf(f.GetBlock())
	if err != nil {
		return 0, err
	}
	sent := 0
	for range Reach {
		b, ok := c.tree.find(hash)
		if !ok || b.height <= f.Above || sent > maxFetchSize {
			break
		}
		c.send([]ident.Member{to}, blockMessage(b.block))
		sent, hash = sent+b.block.SizeVT(), b.parent
	}
	return sent, nil
}

// Inherit lets the core serve the last blocks of the epoch before, to peers that have not left it.
func (c *Core[S]) Inherit(old *Core[S]) { c.tree.recent = old.tree.recent }
