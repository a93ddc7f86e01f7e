package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// LinkEvent is a change of a link or of the plan, with the signed entries that caused it.
type LinkEvent = pb.LinkEvent

// RouteEvent is a route at a past version and, if it changed there, why.
type RouteEvent = pb.RouteEvent

// PlanHistory is History for the changes of the plan. Its events have no link, and their evidence gives
// each change's edits, signers and note.
func (c *Client) PlanHistory(ctx context.Context, before uint64, limit int) (History, error) {
	return c.history(ctx, &pb.HistoryRequest{Plan: true, Before: before}, limit)
}

// RouteHistory asks an archiving mirror how a route changed in a span of up to an hour. It yields the route as
// it was found at the start, each change with its causes, and the route at the last version searched. Across
// a gap in the archive it yields such a last and a found route too.
//
// The signed reports and plan changes are proved to be in a certified block of their version. The routes, and
// that no change is left out, are the mirror's word.
func (c *Client) RouteHistory(ctx context.Context, src, dst string, since, until time.Time) iter.Seq2[*RouteEvent, error] {
	return func(yield func(*RouteEvent, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := c.meetArchive(ctx); err != nil {
			yield(nil, err)
			return
		}
		stream, err := c.mirror.api.RouteHistory(ctx, &pb.RouteHistoryRequest{Src: src, Dst: dst, Since: timestamppb.New(since), Until: timestamppb.New(until)})
		if err != nil {
			yield(nil, c.mirror.failed(err))
			return
		}
		context.AfterFunc(ctx, func() { _ = stream.Close() })
		for stream.Receive() {
			event := stream.Msg()
			err := c.checkEvents(event.Evidence)
			for _, e := range event.Evidence {
				if err == nil && e.Version != event.Version {
					err = c.caught(c.mirror, fmt.Errorf("it explains version %d by version %d", event.Version, e.Version))
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(event, nil) {
				return
			}
		}
		if err := stream.Err(); err != nil {
			yield(nil, c.mirror.failed(err))
		}
	}
}

// meetArchive brings the lineage up to the mirror's, so that its proofs can be checked.
func (c *Client) meetArchive(ctx context.Context) error {
	if c.mirror == nil {
		return errNoMirror
	}
	_, err := c.currentHead(ctx)
	return err
}

func (c *Client) checkEvents(events []*LinkEvent) error {
	for _, event := range events {
		if err := checkEvent(c.members.Load().lineage, event); err != nil {
			return c.caught(c.mirror, fmt.Errorf("the event at version %d: %w", event.Version, err))
		}
	}
	return nil
}

// History is some of the changes of a link, newest first.
type History struct {
	Events []*LinkEvent
	// Missing lists the versions that the archive lacks, among those searched.
	Missing []*pb.VersionRange
	// Next is 0 if there is nothing older to search, and otherwise the before of the next call.
	Next uint64
}

// History asks an archiving mirror for up to about limit changes of the link at a port, at versions
// below before, or at any for 0. Each event's evidence is proved to be in a certified block of its
// version and time. That no event is left out is the mirror's word.
func (c *Client) History(ctx context.Context, sw, port string, before uint64, limit int) (History, error) {
	return c.history(ctx, &pb.HistoryRequest{Switch: sw, Port: port, Before: before}, limit)
}

func (c *Client) history(ctx context.Context, request *pb.HistoryRequest, limit int) (History, error) {
	if err := c.meetArchive(ctx); err != nil {
		return History{}, err
	}
	for h := (History{Next: request.Before}); ; {
		request.Before, request.Limit = h.Next, uint32(max(limit-len(h.Events), 1))
		page, err := c.mirror.api.History(ctx, request)
		if err != nil {
			return History{}, c.mirror.failed(err)
		}
		if h.Next != 0 && page.Next >= h.Next {
			return History{}, c.caught(c.mirror, errors.New("its pages do not go back in time"))
		}
		if err := c.checkEvents(page.Events); err != nil {
			return History{}, err
		}
		h = History{append(h.Events, page.Events...), append(h.Missing, page.Missing...), page.Next}
		if h.Next == 0 || len(h.Events) >= limit {
			return h, nil
		}
	}
}

func checkEvent(lineage *cert.Lineage, event *LinkEvent) error {
	header, err := lineage.VerifyVersion(event.Proof)
	if err != nil {
		return err
	}
	ids := make([]ident.Hash, len(event.EntryIds))
	for i, id := range event.EntryIds {
		if ids[i], err = ident.HashOf(id); err != nil {
			return err
		}
	}
	if header.Version() != event.Version || header.Time != event.Time.AsTime().UnixMicro() || header.Entries != cert.ListHash(ids) {
		return errors.New("its proof is of another block")
	}
	for _, e := range event.Evidence {
		if !slices.Contains(ids, ident.Sum(e.Entry)) {
			return errors.New("its evidence is not in the block")
		}
	}
	return nil
}
