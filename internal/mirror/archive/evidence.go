package archive

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (b block) proof() *pb.VersionProof { return versions.Proofs(b.run)[b.place] }

// event returns what a block says of a link, or with no link of the plan, and the proof that
// the block says so. The plan, which is that version's or a later one, gives the names.
func (b block) event(l *pb.LinkInfo, p *plan.Plan) *pb.LinkEvent {
	event := &pb.LinkEvent{Version: b.made, Time: timestamppb.New(time.UnixMicro(b.header.Time)), Link: l, Proof: b.proof()}
	for _, id := range cert.EntryIDs(b.Entries) {
		event.EntryIds = append(event.EntryIds, id[:])
	}
	for _, raw := range b.Entries {
		if e, err := evidence.Parse(raw); err == nil && e.Write == nil {
			if said := lookup.Evidence(e, l, p); said != nil {
				event.Evidence = append(event.Evidence, said)
			}
		}
	}
	return event
}

// Evidence returns the changes of the plan that made the version, and the reports on some links. A change of the plan
// stands for the links that it changes too.
func (s Stop) Evidence(links []*pb.LinkInfo) (events []*pb.LinkEvent) {
	for _, b := range s.blocks {
		about := links
		if catchup.ChangesPlan(b.Block) {
			about = []*pb.LinkInfo{nil}
		}
		for _, l := range about {
			if event := b.event(l, s.View.Plan()); len(event.Evidence) > 0 {
				events = append(events, lookup.Shorten(event))
			}
		}
	}
	return events
}
