package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// headStartPulse spaces the probes of a HeadStart.
const headStartPulse = 100 * time.Millisecond

// HeadStart stands in for a replica while its view is read from the disk. It probes the peers, and fetches the blocks that
// the log lacks. It decides nothing: the replica judges each answer and each block as if that had been long on its way.
// All other messages are dropped, since they would be out of date.
type HeadStart struct {
	roster *cert.Roster
	others []ident.Member
	nonce  uint64
	due    time.Time
	// answers has each peer's newest answer, and probes its newest probe. Those in heeded have answered since the last pulse.
	answers, probes map[ident.Member]*pb.PeerMessage
	heeded          []ident.Member
	stock           *catchup.Stock
}

// NewHeadStart returns a HeadStart among the members of a roster. The two numbers must be secret, and new at every start.
func NewHeadStart(self ident.Member, roster *cert.Roster, random [2]uint64) *HeadStart {
	h := &HeadStart{
		roster: roster, nonce: random[0], stock: catchup.NewStock(self, roster, random[1]),
		answers: map[ident.Member]*pb.PeerMessage{}, probes: map[ident.Member]*pb.PeerMessage{},
	}
	for _, m := range roster.Members {
		if m.ID != self {
			h.others = append(h.others, m.ID)
		}
	}
	return h
}

// Logged takes the header of the newest final block in the log, or the zero header if the folder has lost its view. Nothing is fetched before.
func (h *HeadStart) Logged(newest cert.Header) { h.stock.Begin(newest) }

// Receive takes a peer's message.
func (h *HeadStart) Receive(now time.Time, from ident.Member, m *pb.PeerMessage) {
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Probe:
		h.probes[from] = m
	case *pb.PeerMessage_CatchupReply:
		h.stock.Receive(now, from, k.CatchupReply)
	case *pb.PeerMessage_ProbeReply:
		if k.ProbeReply.GetNonce() == h.nonce && !slices.Contains(h.heeded, from) {
			h.answers[from], h.heeded = m, append(h.heeded, from)
			h.stock.Want(now, k.ProbeReply.Commit)
		}
	}
}

// Flush returns what to send. Call it every few milliseconds.
func (h *HeadStart) Flush(now time.Time) (send []Envelope) {
	if !now.Before(h.due) {
		h.due, h.heeded = now.Add(headStartPulse), nil
		send = append(send, Envelope{To: h.others, Message: probeMessage(h.nonce)})
	}
	for _, request := range h.stock.Poll(now) {
		send = append(send, Envelope{To: []ident.Member{request.To}, Message: catchupMessage(request.Request)})
	}
	return send
}

// End returns the event that hands all over to the replica, before its first Flush.
func (h *HeadStart) End() Event {
	return finished(func(r *Replica) {
		defer func() { *h = HeadStart{} }()   // The driver may keep the event.
		if r.roster().Hash != h.roster.Hash { // The numbers may be those of other members.
			return
		}
		r.restart.nonce = h.nonce
		for _, messages := range []map[ident.Member]*pb.PeerMessage{h.probes, h.answers} {
			for _, from := range slices.Sorted(maps.Keys(messages)) {
				r.receive(from, messages[from])
			}
		}
		r.catchingUp.follower.Take(r.now, h.stock)
	})
}
