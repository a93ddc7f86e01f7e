package lookup

import (
	"cmp"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Evidence spells out a saved change of the plan, a write, or a report that speaks of a link. It returns nil for any
// other entry. The plan, which is that version's or a later one, gives the names. A write needs none.
func Evidence(e *evidence.Entry, l *pb.LinkInfo, p *plan.Plan) *pb.LinkEvidence {
	switch {
	case e.Kind == evidence.KindChange:
		change, _ := PlanChange(e.Body, p) // It is nil only for a later release's.
		return &pb.LinkEvidence{Entry: e.Raw, What: "a signed change of the plan", Change: change}
	case e.Write != nil:
		w := e.Write
		return &pb.LinkEvidence{Entry: e.Raw, Write: evidence.Printable(w), What: fmt.Sprintf("%s signed, with key %d, write %d", w.Application, w.Generation, w.Number)}
	case e.Report != nil && l != nil:
		if what := says(e.Report, l, p); what != "" {
			return &pb.LinkEvidence{Entry: e.Raw, What: what}
		}
	}
	return nil
}

// says tells what a report last says of either end of a link, if anything.
func says(r *evidence.Report, l *pb.LinkInfo, p *plan.Plan) (what string) {
	name := func(sw uint32) string { return cmp.Or(p.Switch(ident.Switch(sw)), new(plan.Switch)).Name }
	isEnd := func(sw uint32, port string) bool {
		return port == l.APort && name(sw) == l.A || port == l.BPort && name(sw) == l.B
	}
	links := r.Links
	for _, o := range r.Observations() {
		if down := o.GetPortDown(); down != nil && isEnd(uint32(r.Switch), down.Port) {
			what = fmt.Sprintf("port %s is down", down.Port)
		} else if o.GetLinkUp() != nil {
			if up := links[0]; isEnd(up.Own.Switch, up.Own.Port) || isEnd(up.Peer.Switch, up.Peer.Port) {
				what = fmt.Sprintf("port %s is up to %s port %s at %s, countersigned", up.Own.Port, name(up.Peer.Switch), up.Peer.Port, up.CostText())
			}
			links = links[1:]
		}
	}
	if what == "" {
		return ""
	}
	return fmt.Sprintf("%s signed, in boot %d, report %d: %s", name(uint32(r.Switch)), r.Boot, r.Seq, what)
}

// A link's event spells out so many of a plan change's edits. One change can wire 25,000 links.
const editsPerLink = 20

// maxEditBytes bounds the edits of any change that is shortened.
const maxEditBytes = 1 << 20

// Shorten cuts short the edits of an event's changes, which as text take several times the room of what was signed.
func Shorten(event *pb.LinkEvent) *pb.LinkEvent {
	for _, e := range event.Evidence {
		size := 0
		for i, edit := range e.Change.GetEdits() {
			if size += len(edit); size > maxEditBytes || event.Link != nil && i == editsPerLink {
				e.Change.Edits = append(e.Change.Edits[:i:i], fmt.Sprintf("and %d more", len(e.Change.Edits)-i))
				break
			}
		}
	}
	return event
}
