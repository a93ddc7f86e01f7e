package lanes

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	ms = time.Millisecond
	// c1 leads term 1, and the tests play all but one controller, which is c7 unless they test the leader.
	c1, c2, c3, c4, c5, c6, c7 ident.Member = 1, 2, 3, 4, 5, 6, 7
	// openingHeight is that of the first cut.
	openingHeight = 100
)

var (
	cluster = must.Get(bootstrap.New(viewtest.Ring(2, 1), bootstrap.Options{Seed: 1}))
	roster  = cluster.Plan.Roster()
	limits  = NewLimits(500*ms, 5000, 7)
)

// voter is the controller under test, its host, and all that it has sent.
type voter struct {
	*Term[*pb.Batch]
	tb   testing.TB
	time time.Duration
	sent []Message
	last Output[*pb.Batch]
	// The host's answers.
	convicted              ident.Member
	behind, untimely, fake bool
	unpacked               int
	earnings               map[string]evidence.Work
	lags                   lag.Lags
}

func newVoter(tb testing.TB, self ident.Member) *voter {
	v := &voter{tb: tb}
	v.enter(self, 1)
	return v
}

func (v *voter) enter(self ident.Member, term uint64) {
	v.Term = NewTerm(v.time, Config[*pb.Batch]{Signer: cluster.Signer(self), Roster: roster, Term: term, Limits: limits, Host: v}, v.Term)
	v.Certified(v.time, openingHeight-1, ident.Hash{})
	v.SetLoad(3 * limits.Rate) // The cadence is then the interval.
}

func (v *voter) Unpack(b *pb.Batch, _ evidence.Work) *pb.Batch {
	v.unpacked++
	return b
}

func (v *voter) Earned(b *pb.Batch) evidence.Work { return v.earnings[string(b.Entries[0])] }

func (v *voter) CheckOpening(*Cut) (int64, error) {
	if v.fake {
		return 0, errors.New("false handovers")
	}
	return 0, nil
}

func (v *voter) Timely(_, _ int64) bool        { return !v.untimely }
func (v *voter) Date(parent int64) int64       { return parent + 1 }
func (v *voter) Stamp() *pb.Stamp              { return &pb.Stamp{} }
func (v *voter) Convicted(m ident.Member) bool { return m == v.convicted }
func (v *voter) Behind() bool                  { return v.behind }
func (v *voter) Quorate() bool                 { return true }

func (v *voter) flush() {
	v.last = v.Flush(v.time, true)
	v.sent = append(v.sent, v.last.Send...)
}

// wait lets time pass, with a flush whenever one is asked for.
func (v *voter) wait(d time.Duration) {
	end := v.time + d
	for v.flush(); v.last.Wake <= end; v.flush() {
		v.time = max(v.last.Wake, v.time+1)
	}
	v.time = end
	v.flush()
}

func (v *voter) beats(n int) {
	for range n {
		v.wait(limits.Heartbeat)
		v.Retry(v.time, v.lags)
		v.flush()
	}
}

func (v *voter) hear(m *pb.PeerMessage, from ...ident.Member) {
	v.tb.Helper()
	for _, peer := range from {
		must.Pass(v.tb, v.Receive(v.time, peer, m.GetLane()))
	}
	v.flush()
}

// parcel is a batch in its place.
type parcel struct {
	ID
	wire *pb.Batch
}

func makeBatch(owner ident.Member, from Position, length evidence.Work, text string) parcel {
	b := &pb.Batch{Member: uint32(owner), Root: make([]byte, 32), Signature: make([]byte, 64), Entries: [][]byte{[]byte(text)}}
	return parcel{ID{owner, from, length, Digest(b, length)}, b}
}

// chain returns the first batches of a lane.
func chain(owner ident.Member, count int, length evidence.Work, text string) (batches []parcel) {
	var at Position
	for i := range count {
		batches = append(batches, makeBatch(owner, at, length, text+string(rune(i))))
		at = batches[i].To()
	}
	return batches
}

func idsOf(batches ...parcel) (ids []ID) {
	for _, b := range batches {
		ids = append(ids, b.ID)
	}
	return ids
}

// give has batches arrive from their owners.
func (v *voter) give(batches ...parcel) {
	v.tb.Helper()
	for _, b := range batches {
		v.hear(BatchMessage(1, v.Number(), b.ID, b.wire), b.Owner)
	}
}

func (v *voter) acked(batches []parcel, by ...ident.Member) {
	v.tb.Helper()
	v.hear(AcksMessage(1, v.Number(), idsOf(batches...), nil, false), by...)
}

// due has batches arrive, and a quorum ack them.
func (v *voter) due(batches ...parcel) {
	v.tb.Helper()
	v.give(batches...)
	v.acked(batches, c2, c3, c4, c5)
}

// signedCut is one of c1's cuts.
type signedCut struct {
	*Cut
	message *pb.PeerMessage
}

func sign(wire *pb.Cut) signedCut {
	wire.Epoch, wire.Term = 1, 1
	signed := SignCut(cluster.Signer(c1), wire)
	return signedCut{must.Get(ParseCut(roster, signed.Cut)), CutMessage(1, 1, signed)}
}

func opening() signedCut {
	return sign(&pb.Cut{Handovers: []*pb.Vote{{Kind: cert.Handover}}, Height: openingHeight, Parent: make([]byte, 32), From: WirePositions(make([]Position, 7))})
}

func (c signedCut) draft(batches ...parcel) *pb.Cut {
	wire := &pb.Cut{Height: c.Wire.Height + 1, Parent: c.Hash[:], Time: c.Wire.Time + 1, From: WirePositions(c.To)}
	for _, b := range batches {
		wire.Batches = append(wire.Batches, &pb.CutBatch{Owner: uint32(b.Owner), Length: uint32(b.Length), Digest: b.Digest[:]})
	}
	return wire
}

func (c signedCut) child(batches ...parcel) signedCut { return sign(c.draft(batches...)) }

func (v *voter) confirmed(c signedCut) signedCut {
	v.tb.Helper()
	v.hear(c.message, c1, c2, c3, c4)
	return c
}

// opened returns a voter whose term's opening is confirmed.
func opened(tb testing.TB) (*voter, signedCut) {
	v := newVoter(tb, c7)
	return v, v.confirmed(opening())
}

func (v *voter) final(c signedCut) signedCut {
	v.Certified(v.time, v.confirmed(c).Wire.Height, c.Hash)
	v.flush()
	return c
}

// acksOf counts how often it has acked a batch as its holder, and otherwise.
func (v *voter) acksOf(b parcel) (held, echoed int) {
	count := func(ids []byte) (n int) {
		for _, id := range must.Get(ParseIDs(ids)) {
			if id == b.ID {
				n++
			}
		}
		return n
	}
	for _, m := range v.sent {
		acks := m.Body.GetLane().GetAcks()
		held, echoed = held+count(acks.GetHeld()), echoed+count(acks.GetEchoed())
	}
	return held, echoed
}

// ackedPrefix returns how many of the batches it has acked as their holder, up to the first that it has not.
func (v *voter) ackedPrefix(batches []parcel) int {
	for i, b := range batches {
		if held, _ := v.acksOf(b); held == 0 {
			return i
		}
	}
	return len(batches)
}

// cutsSent lists the cuts that it has signed or acked.
func (v *voter) cutsSent() (cuts []*Cut) {
	for _, m := range v.sent {
		if c := m.Body.GetLane().GetCut(); c != nil {
			cuts = append(cuts, must.Get(ParseCut(roster, c.Cut)))
		}
	}
	return cuts
}

func (v *voter) admitted(c signedCut) bool {
	return slices.ContainsFunc(v.cutsSent(), func(sent *Cut) bool { return sent.Hash == c.Hash })
}

// take returns the messages of a kind that it has sent, and forgets all that it has sent.
func (v *voter) take(kind func(*pb.LaneMessage) bool) []Message {
	list := slices.DeleteFunc(v.sent, func(m Message) bool { return !kind(m.Body.GetLane()) })
	v.sent = nil
	return list
}

func isBatch(m *pb.LaneMessage) bool { return m.GetBatch() != nil }
func isFetch(m *pb.LaneMessage) bool { return m.GetFetch() != nil }
func isRival(m *pb.LaneMessage) bool { return m.GetRival() != nil }
