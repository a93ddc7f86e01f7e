package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wording proves the evidence in one answer of a mirror, and spells it out afresh from what was signed. The mirror's own
// text is dropped and not compared, since another release may choose other words.
type wording struct {
	*Client
	// asked is nil unless the answer is to History.
	asked *pb.HistoryRequest
	// plan gives the names. It is that of a version, and nil until an entry needs it.
	plan    *plan.Plan
	version uint64
}

// explain is check for the events that made one version.
func (w *wording) explain(ctx context.Context, version uint64, events []*LinkEvent) error {
	for _, e := range events {
		if e.Version != version {
			return w.caught(w.mirror, fmt.Errorf("it explains version %d by version %d", version, e.Version))
		}
	}
	return w.check(ctx, events)
}

func (w *wording) check(ctx context.Context, events []*LinkEvent) error {
	for _, event := range events {
		lie := checkEvent(w.members.Load().lineage, event)
		if lie == nil {
			if err := w.fetchNames(ctx, event); err != nil {
				return err
			}
			lie = w.spell(event)
		}
		if lie != nil {
			return w.caught(w.mirror, fmt.Errorf("the event at version %d: %w", event.Version, lie))
		}
	}
	return nil
}

// fetchNames gets a proved plan that is no older than an event, if that needs one.
func (w *wording) fetchNames(ctx context.Context, event *LinkEvent) error {
	if w.asked.GetApplication() != "" || len(event.Evidence) == 0 || w.plan != nil && w.version >= event.Version {
		return nil
	}
	asOf, err := w.aboutPlan(ctx, []ReadOption{AtLeast(event.Version)}, func(_ context.Context, _ head, p *plan.Plan, _ stamp) error {
		w.plan = p
		return nil
	})
	w.version = asOf.Version
	return err
}

func (w *wording) spell(event *LinkEvent) error {
	if l := event.Link; w.asked != nil && !isAt(l, w.asked.Switch, w.asked.Port) {
		return errors.New("it is of a link that was not asked for")
	}
	for i, given := range event.Evidence {
		entry, err := evidence.Parse(given.Entry)
		if err != nil {
			return err
		}
		var own *pb.LinkEvidence
		if w.wants(entry.Write) {
			own = lookup.Evidence(entry, event.Link, w.plan)
		}
		if own == nil {
			return errors.New("its evidence is of something else")
		}
		if !proto.Equal(own.Write, given.Write) {
			return errors.New("its write is not the one that was signed")
		}
		if event.Evidence[i] = own; own.Write != nil {
			own.Outcome = given.Outcome
		}
	}
	if !w.asked.GetAllEdits() {
		lookup.Shorten(event)
	}
	return nil
}

// isAt reports whether a link ends at a port. No link goes with no port.
func isAt(l *pb.LinkInfo, sw, port string) bool {
	if l == nil || sw+port == "" {
		return l == nil && sw+port == ""
	}
	return l.A == sw && l.APort == port || l.B == sw && l.BPort == port
}

// wants reports whether a write was asked for, or for nil whether other entries were.
func (w *wording) wants(write *pb.Write) bool {
	application, service := w.asked.GetApplication(), w.asked.GetService()
	if write == nil || application == "" {
		return write == nil && application == ""
	}
	return write.Application == application && slices.ContainsFunc(write.Operations, func(o *pb.Operation) bool {
		return service == "" || o.Put.GetName()+o.Remove == service
	})
}
