package lanes

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// Host is what the lanes ask of the rest of a controller. P is the host's own record of a batch.
type Host[P any] interface {
	// Unpack is called once for each batch that arrives.
	Unpack(batch *pb.Batch, length evidence.Work) P
	// Earned returns how much of a batch is known to be the switches' own load, which liars cannot add to: true reports, seen here first.
	Earned(P) evidence.Work
	// CheckOpening checks the handovers and the lock of a term's first cut, and returns the locked block's time.
	CheckOpening(*Cut) (int64, error)
	// Timely reports whether a cut may have that time, given its parent's.
	Timely(parent, cut int64) bool
	// Date returns the time for a cut that this controller signs, within a term.
	Date(parent int64) int64
	// Stamp returns the controller's own incarnation.
	Stamp() *pb.Stamp
	// Convicted reports whether a member is a proven liar.
	Convicted(ident.Member) bool
	// Behind reports whether the controller has been slow to apply what is certified.
	Behind() bool
	// Quorate reports whether a quorum has lately said that it votes.
	Quorate() bool
}

// Config says which term of which cluster it is.
type Config[P any] struct {
	Signer cert.Signer
	Roster *cert.Roster
	Term   uint64
	Limits Limits
	Host   Host[P]
	// Drained says that the controller's lock was final when the term began, and Abstained that the voters had stopped voting as they complained.
	Drained, Abstained bool
	// Silent lists the peers that seemed dead then.
	Silent []ident.Member
}

// Output is what the host must do.
type Output[P any] struct {
	// Send may go at once. Nothing in it waits for the disk.
	Send []Message
	// Acked lists the peers' batches that the controller has vouched for. It may start on checking them.
	Acked []P
	// Admitted lists the cuts that became the newest admitted, in order.
	Admitted []*Cut
	// Passed lists the controller's own batches that have become final.
	Passed []Passed[P]
	// Rivals holds two signed headers for one height, if the leader has just been seen to sign them.
	Rivals []*pb.Block
	// Wake is when to call Flush if nothing happens sooner, or Never.
	Wake time.Duration
}

// Message is a message and its receivers.
type Message struct {
	To   []ident.Member
	Body *pb.PeerMessage
	// Bulk messages must not delay others.
	Bulk bool
}

// Passed is a batch that the block at Height, or one before it, was made from.
type Passed[P any] struct {
	Batch  P
	Height uint64
}

// Term is one controller's part in the lanes of one term. Its times are readings of the host's clock.
type Term[P any] struct {
	config Config[P]
	limits Limits
	// self is the controller's place in the roster, and so its lane. It is -1 if it is not a member.
	self   int
	others []ident.Member
	// weak is one more than may be missing from a quorum. It is f+1 for seven, and one more than a site for nine.
	weak, quorum int
	now          time.Duration

	lanes []lane[P]
	acks  acker[P]
	own   ownLane[P]
	cuts  cuts[P]
	lead  leader
	// missing lists the batches that admitted cuts name, until they arrive.
	missing []*batch[P]
	// served is the length that each peer has fetched since the last retry.
	served []evidence.Work
	// inherited holds batches of earlier terms by digest, until their owners have had time to put them back.
	inherited      map[ident.Hash]heirloom[P]
	carried        carryOver
	retries, walks int
	// lags are those of the last retry.
	lags lag.Lags
	out  Output[P]
}

// members is a set of places in the roster.
type members uint32

func (m members) count() int     { return bits.OnesCount32(uint32(m)) }
func (m members) has(i int) bool { return m>>i&1 != 0 }
func (m *members) add(i int)     { *m |= 1 << i }

// NewTerm starts a term. It takes over the batches of the one before, which is nil at the start of an epoch.
func NewTerm[P any](now time.Duration, config Config[P], before *Term[P]) *Term[P] {
	roster := config.Roster
	t := &Term[P]{
		config: config, limits: config.Limits, self: indexOf(roster, config.Signer.ID), weak: roster.N() - roster.Quorum() + 1, quorum: roster.Quorum(),
		now: now, lanes: make([]lane[P], roster.N()), cuts: newCuts[P](now, roster.N()), out: Output[P]{Wake: Never},
		inherited: map[ident.Hash]heirloom[P]{},
	}
	for i, m := range roster.Members {
		t.lanes[i] = lane[P]{owner: m.ID, acks: make([]int, roster.N()), since: now, acked: map[Position]*batch[P]{}}
		if i != t.self {
			t.others = append(t.others, m.ID)
		}
	}
	t.acks.sent, t.acks.due, t.served = now-t.limits.Tick, Never, make([]evidence.Work, roster.N())
	if before != nil {
		t.inherit(before)
		t.resume(before)
	}
	return t
}

// Number returns which term it is.
func (t *Term[P]) Number() uint64 { return t.config.Term }

// SetLimits takes the limits of a changed plan.
func (t *Term[P]) SetLimits(l Limits) { t.limits = l }

// Receive takes a message that TLS shows to be from that member.
func (t *Term[P]) Receive(now time.Duration, from ident.Member, m *pb.LaneMessage) error {
	peer := indexOf(t.config.Roster, from)
	if peer < 0 || t.self < 0 || m.GetEpoch() != t.epoch() || m.GetTerm() > t.config.Term || m.GetTerm() == 0 {
		return nil
	}
	if m.GetTerm() < t.config.Term {
		return t.onEarlierTerm(peer, m)
	}
	t.now = now
	switch k := m.Kind.(type) {
	case *pb.LaneMessage_Batch:
		return t.onBatch(peer, k.Batch)
	case *pb.LaneMessage_Acks:
		return t.onAcks(peer, k.Acks)
	case *pb.LaneMessage_Cut:
		return t.onCut(peer, k.Cut)
	case *pb.LaneMessage_Rival:
		return t.onRival(peer, k.Rival)
	case *pb.LaneMessage_Fetch:
		return t.onFetch(peer, k.Fetch)
	}
	return errors.New("unknown kind of message")
}

// Flush works out what follows from all calls since the last Flush. Acks wait for a tick to share a packet,
// unless the host is sending something to everyone anyway.
func (t *Term[P]) Flush(now time.Duration, sending bool) Output[P] {
	t.now = now
	for i := range t.lanes {
		t.ackHeld(&t.lanes[i])
	}
	t.admitNext()
	t.propose()
	t.watchLeader()
	t.fetch()
	t.sendAcks(sending || slices.ContainsFunc(t.out.Send, func(m Message) bool { return len(m.To) > 1 }))
	out := t.out
	t.out = Output[P]{Wake: Never}
	return out
}

// Retry makes up for lost messages. The host calls it at each heartbeat.
func (t *Term[P]) Retry(now time.Duration, lags lag.Lags) {
	t.now, t.lags = now, lags
	t.retries++
	clear(t.cuts.parsed)
	clear(t.served)
	for _, a := range t.audiences() {
		t.resendBatches(a)
		t.repeatAcks(a)
		t.repeatCuts(a)
	}
	t.expireHeirlooms()
}

func (t *Term[P]) epoch() uint64 { return t.config.Roster.Epoch }

func (t *Term[P]) laneOf(owner ident.Member) *lane[P] {
	if i := indexOf(t.config.Roster, owner); i >= 0 {
		return &t.lanes[i]
	}
	return nil
}

// list returns the peers in a set.
func (t *Term[P]) list(set members) (peers []ident.Member) {
	for i := range t.lanes {
		if set.has(i) && i != t.self {
			peers = append(peers, t.lanes[i].owner)
		}
	}
	return peers
}

func (t *Term[P]) send(to []ident.Member, m *pb.PeerMessage, bulk bool) {
	if len(to) > 0 {
		t.out.Send = append(t.out.Send, Message{to, m, bulk})
	}
}

// reached reports whether a time has come, and if not asks to be woken then.
func (t *Term[P]) reached(at time.Duration) bool {
	if t.now < at {
		t.out.Wake = min(t.out.Wake, at)
	}
	return t.now >= at
}
