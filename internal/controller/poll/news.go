package poll

import (
	"bytes"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// What a switch is owed is the same however it asks, so its own connection uses these too.

// What a message costs to read and answer, and what a key or a page in a record's scope adds.
const (
	MessageWork evidence.Work = 40
	KeyWork     evidence.Work = 8
	PageWork    evidence.Work = 1500
)

// WorkOf returns what it costs to prove a scope, besides MessageWork.
func WorkOf(scope *pb.RecordScope) evidence.Work {
	work := KeyWork * evidence.Work(len(scope.GetEnrolments()))
	if scope.GetPorts() != nil || scope.GetFlows() != nil || scope.GetFloors() || scope.GetStandings() {
		work += PageWork
	}
	return work
}

// Scopes returns the records that answer a switch's query.
func Scopes(p *plan.Plan, sw ident.Switch, q *pb.RecordQuery) (scopes []*pb.RecordScope) {
	if !q.GetNeighbours() {
		return []*pb.RecordScope{q.GetScope()}
	}
	var peers []uint32
	for _, id := range p.LinksOf(sw) {
		peers = append(peers, uint32(p.Link(id).From(sw).Peer))
	}
	slices.Sort(peers)
	for ids := range slices.Chunk(slices.Compact(peers), receipt.MaxEnrolments) {
		scopes = append(scopes, &pb.RecordScope{Enrolments: ids})
	}
	return scopes
}

// Wiring returns the records of a switch's links and neighbours, if it wants those and holds others than the plan's.
func Wiring(p *plan.Plan, sw ident.Switch, holds *pb.Holdings) []*pb.RecordScope {
	if len(holds.GetWiring()) == 0 {
		return nil
	}
	var digest receipt.WiringDigest
	for _, id := range p.LinksOf(sw) {
		wire := p.Link(id).From(sw)
		peer := p.Switch(wire.Peer)
		digest.Add(wire, peer.Generation, peer.Revoked)
	}
	if bytes.Equal(digest[:], holds.Wiring) {
		return nil
	}
	return append([]*pb.RecordScope{{Floors: true}}, Scopes(p, sw, &pb.RecordQuery{Neighbours: true})...)
}

// Convicted lists a view's convicted controllers as pb.Holdings does.
func Convicted(v *view.View) (convicted []uint32) {
	for _, m := range v.Plan().Roster().Members {
		if v.Standing(m.ID).Convicted {
			convicted = append(convicted, uint32(m.ID))
		}
	}
	return convicted
}

// Ousted reports whether a view has a later boot than the switch's own, which another holder of its key may have begun.
func Ousted(v *view.View, sw ident.Switch, holds *pb.Holdings) bool {
	return holds.GetBoot() != 0 && v.Position(sw).Boot > holds.Boot
}

// Contests reports whether an entry that a switch has sent contests its own key, and is still to commit.
func Contests(v *view.View, sw ident.Switch, e *evidence.Entry) bool {
	return e.Contest != nil && ident.Switch(e.Contest.Switch) == sw && v.Screen(e) == nil
}
