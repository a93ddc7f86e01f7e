package lanes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// heirloomLife is how many heartbeats a batch of an earlier term is kept for, besides its owner's lag.
	heirloomLife = 10
	// lingering is after how many heartbeats an owner stops relying on the acks of a batch that is not yet final.
	lingering = 4
)

// ownLane is the controller's own branch of its lane.
type ownLane[P any] struct {
	// batches lead from the final position to the tip.
	batches []*batch[P]
	// withheld are the short ones that only the leader has been sent so far.
	withheld []Message
	// proven is set once one of this process's batches has become final. Until then it has only one
	// out, or a controller that keeps restarting could fill its room at the others with dead branches.
	proven bool
}

type heirloom[P any] struct {
	*content[P]
	age int
}

func (t *Term[P]) tip() Position {
	if n := len(t.own.batches); n > 0 {
		return t.own.batches[n-1].to
	}
	return t.lanes[t.self].final
}

// Room returns the length that the controller may add to its own lane. It may leave out what is past the length wanted.
func (t *Term[P]) Room(wanted evidence.Work) evidence.Work {
	if out := len(t.own.batches); t.self < 0 || t.config.Term == 0 || out == WindowBatches || out > 0 && !t.own.proven {
		return 0
	}
	l := &t.lanes[t.self]
	out := evidence.Work(t.tip().End - l.final.End)
	return max(t.window(l, t.tip(), out+wanted)-out, 0)
}

// Offer adds a signed batch to the controller's lane, which has Room for it.
func (t *Term[P]) Offer(now time.Duration, wire *pb.Batch, length evidence.Work, record P) {
	t.now = now
	t.place(&content[P]{wire: wire, length: length, record: record}, Digest(wire, length), 0, 0)
}

// place puts a batch at the tip. Those that held it before, or have it coming, are sent only its new id.
func (t *Term[P]) place(c *content[P], digest ident.Hash, holders, awaiting members) {
	l := &t.lanes[t.self]
	id := ID{l.owner, t.tip(), c.length, digest}
	b := l.find(id)
	if b == nil {
		b = t.add(l, id)
	}
	b.content, t.own.batches = c, append(t.own.batches, b)
	if c.length <= shortLength {
		b.seal = Seal(t.config.Signer, t.epoch(), t.config.Term, id)
	}
	if b.spreadAt = t.now; t.enclosable(b) { // It waits for an ack to travel with, and so do the acks of it.
		b.spreadAt += 2 * t.limits.Interval
	}
	t.ack(l, b, true)
	switch {
	case holders|awaiting != 0:
		t.sendID(t.list(holders&^awaiting), b, false)
		t.sendID(t.list(awaiting), b, b.Length > shortLength) // It must not overtake the batch.
		t.sendBatch(t.list(^(holders | awaiting)), b)
	case t.enclosable(b):
		// Only the leader is waiting for it. The others get it in the same packet as its ack.
		var leader members
		leader.add(indexOf(t.config.Roster, t.leader()))
		m := SealedBatchMessage(t.epoch(), t.config.Term, id, c.wire, b.seal)
		t.send(t.list(leader), m, false)
		t.own.withheld = append(t.own.withheld, Message{To: t.list(^leader), Body: m})
	default:
		t.sendWithheld()
		t.sendBatch(t.others, b)
	}
}

func (t *Term[P]) sendWithheld() {
	t.out.Send, t.own.withheld = append(t.out.Send, t.own.withheld...), nil
}

func (t *Term[P]) sendID(to []ident.Member, b *batch[P], bulk bool) {
	t.send(to, SealedBatchMessage(t.epoch(), t.config.Term, b.ID, nil, b.seal), bulk)
}

func (t *Term[P]) sendBatch(to []ident.Member, b *batch[P]) {
	t.send(to, SealedBatchMessage(t.epoch(), t.config.Term, b.ID, b.content.wire, b.seal), b.Length > shortLength)
}

// resendBatches sends a batch that is not due to those that lack it. An ack does not outlast a restart, so once a
// batch has lingered everyone else is sent its id, and whoever has forgotten it or never had it fetches it.
func (t *Term[P]) resendBatches(a audience) {
	for _, b := range t.own.batches {
		if !a.repeats(t.age(b.seen)) {
			continue
		}
		var lacking members
		if b.dueAt == Never {
			lacking = ^b.holders
			t.sendBatch(t.list(a.peers&lacking), b)
		}
		if t.retries-b.seen > lingering {
			t.sendID(t.list(a.peers&^lacking), b, false)
		}
	}
}

// followFinal passes the controller's batches that have become final. If a branch from before its
// restart has won instead, it puts them all back after that.
func (t *Term[P]) followFinal(height uint64) {
	o, final := &t.own, t.lanes[t.self].final
	if len(o.batches) == 0 || o.batches[0].From == final {
		return
	}
	n := 1 + slices.IndexFunc(o.batches, func(b *batch[P]) bool { return b.to == final })
	for _, b := range o.batches[:n] {
		t.out.Passed, o.proven = append(t.out.Passed, Passed[P]{b.content.record, height}), true
	}
	if o.batches = slices.Delete(o.batches, 0, n); n == 0 {
		lost := o.batches
		o.batches = nil
		for _, b := range lost {
			t.place(b.content, b.Digest, 0, 0)
		}
	}
}

// inherit keeps what was held in the term before, so that a change of leader moves no data and repeats no check.
func (t *Term[P]) inherit(before *Term[P]) {
	t.inherited, t.own.proven, t.out.Passed, t.lags = before.inherited, before.own.proven, before.out.Passed, before.lags
	keep := func(batches []*batch[P]) {
		for _, b := range batches {
			if b != nil && b.content != nil {
				t.inherited[b.Digest] = heirloom[P]{content: b.content}
			}
		}
	}
	for i := range before.lanes {
		keep(before.lanes[i].batches)
	}
	// Their owners may not have heard yet that these are final. Of two equal batches the later is kept.
	for _, height := range slices.Sorted(maps.Keys(before.cuts.byHeight)) {
		keep(before.cuts.byHeight[height].batches)
	}
	t.out.Send = before.own.withheld
	for _, b := range before.own.batches {
		awaiting := t.lagging()
		if t.now-b.spreadAt < t.limits.RoundTrip { // It, or an ack of it, may be on its way.
			awaiting |= ^b.holders
		}
		t.place(b.content, b.Digest, b.holders, awaiting)
	}
}

// lagging returns the peers whose silence about a batch does not show that they lack it.
func (t *Term[P]) lagging() (set members) {
	for i := range t.lanes {
		if t.lags[t.lanes[i].owner] > 0 {
			set.add(i)
		}
	}
	return set
}

// onLateBatch keeps a batch that its owner sent in an earlier term, up to a window. Its new id follows it.
func (t *Term[P]) onLateBatch(peer int, m *pb.LaneBatch) error {
	l := &t.lanes[peer]
	id, err := parseID(m.GetId())
	if err != nil || m.GetBatch() == nil || id.Owner != l.owner || t.heirloom(&id) != nil || l.lateCount == WindowBatches || l.lateLength+id.Length > Reach {
		return nil //nolint:nilerr // Nothing else of an earlier term is looked at.
	}
	c, err := t.unpack(&id, m.Batch)
	if err == nil {
		t.inherited[id.Digest], l.lateCount, l.lateLength = heirloom[P]{content: c}, l.lateCount+1, l.lateLength+id.Length
	}
	return err
}

func (t *Term[P]) expireHeirlooms() {
	for digest, h := range t.inherited {
		h.age++
		t.inherited[digest] = h
	}
	maps.DeleteFunc(t.inherited, func(_ ident.Hash, h heirloom[P]) bool {
		return h.age >= heirloomLife+int(t.lags[ident.Member(h.wire.Member)])
	})
}

// heirloom returns the content that an id names if it was held in an earlier term, or else nil.
func (t *Term[P]) heirloom(id *ID) *content[P] {
	h, held := t.inherited[id.Digest]
	if !held || h.length != id.Length || ident.Member(h.wire.Member) != id.Owner {
		return nil
	}
	return h.content
}

// unpack returns the content that an id names. It is nil if there is no batch, and none from an earlier term.
func (t *Term[P]) unpack(id *ID, b *pb.Batch) (*content[P], error) {
	if c := t.heirloom(id); c != nil || b == nil {
		return c, nil
	}
	if err := checkBatch(id, b); err != nil {
		return nil, err
	}
	b = bare(b)
	return &content[P]{wire: b, length: id.Length, record: t.config.Host.Unpack(b, id.Length)}, nil
}

// onBatch takes a batch from its owner while that has room, and from anyone if an admitted cut names it.
func (t *Term[P]) onBatch(peer int, m *pb.LaneBatch) error {
	id, err := parseID(m.GetId())
	l := t.laneOf(id.Owner)
	if err != nil || l == nil {
		return errID
	}
	b := l.find(id)
	named := b != nil && b.named
	if b != nil && b.content != nil || !named && (l != &t.lanes[peer] || l.passed(&id) || !l.hasRoom(&id)) {
		return nil
	}
	c, err := t.unpack(&id, m.Batch)
	if c == nil {
		if err == nil {
			t.send([]ident.Member{t.lanes[peer].owner}, FetchMessage(t.epoch(), t.config.Term, []ID{id}), false)
		}
		return err
	}
	if b == nil {
		b = t.add(l, id)
	}
	if b.content = c; named {
		t.ack(l, b, true)
		return nil
	}
	if id.Length <= shortLength && len(m.Seal) == keys.SignatureSize {
		b.seal = m.Seal
	}
	b.charged, l.heldCount, l.heldLength = true, l.heldCount+1, l.heldLength+id.Length
	l.unacked, l.stirred = insert(l.unacked, b), true
	return nil
}

// name notes that an admitted cut names an id, and returns its batch. That is nil if the lane has passed it.
func (t *Term[P]) name(id ID, enclosed *content[P]) *batch[P] {
	l := t.laneOf(id.Owner)
	b := l.find(id)
	if b == nil && l.passed(&id) {
		return nil
	} else if b == nil {
		b = t.add(l, id)
	}
	if b.named, b.content = true, cmp.Or(b.content, enclosed); b.content != nil && !b.holders.has(t.self) {
		t.ack(l, b, true) // So that others know where to fetch it.
	} else if b.content == nil {
		// It is most often on its way from its owner.
		b.askAt, b.search.Began, t.missing = t.now+t.limits.Tick, t.retries, append(t.missing, b)
	}
	return b
}

// fetch asks for the missing batches, once in a heartbeat. It asks f+1 holders, so that one is honest.
func (t *Term[P]) fetch() {
	if t.missing = slices.DeleteFunc(t.missing, func(b *batch[P]) bool { return b.content != nil || b.gone }); len(t.missing) == 0 {
		return
	}
	asks := make([][]ID, len(t.lanes))
	for _, b := range t.missing {
		if b.holders == 0 || !t.reached(b.askAt) {
			continue
		}
		b.askAt = t.now + t.limits.Heartbeat
		var holders []ident.Member
		for i := range t.lanes {
			if peer := (t.self + t.retries + i) % len(t.lanes); b.holders.has(peer) {
				holders = append(holders, t.lanes[peer].owner)
			}
		}
		for _, holder := range b.search.Next(t.retries, holders, t.weak, t.lags) {
			peer := indexOf(t.config.Roster, holder)
			asks[peer] = append(asks[peer], b.ID)
		}
	}
	for peer, ids := range asks {
		for part := range slices.Chunk(ids, mostIDs) {
			t.send([]ident.Member{t.lanes[peer].owner}, FetchMessage(t.epoch(), t.config.Term, part), false)
		}
	}
}

// onFetch sends a peer each batch unless it may be on its way already, and in a heartbeat a quarter of what the liars can have kept from it.
// It serves only what it has acked, so that one liar cannot park a whole Reach here for another to fetch.
func (t *Term[P]) onFetch(peer int, ids []byte) error {
	most := evidence.Work(t.weak-1) * Reach / 4
	return eachID(ids, func(id ID) {
		l := t.laneOf(id.Owner)
		if l == nil {
			return
		}
		b := l.find(id)
		if b == nil || b.content == nil || !b.holders.has(t.self) || t.served[peer] >= most {
			return
		}
		if to := t.lanes[peer].owner; !b.served.Pending(to, t.retries, t.lags) {
			b.served.Add(to, t.retries)
			t.served[peer] += b.Length
			t.sendBatch([]ident.Member{to}, b)
		}
	})
}
