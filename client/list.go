package client

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A watch of services rests for listRest times as long as a list took, and for listEvery at least.
const listEvery, listRest = 250 * time.Millisecond, 4

// ListServices returns all of an application's saved services by name, each with its revision and how it stands. Each page of
// 10,000 is what f+1 controllers signed alike. The tag is that of the first page, and later ones may be of later versions.
func (c *Client) ListServices(ctx context.Context, application string, options ...ReadOption) ([]*ServiceStatus, AsOf, error) {
	grant, asOf, err := c.Grant(ctx, application, options...)
	if err != nil {
		return nil, asOf, err
	}
	var all []*ServiceStatus
	for next, first := "", true; first || next != ""; first = false {
		page, of, err := c.census(ctx, &pb.ServicesQuestion{Application: grant.Name, Limit: lookup.MaxServices, Page: next}, options)
		if err != nil {
			return nil, of, err
		}
		if page.NextPage != "" && page.NextPage <= next {
			return nil, of, errors.New("the pages of services do not go forward")
		}
		if first {
			asOf = of
		}
		all, next, asOf.Stale = append(all, page.Listed...), page.NextPage, asOf.Stale || of.Stale
	}
	return all, asOf, nil
}

// ServicesUpdate is what differs from a watch's update before.
type ServicesUpdate struct {
	AsOf
	Changed []*ServiceStatus
	Removed []string
}

// WatchServices yields all of an application's services, and then those that change, in what they are or in how they stand.
// It compares one list with the next, so it may miss a state that is soon over. While it gets no answer, it yields
// the last version tagged stale. It ends with an error: the context's, or why it could not begin.
func (c *Client) WatchServices(ctx context.Context, application string) iter.Seq2[ServicesUpdate, error] {
	return func(yield func(ServicesUpdate, error) bool) {
		ctx, cancel := c.untilClosed(ctx)
		defer cancel()
		var known map[string]*ServiceStatus
		var last AsOf
		for {
			began := time.Now()
			list, asOf, err := c.ListServices(ctx, application)
			u := ServicesUpdate{AsOf: asOf}
			switch {
			case err == nil:
				known = u.compare(known, list)
			case known == nil || !errors.Is(err, ErrUnavailable):
				yield(ServicesUpdate{}, err)
				return
			default:
				u.AsOf = stamp{last.Version, last.Root, last.Time.UnixMicro()}.tag(true, 0)
			}
			rest := max(listEvery, listRest*time.Since(began))
			if news := last.Version == 0 || u.Stale != last.Stale || len(u.Changed)+len(u.Removed) > 0; news && !yield(u, nil) {
				return
			}
			if last = u.AsOf; err != nil {
				rest = listEvery
			}
			if !elapsed.Pause(ctx, rest) {
				yield(ServicesUpdate{}, ctx.Err())
				return
			}
		}
	}
}

// compare fills in what differs from the known services, and returns those that are known then.
func (u *ServicesUpdate) compare(known map[string]*ServiceStatus, list []*ServiceStatus) map[string]*ServiceStatus {
	listed := make(map[string]*ServiceStatus, len(list))
	for _, s := range list {
		if listed[s.Name] = s; !proto.Equal(s, known[s.Name]) {
			u.Changed = append(u.Changed, s)
		}
		delete(known, s.Name)
	}
	u.Removed = slices.Sorted(maps.Keys(known))
	return listed
}
