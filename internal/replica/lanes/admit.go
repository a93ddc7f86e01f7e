package lanes

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// keptCuts is how many cuts are kept below the newest block, so that a rival that comes late is still caught.
	// The first keptBatches of them keep their batches, which may be wanted in the next term.
	keptCuts, keptBatches = 32, 8
	// parsedCutBytes bounds the unknown cuts that are read from one peer in a heartbeat. It is more than all lanes can fill.
	parsedCutBytes = 3 * mostCutBytes
	// waitingCutBytes bounds the cuts that one peer was the first to bring, and that have not been admitted.
	waitingCutBytes = 3 * parsedCutBytes
)

// heldCut is a cut that the leader has signed.
type heldCut[P any] struct {
	*Cut
	signed *pb.SignedCut
	ackers members
	// waiting is its bringer's count against waitingCutBytes, for as long as it is part of that.
	waiting *int
	// due counts its first batches that are known to be due or enclosed.
	due      int
	admitted bool
	// enclosed holds the batches that the leader sent with it, by their places in it, until its admission.
	enclosed []enclosure[P]
	// batches are those that it names, from its admission until a little after its block is final. One that the lane had passed is nil.
	batches []*batch[P]
	// seen is the number of retries when it was admitted.
	seen int
}

// cuts holds a term's cuts, one for each height.
type cuts[P any] struct {
	byHeight map[uint64]*heldCut[P]
	byHash   map[ident.Hash]*heldCut[P]
	// opening is the first cut, and lockTime the time of the block that it follows.
	opening  *heldCut[P]
	lockTime int64
	// newest is the highest that is admitted, confirmed the highest of those with a quorum of acks, and final
	// the highest that a certificate names. Each is nil until there is one.
	newest, confirmed, final *heldCut[P]
	// confirmedAt is when a cut was last confirmed, or the term began, and finalAt when one last became final.
	confirmedAt, finalAt time.Duration
	// highest is the highest that has arrived, and ignoredAt is for Term.Ignored.
	highest   *heldCut[P]
	ignoredAt time.Duration
	// certified is the height of the highest certificate, and applied that of the newest final block.
	certified, applied uint64
	// awaited lists the newest certified cuts that had not been admitted.
	awaited []ident.Hash
	tokens  tokenBucket
	// parsed counts each peer's bytes against parsedCutBytes, and waiting against waitingCutBytes.
	parsed, waiting []int
	// equivocated is set once the leader has signed two rival cuts, and misopened once it has signed a false opening.
	equivocated, misopened bool
	// unsealed is set once it has enclosed a batch that the owner did not seal.
	unsealed bool
}

func newCuts[P any](now time.Duration, n int) cuts[P] {
	return cuts[P]{byHeight: map[uint64]*heldCut[P]{}, byHash: map[ident.Hash]*heldCut[P]{}, confirmedAt: now, ignoredAt: Never, parsed: make([]int, n), waiting: make([]int, n)}
}

func (c *heldCut[P]) height() uint64 {
	if c == nil {
		return 0
	}
	return c.Wire.Height
}

// position returns where a lane stands after the cut, or at the start if there is none.
func (c *heldCut[P]) position(lane int) Position {
	if c == nil {
		return Position{}
	}
	return c.To[lane]
}

func (t *Term[P]) leader() ident.Member { return t.config.Roster.Leader(t.config.Term) }

// onCut counts an ack. The first of each cut also brings the cut.
func (t *Term[P]) onCut(peer int, signed *pb.SignedCut) error {
	c := t.cuts.byHash[ident.Sum(signed.GetCut())]
	if c == nil {
		var err error
		if c, err = t.hold(peer, signed); c == nil {
			return err
		}
	}
	if err := t.takeEnclosed(peer, c, signed.Enclosed); err != nil {
		return err
	}
	child := t.cuts.byHeight[c.height()+1]
	if c.ackers.add(peer); c.ackers.count() >= t.weak || child != nil && child.admitted && child.Parent == c.Hash {
		t.admitWithAncestors(c)
	}
	t.confirm(c)
	return nil
}

// onRival looks at a cut that a peer shows as evidence against the leader.
func (t *Term[P]) onRival(peer int, signed *pb.SignedCut) error {
	if t.Lied() || t.cuts.byHash[ident.Sum(signed.GetCut())] != nil {
		return nil
	}
	// The peer answers for the signature alone.
	if _, err := t.hold(peer, signed); !t.cuts.misopened {
		return err
	}
	return nil
}

// hold keeps a new cut. It returns nil if the cut is invalid, or is not wanted.
func (t *Term[P]) hold(peer int, signed *pb.SignedCut) (*heldCut[P], error) {
	s, roster := &t.cuts, t.config.Roster
	if s.parsed[peer] > parsedCutBytes {
		return nil, nil
	}
	s.parsed[peer] += len(signed.GetCut())
	cut, err := ParseCut(roster, signed.GetCut())
	if err != nil {
		return nil, err
	}
	signed = &pb.SignedCut{Cut: signed.Cut, Signature: signed.Signature} // Nothing unsigned is passed on.
	c := &heldCut[P]{Cut: cut, signed: signed}
	if cut.Wire.Epoch != t.epoch() || cut.Wire.Term != t.config.Term {
		return nil, errors.New("it passes off a proposal of another term")
	}
	rival := s.byHeight[c.height()]
	if cut.Opens() && rival == nil {
		rival = s.opening
	}
	far := !cut.Opens() && c.height() > max(s.certified, s.opening.height())+t.limits.horizon
	if far || rival == nil && (c.height() <= s.applied || s.waiting[peer] > waitingCutBytes) || rival != nil && (s.equivocated || rival.Hash == c.Hash) {
		return nil, nil
	}
	if err := cert.VerifyHeader(roster.Cluster, roster.Key(t.leader()), t.proposal(c).Header, signed.Signature); err != nil {
		return nil, fmt.Errorf("cut %d: %w", c.height(), err)
	}
	if rival != nil {
		s.equivocated, t.out.Rivals = true, []*pb.Block{t.proposal(rival), t.proposal(c)}
		// Everyone must know at once: this voter may now be unable to follow the cuts that the others confirm.
		t.send(t.others, RivalMessage(t.epoch(), t.config.Term, rival.signed), false)
		t.send(t.others, RivalMessage(t.epoch(), t.config.Term, signed), false)
		return nil, nil
	}
	if cut.Opens() {
		lockTime, err := t.config.Host.CheckOpening(cut)
		if s.lockTime = lockTime; err != nil {
			s.misopened = true
			return nil, fmt.Errorf("the opening of term %d: %w", t.config.Term, err)
		}
	}
	s.keep(c)
	c.waiting = &s.waiting[peer]
	*c.waiting += len(signed.Cut)
	return c, nil
}

func (c *heldCut[P]) stopWaiting() {
	if c.waiting != nil {
		*c.waiting -= len(c.signed.Cut)
		c.waiting = nil
	}
}

func (s *cuts[P]) keep(c *heldCut[P]) {
	if s.byHeight[c.height()], s.byHash[c.Hash] = c, c; c.Opens() {
		s.opening = c
	}
	if c.height() > s.highest.height() {
		if len(c.Batches) > 0 || !c.Opens() && c.height() > s.highest.height()+1 {
			s.ignoredAt = Never
		}
		s.highest = c
	}
}

func (t *Term[P]) proposal(c *heldCut[P]) *pb.Block {
	return &pb.Block{Header: proposal(t.leader(), c.Wire, c.Hash), Signature: c.signed.Signature}
}

// Lied reports whether the leader has signed two rival cuts or a false opening, or has enclosed what it may not.
func (t *Term[P]) Lied() bool { return t.cuts.equivocated || t.cuts.misopened || t.cuts.unsealed }

// admitNext admits the cuts that pass the voter's own tests. One that fails waits.
func (t *Term[P]) admitNext() {
	for s := &t.cuts; ; {
		c, parentTime := s.opening, s.lockTime
		if s.newest != nil {
			c, parentTime = s.byHeight[s.newest.height()+1], s.newest.Wire.Time
		}
		if c == nil || s.newest != nil && !c.follows(s.newest) || !t.config.Host.Timely(parentTime, c.Wire.Time) || !t.allDue(c) {
			return
		}
		if !t.reached(s.tokens.readyAt(t.now, freeLength-c.Length, t.limits.savedCuts, t.limits.cutRate)) {
			return
		}
		t.admit(c)
	}
}

func (c *heldCut[P]) follows(parent *heldCut[P]) bool {
	return c.Parent == parent.Hash && c.height() == parent.height()+1 && !c.Opens() &&
		c.Wire.Time >= parent.Wire.Time && slices.Equal(c.From, parent.To)
}

func (t *Term[P]) allDue(c *heldCut[P]) bool {
	for ; c.due < len(c.Batches); c.due++ {
		id := c.Batches[c.due]
		if b := t.laneOf(id.Owner).find(id); (b == nil || b.dueAt == Never) && !t.encloses(c, c.due) {
			return false
		}
	}
	return true
}

// admitWithAncestors admits a cut that an honest voter has admitted.
func (t *Term[P]) admitWithAncestors(c *heldCut[P]) {
	if c.admitted {
		return
	}
	if parent := t.cuts.byHash[c.Parent]; parent != nil {
		t.admitWithAncestors(parent)
	}
	t.admit(c)
}

func (t *Term[P]) admit(c *heldCut[P]) {
	s := &t.cuts
	s.tokens.spend(t.now, freeLength-c.Length, t.limits.savedCuts, t.limits.cutRate)
	c.admitted, c.seen, c.batches = true, t.retries, make([]*batch[P], len(c.Batches))
	for i, id := range c.Batches {
		c.batches[i] = t.name(id, c.enclosure(i))
	}
	c.enclosed = nil
	c.stopWaiting()
	if c.height() > s.newest.height() {
		s.newest, t.out.Admitted = c, append(t.out.Admitted, c.Cut)
	}
	t.forward(c)
	c.ackers.add(t.self)
	if t.confirm(c); c.height() <= s.certified && slices.Contains(s.awaited, c.Hash) {
		t.finalize(c)
	}
}

func (t *Term[P]) forward(c *heldCut[P]) {
	t.acks.cuts = append(t.acks.cuts, CutMessage(t.epoch(), t.config.Term, c.signed))
	t.acks.sendBy(t.now + t.limits.Tick) // The vote for its block is most often ready by then.
}

// repeatCuts forwards again the cuts that have waited too long for a certificate, up to a
// limit. The final one goes with them, as it tells a restarted peer where the lanes stand.
func (t *Term[P]) repeatCuts(a audience) {
	s := &t.cuts
	first := max(s.final.height(), s.opening.height())
	if next := s.byHeight[max(s.final.height()+1, first)]; next == nil || !a.lost(t.age(next.seen)) {
		return
	}
	to := t.list(a.peers)
	for height := first; height <= min(s.newest.height(), first+keptCuts); height++ {
		if c := s.byHeight[height]; c != nil && c.admitted {
			t.send(to, CutMessage(t.epoch(), t.config.Term, c.signed), false)
		}
	}
	if s.newest.height() > first+keptCuts {
		t.send(to, CutMessage(t.epoch(), t.config.Term, s.newest.signed), false)
	}
}

// Certified gives the height of the highest certificate and the cut of its block, whether or not that block has
// been applied. Any other cut at or below that height may be a rival, so only this one moves the final positions.
func (t *Term[P]) Certified(now time.Duration, height uint64, cut ident.Hash) {
	s := &t.cuts
	if height <= s.certified {
		return
	}
	t.now, s.certified = now, height
	c := s.byHash[cut]
	if c != nil && c.admitted {
		t.finalize(c)
		return
	}
	s.awaited = append(s.awaited[max(len(s.awaited)+1-keptCuts, 0):], cut)
	// Voters that have missed a cut fetch the later blocks whole, so a certified cut may never get the acks that would admit it.
	if c != nil {
		t.admitWithAncestors(c)
	}
}

// finalize moves the lanes' final positions to those after a cut.
func (t *Term[P]) finalize(c *heldCut[P]) {
	if c.height() <= t.cuts.final.height() {
		return
	}
	t.cuts.final, t.cuts.finalAt = c, t.now
	t.markConfirmed(c)
	for i := range t.lanes {
		t.lanes[i].advance(c.To[i])
		t.dropStrays(&t.lanes[i])
	}
	t.followFinal(c.height())
}

// Applied gives the height of the newest final block, up to which no cut is needed any more.
func (t *Term[P]) Applied(height uint64) {
	if s := &t.cuts; height > s.applied {
		s.applied = height
		maps.DeleteFunc(s.byHeight, func(h uint64, c *heldCut[P]) bool {
			if h+keptBatches <= height {
				c.batches = nil
			}
			if h+keptCuts > height {
				return false
			}
			delete(s.byHash, c.Hash)
			c.stopWaiting()
			return true
		})
	}
}

// Opening returns the term's first cut if that has been admitted, or else nil.
func (t *Term[P]) Opening() *Cut {
	if c := t.cuts.opening; c != nil && c.admitted {
		return c.Cut
	}
	return nil
}

// Ready is an admitted cut whose batches have all arrived.
type Ready[P any] struct {
	*Cut
	// Encoded goes into the block.
	Encoded []byte
	// Records are the host's records of the batches.
	Records []P
}

// Ready returns the cut at a height, and true, if a block can be made from it.
func (t *Term[P]) Ready(height uint64) (Ready[P], bool) {
	c := t.cuts.byHeight[height]
	if !c.whole() {
		return Ready[P]{}, false
	}
	records := make([]P, len(c.batches))
	for i, b := range c.batches {
		records[i] = b.content.record
	}
	return Ready[P]{c.Cut, c.signed.Cut, records}, true
}

// ReadyThrough returns the height up to which every cut above that one is Ready, looking no further than limit.
func (t *Term[P]) ReadyThrough(height, limit uint64) uint64 {
	for height < limit && t.cuts.byHeight[height+1].whole() {
		height++
	}
	return height
}

func (c *heldCut[P]) whole() bool {
	return c != nil && c.admitted && len(c.batches) == len(c.Batches) &&
		!slices.ContainsFunc(c.batches, func(b *batch[P]) bool { return b == nil || b.content == nil })
}
