package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// LinkEvent is a change of a link or of the plan, with the signed entries that caused it.
type LinkEvent = pb.LinkEvent

// RouteEvent is a route at a past version and, if it changed there, why.
type RouteEvent = pb.RouteEvent

// ServiceChange is how a service stood from one time until its next change, and why.
type ServiceChange = pb.ServiceChange

// PlanHistory is History for the changes of the plan. Its events have no link, and their evidence gives
// each change's edits, signers and note.
func (c *Client) PlanHistory(ctx context.Context, before uint64, limit int) (History, error) {
	return c.history(ctx, &pb.HistoryRequest{Plan: true, Before: before, AllEdits: true}, limit)
}

// WriteHistory is History for an application's saved writes, refused and superseded ones too, or only those that name a service.
// The writes are proved, and their outcomes are the mirror's word.
func (c *Client) WriteHistory(ctx context.Context, application, service string, before uint64, limit int) (History, error) {
	return c.history(ctx, &pb.HistoryRequest{Application: application, Service: service, Before: before}, limit)
}

// RouteHistory asks an archiving mirror how a route changed in a span of up to an hour. It yields the route as
// it was found at the start, each change with its causes, and the route at the last version searched. Across
// a gap in the archive it yields such a last and a found route too. Unless the final event is Complete,
// the rest of the span was not searched.
//
// The signed reports and plan changes are proved to be in a certified block of their version. The routes, and
// that no change is left out, are the mirror's word.
func (c *Client) RouteHistory(ctx context.Context, src, dst string, since, until time.Time) iter.Seq2[*RouteEvent, error] {
	request := &pb.RouteHistoryRequest{Src: src, Dst: dst, Since: timestamppb.New(since), Until: timestamppb.New(until)}
	return explained(ctx, c, func(ctx context.Context) (*connect.ServerStreamForClient[RouteEvent], error) {
		return c.mirror.api.RouteHistory(ctx, request)
	})
}

// ServiceHistory asks an archiving mirror how a service's state and path changed in a span of up to a day, and yields each change,
// oldest first. An application's service is named APPLICATION/NAME. A time of which nothing is known has the state "unknown".
// As in RouteHistory, the evidence is proved, and the rest is the mirror's word. It fails with ErrNotFound if the span shows no such service.
func (c *Client) ServiceHistory(ctx context.Context, name string, since, until time.Time) iter.Seq2[*ServiceChange, error] {
	request := &pb.ServiceHistoryRequest{Name: name, Since: timestamppb.New(since), Until: timestamppb.New(until)}
	if application, own, qualified := strings.Cut(name, "/"); qualified {
		request.Application, request.Name = application, own
	}
	return explained(ctx, c, func(ctx context.Context) (*connect.ServerStreamForClient[ServiceChange], error) {
		return c.mirror.api.ServiceHistory(ctx, request)
	})
}

// VersionAt asks an archiving mirror which version was the newest at some time. That is the mirror's word.
func (c *Client) VersionAt(ctx context.Context, at time.Time) (version uint64, err error) {
	err = c.search(ctx, func(ctx context.Context) error {
		found, err := c.mirror.api.VersionAt(ctx, &pb.VersionAtRequest{Time: timestamppb.New(at)})
		if version = found.GetVersion(); err == nil && version == 0 { // A read would take that for the newest.
			return c.caught(c.mirror, errors.New("it names no version"))
		}
		return c.mirror.failed(err)
	})
	return version, err
}

// notArchived is a mirror's word that its archive has no such thing.
type notArchived struct{ error }

func (e notArchived) Unwrap() []error { return []error{e.error, ErrNotFound} }

// explained yields a mirror's stream of changes, each once its evidence is proved.
func explained[M any, P interface {
	*M
	GetVersion() uint64
	GetEvidence() []*LinkEvent
}](ctx context.Context, c *Client, open func(context.Context) (*connect.ServerStreamForClient[M], error)) iter.Seq2[P, error] {
	return func(yield func(P, error) bool) {
		wanted, words := true, wording{Client: c}
		err := c.search(ctx, func(ctx context.Context) error {
			stream, err := open(ctx)
			if err != nil {
				return c.mirror.failed(err)
			}
			context.AfterFunc(ctx, func() { _ = stream.Close() })
			for wanted && stream.Receive() {
				change := P(stream.Msg())
				if err := words.explain(ctx, change.GetVersion(), change.GetEvidence()); err != nil {
					return err
				}
				wanted = yield(change, nil)
			}
			if err = c.mirror.failed(stream.Err()); connect.CodeOf(err) == connect.CodeNotFound {
				return notArchived{err}
			}
			return err
		})
		if wanted && err != nil {
			yield(nil, err)
		}
	}
}

// History is some of the changes of a link, newest first.
type History struct {
	Events []*LinkEvent
	// Missing lists the versions that the archive lacks, among those searched.
	Missing []*pb.VersionRange
	// Next is 0 if there is nothing older to search, and otherwise the before of the next call.
	Next uint64
	// Version is the mirror's newest, with its Stale and Age as in AsOf. If it is stale, there may be later changes.
	Version uint64
	Stale   bool
	Age     time.Duration
}

// History asks an archiving mirror for up to about limit changes of the link at a port, at versions
// below before, or at any for 0. Each event's evidence is proved to be in a certified block of its
// version and time. That no event is left out is the mirror's word. It fails with ErrNotFound for a port
// that has no link, and had none in the archive.
func (c *Client) History(ctx context.Context, sw, port string, before uint64, limit int) (History, error) {
	h, err := c.history(ctx, &pb.HistoryRequest{Switch: sw, Port: port, Before: before, Recoveries: true}, limit)
	if err != nil || len(h.Events) > 0 || h.Next != 0 {
		return h, err
	}
	if _, _, err = c.Link(ctx, sw, port); errors.Is(err, ErrNotFound) && before != 0 {
		_, err = c.History(ctx, sw, port, 0, 1)
	}
	if err != nil {
		return History{}, err
	}
	return h, nil
}

func (c *Client) history(ctx context.Context, request *pb.HistoryRequest, limit int) (History, error) {
	h, floor := History{Next: request.Before}, c.floor.Load()
	words := wording{Client: c, asked: request}
	err := c.search(ctx, func(ctx context.Context) error {
		for first := true; first || h.Next != 0 && len(h.Events) < limit; first = false {
			request.Before, request.Limit = h.Next, uint32(max(limit-len(h.Events), 1))
			page, err := c.mirror.api.History(ctx, request)
			if err != nil {
				return c.mirror.failed(err)
			}
			if h.Next != 0 && page.Next >= h.Next {
				return c.caught(c.mirror, errors.New("its pages do not go back in time"))
			}
			if err := words.check(ctx, page.Events); err != nil {
				return err
			}
			if tag := c.relay(page.AsOf, [32]byte{}, page.AsOf.GetVersion() < floor); first {
				h.Version, h.Stale, h.Age = tag.Version, tag.Stale, tag.Age
			}
			h.Events, h.Missing, h.Next = append(h.Events, page.Events...), append(h.Missing, page.Missing...), page.Next
		}
		return nil
	})
	if err != nil {
		return History{}, err
	}
	return h, nil
}

func checkEvent(lineage *cert.Lineage, event *LinkEvent) error {
	header, version, err := lineage.VerifyWork(event.Proof)
	if err != nil {
		return err
	}
	ids := make([]ident.Hash, len(event.EntryIds))
	for i, id := range event.EntryIds {
		if ids[i], err = ident.HashOf(id); err != nil {
			return err
		}
	}
	listed := header.Entries == cert.ListHash(ids) || len(ids) == 0 && lineage.IsOrdered(header)
	if version != event.Version || header.Time != event.Time.AsTime().UnixMicro() || !listed {
		return errors.New("its proof is of another block")
	}
	for _, e := range event.Evidence {
		if !slices.Contains(ids, ident.Sum(e.Entry)) {
			return errors.New("its evidence is not in the block")
		}
	}
	return nil
}
