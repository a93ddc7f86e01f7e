package lanes

import (
	"slices"
	"sort"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// batch is what a controller knows of one id.
type batch[P any] struct {
	ID
	to Position
	// content is nil until the batch arrives.
	content *content[P]
	// seal is its owner's signature of the id, if it came with one. It has not been checked.
	seal []byte
	// ackers have acked the id, and holders are those of them that hold the batch.
	ackers, holders members
	// charged is set if it takes up its owner's room, and named if an admitted cut names it.
	charged, named bool
	// paid is what it has taken of its lane's tokens.
	paid evidence.Work
	// dueAt is Never until it has a quorum of acks, and then the time from which it is owed a cut. askAt is when to fetch it next, if it is missing.
	dueAt, askAt time.Duration
	// spreadAt is set for the controller's own: the time from which nothing but distance keeps the others' acks from the leader.
	spreadAt time.Duration
	// seen is the number of retries when it was first heard of.
	seen int
	// search is for the batch while it is missing, and served says when peers have fetched it.
	search lag.Search
	served lag.Sent
	// gone is set once the lane has passed it.
	gone bool
}

// content is a batch apart from its place.
type content[P any] struct {
	wire   *pb.Batch
	length evidence.Work
	record P
	// walk tells which sum of earnings it was last counted in.
	walk walk
}

// lane is all that lies past one owner's final position.
type lane[P any] struct {
	owner ident.Member
	final Position
	// batches is in the order of ids, and so is due, which lists those with a quorum of acks.
	batches, due []*batch[P]
	// unacked lists the held batches that wait for a predecessor, for the window to move, or for tokens.
	unacked []*batch[P]
	// stirred is set when one of them may have become fit for an ack.
	stirred bool
	// acked holds the batches that this controller has acked, by the positions after them.
	acked  map[Position]*batch[P]
	tokens tokenBucket
	// The batches taken from the owner count against its room, and each peer's acks against that peer's.
	heldCount  int
	heldLength evidence.Work
	acks       []int
	// lateCount and lateLength are of the batches that the owner sent in an earlier term, and that came in this one.
	lateCount  int
	lateLength evidence.Work
	// since is when the batches up to the confirmed position had all fallen due.
	since time.Duration
}

func search[P any](list []*batch[P], id *ID) (int, bool) {
	return sort.Find(len(list), func(i int) int { return id.compare(&list[i].ID) }) // Package slices would move id to the heap.
}

func insert[P any](list []*batch[P], b *batch[P]) []*batch[P] {
	i, _ := search(list, &b.ID)
	return slices.Insert(list, i, b)
}

// find returns the batch with an id, or nil.
func (l *lane[P]) find(id ID) *batch[P] {
	if i, found := search(l.batches, &id); found {
		return l.batches[i]
	}
	return nil
}

// passed reports whether the final position rules an id out.
func (l *lane[P]) passed(id *ID) bool {
	return id.From.Count <= l.final.Count && id.From != l.final
}

func (t *Term[P]) add(l *lane[P], id ID) *batch[P] {
	b := &batch[P]{ID: id, to: id.To(), dueAt: Never, spreadAt: Never, seen: t.retries}
	l.batches = insert(l.batches, b)
	return b
}

// next returns the batch that fell due first among those that follow a position, or nil.
func (l *lane[P]) next(at *Position) (first *batch[P]) {
	i, _ := sort.Find(len(l.due), func(i int) int { return at.compare(&l.due[i].From) })
	for ; i < len(l.due) && l.due[i].From == *at; i++ {
		if first == nil || l.due[i].dueAt < first.dueAt {
			first = l.due[i]
		}
	}
	return first
}

func (l *lane[P]) hasRoom(id *ID) bool {
	return l.heldCount < heldWindows*WindowBatches && l.heldLength+id.Length <= Reach+Window
}

// joint is a position without its End. Anyone can make up an id that leads from a false End into the true branch,
// but none that leads there from a false link.
type joint struct {
	count uint64
	link  ident.Hash
}

// advance moves the final position, and forgets what it passes, and the rest of each branch that has lost.
func (l *lane[P]) advance(final Position) {
	if final == l.final {
		return
	}
	l.final, l.stirred = final, true
	lost := map[joint]bool{}
	for _, b := range l.batches {
		if b.From.Count > final.Count && len(lost) == 0 {
			break
		}
		dead := b.From.Count == final.Count && b.From.Link != final.Link || lost[joint{b.From.Count, b.From.Link}]
		if dead {
			lost[joint{b.to.Count, b.to.Link}] = true
		}
		if b.gone = dead || l.passed(&b.ID); b.gone {
			l.release(b)
		}
	}
	l.sweep()
}

// sweep takes the batches that are gone off the lane's lists.
func (l *lane[P]) sweep() {
	gone := func(b *batch[P]) bool { return b.gone }
	l.batches, l.due, l.unacked = slices.DeleteFunc(l.batches, gone), slices.DeleteFunc(l.due, gone), slices.DeleteFunc(l.unacked, gone)
}

// dropStrays gives an owner back the room of batches that have long been unfit for an ack, if it has used more than a
// lane may. They most likely follow nothing, and would stop the lane for the rest of the term. If not, the owner sends them again.
func (t *Term[P]) dropStrays(l *lane[P]) {
	if l.heldCount <= WindowBatches && l.heldLength <= Reach {
		return
	}
	l.unacked = slices.DeleteFunc(l.unacked, func(b *batch[P]) bool {
		if b.named || b.ackers.has(t.self) || t.retries-b.seen <= lingering {
			return false
		}
		l.refund(b)
		b.content, b.seal, b.seen, b.gone = nil, nil, t.retries, b.ackers == 0
		return true
	})
	l.sweep()
}

// refund gives the owner back the room that a batch took.
func (l *lane[P]) refund(b *batch[P]) {
	if b.charged {
		b.charged, l.heldCount, l.heldLength = false, l.heldCount-1, l.heldLength-b.Length
	}
}

func (l *lane[P]) release(b *batch[P]) {
	// An id that a liar made up may end at the same position as a true one.
	if l.acked[b.to] == b {
		delete(l.acked, b.to)
	}
	l.refund(b)
	for i := range l.acks {
		if b.ackers.has(i) {
			l.acks[i]--
		}
	}
}
