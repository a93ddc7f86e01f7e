package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The end that reports a link tells the other when it is saved, which spares a home a query and a proof for
// each link-up. The word is not signed, and needs no trust: a neighbour that would lie in it could as well
// refuse the handshake, and so could whoever can forge it on the wire. It only ends the waiting. A tag is
// still certified on proof alone, and the next survey checks the port.

// tellSaved sends the word for the statement that this end has just seen proved.
func (ps *portSet) tellSaved(p *port) {
	saved := &pb.LinkSaved{To: wireEnd(p.peer), Version: ps.stream.newest.version}
	ps.out.Frames = append(ps.out.Frames, Frame{p.name, encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Saved{Saved: saved}})})
}

// awaitSaved starts the wait of an end that has countersigned.
func (ps *portSet) awaitSaved(p *port) {
	if len(p.waiting) == 0 {
		ps.retry(p, checkLimit)
	} else {
		ps.retry(p, checkAfter)
	}
}

func (ps *portSet) savedSeen(p *port, saved *pb.LinkSaved) {
	switch {
	case p.phase != checking || p.seq != 0 || saved.To == nil || fact.EndOf(saved.To) != ps.stream.end(p):
	case len(p.waiting) == 0 && !ps.nearLimit():
		ps.enter(p, settled)
		p.hearsay = true
	case ps.atMostEvery(checkAfter, &p.askedAt):
		ps.askOne(&pb.RecordQuery{MinVersion: saved.Version, Scope: &pb.RecordScope{Ports: &pb.PortSpan{First: p.name, Last: p.name}}})
	}
}

// demandProof has a port that is settled on its neighbour's word wait for a record, and ask for one after a while.
func (ps *portSet) demandProof(p *port, after time.Duration) {
	if p.hearsay {
		ps.enter(p, checking)
	}
	if p.phase == checking && (p.retryAt.IsZero() || p.retryAt.Sub(ps.now) > after) {
		ps.retry(p, after)
	}
}
