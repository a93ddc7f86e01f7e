package delivery

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// version is a saved version, with what all its proofs share.
type version struct {
	durable.Head
	convicted   []uint32
	certificate func() []byte
	prover      func() *receipt.Prover
}

func newVersion(head durable.Head) *version {
	v := &version{
		Head:   head,
		prover: sync.OnceValue(func() *receipt.Prover { return receipt.NewProver(head.Certificate, head.View.Tree()) }),
		certificate: sync.OnceValue(func() []byte {
			raw, _ := head.Certificate.MarshalVT() // It never fails.
			return raw
		}),
	}
	for _, m := range head.View.Plan().Roster().Members {
		if head.View.Standing(m.ID).Convicted {
			v.convicted = append(v.convicted, uint32(m.ID))
		}
	}
	return v
}

// Reply is a message to a switch. Its proofs are made afterwards, while no shard is locked.
type Reply struct {
	To   ident.Switch
	Path Path
	// Query is the one that it answers, if any.
	Query *pb.RecordQuery

	message  *pb.HomeMessage
	state    *state
	epoch    uint64 // the switch's
	lag      time.Duration
	receipt  bool
	greedy   bool
	scopes   []*pb.RecordScope
	decision func() *pb.Decision
}

// Greedy reports whether the reply has records for a switch that has just caused much work. Nobody else's should wait for it.
func (r *Reply) Greedy() bool { return r.greedy && len(r.scopes) > 0 }

// Message completes the message. Call it once.
func (r *Reply) Message() *pb.HomeMessage {
	m, v := r.message, r.state.latest
	if r.epoch < r.state.lineage.Roster().Epoch {
		var newest *pb.Certificate
		if v != nil {
			newest = v.Certificate
		}
		if changes := r.state.lineage.News(r.epoch, newest); len(changes) > 0 {
			m.EpochNews = &pb.EpochNews{Changes: changes}
		}
	}
	if !r.state.knows(r.To) {
		return m
	}
	if r.lag > plan.DefaultLatency && (r.receipt || len(r.scopes) > 0) {
		m.LagMs = uint32(r.lag.Milliseconds()) //nolint:gosec // A promise is a minute at most.
	}
	if r.receipt {
		m.Receipt = v.prover().Append(nil, r.To)
	}
	for _, scope := range r.scopes {
		proof := receipt.AppendProof(nil, v.View.Tree(), r.To, scope)
		m.Records = append(m.Records, &pb.SwitchRecord{Certificate: v.certificate(), Switch: uint32(r.To), Scope: scope, Proof: proof})
	}
	if r.decision != nil {
		m.Decision = r.decision()
	}
	return m
}

// Warm fetches into the processor's cache, all at once, what the receipts of a few replies will read.
func Warm(replies []Reply) {
	if len(replies) < 2 || replies[0].state.latest == nil {
		return
	}
	st := replies[0].state
	st.latest.View.WarmStreams(func(yield func(ident.Switch) bool) {
		for i := range replies {
			if r := &replies[i]; r.receipt && st.knows(r.To) && !yield(r.To) {
				return
			}
		}
	})
}

// reply returns the reply that is being made to a switch by a path, or begins one. It is good until the next call.
func (s *shard) reply(a *account, path Path) *Reply {
	all := s.out.Replies
	if n := len(all) - 1; n < 0 || all[n].To != a.sw || all[n].Path != path || all[n].state != s.state || all[n].Query != nil {
		return s.newReply(a, path)
	}
	r := &all[len(all)-1]
	r.message.Credit, r.lag = s.giveCredit(a), s.lag(s.now)
	return r
}

func (s *shard) newReply(a *account, path Path) *Reply {
	wait := s.retryAfter()
	a.quietUntil = s.now.Add(wait)
	s.out.Replies = append(s.out.Replies, Reply{
		To: a.sw, Path: path, state: s.state, epoch: a.epoch, lag: s.lag(s.now), greedy: a.work.Ahead(s.now) > greedyAhead,
		message: &pb.HomeMessage{Credit: s.giveCredit(a), RetryAfterMs: uint32(wait.Milliseconds())}, //nolint:gosec // It is a few seconds.
	})
	return &s.out.Replies[len(s.out.Replies)-1]
}

// lacks returns the records that prove how the latest version differs from what a switch says that it holds.
func (st *state) lacks(sw ident.Switch, c *claims) (scopes []*pb.RecordScope) {
	if !st.knows(sw) {
		return nil
	}
	standings := !slices.Equal(st.latest.convicted, c.convicted)
	if c.unenrolled || c.epoch < st.latest.Header.Epoch || st.ousts(sw, c) {
		scopes = append(scopes, &pb.RecordScope{Standings: standings, Enrolments: []uint32{uint32(sw)}})
	} else if standings {
		scopes = append(scopes, &pb.RecordScope{Standings: true})
	}
	if len(c.wiring) == 0 {
		return scopes
	}
	var digest receipt.WiringDigest
	for _, id := range st.plan.LinksOf(sw) {
		wire := st.plan.Link(id).From(sw)
		peer := st.plan.Switch(wire.Peer)
		digest.Add(wire, peer.Generation, peer.Revoked)
	}
	if c.adjacencies {
		record, _ := st.latest.View.Tree().Get(fact.AdjacenciesKey(sw))
		digest.AddNumbers(record)
	}
	if bytes.Equal(digest[:], c.wiring) {
		return scopes
	}
	return append(append(scopes, &pb.RecordScope{Floors: true, Adjacencies: c.adjacencies}), neighbours(st.plan, sw)...)
}

// ousts reports whether the latest version has a later boot than a switch's own, which another holder of its key may have begun.
func (st *state) ousts(sw ident.Switch, c *claims) bool {
	return c.boot != 0 && st.saved(sw).Boot > c.boot
}

// scopesOf returns the records that answer a query.
func scopesOf(p *plan.Plan, sw ident.Switch, q *pb.RecordQuery) []*pb.RecordScope {
	if q.GetNeighbours() {
		return neighbours(p, sw)
	}
	scope := q.GetScope()
	if scope == nil {
		return []*pb.RecordScope{nil}
	}
	// Proving a scope changes it, and the message is not the core's to change.
	own := &pb.RecordScope{Ports: scope.Ports, Enrolments: scope.Enrolments, Standings: scope.Standings, Floors: scope.Floors, Adjacencies: scope.Adjacencies}
	if scope.Flows != nil {
		own.Flows = &pb.FlowSpan{From: scope.Flows.From}
	}
	return []*pb.RecordScope{own}
}

// A usual switch's neighbours come in a few records that each fit in datagrams. More would overflow its socket, and go by a stream.
const fittingKeys, fewRecords = 7, 6

func neighbours(p *plan.Plan, sw ident.Switch) (scopes []*pb.RecordScope) {
	var peers []uint32
	for _, id := range p.LinksOf(sw) {
		peers = append(peers, uint32(p.Link(id).From(sw).Peer))
	}
	slices.Sort(peers)
	size := receipt.MaxEnrolments
	if peers = slices.Compact(peers); len(peers) <= fewRecords*fittingKeys {
		size = fittingKeys
	}
	for ids := range slices.Chunk(peers, size) {
		scopes = append(scopes, &pb.RecordScope{Enrolments: ids})
	}
	return scopes
}
