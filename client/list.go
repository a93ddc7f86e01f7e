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

const (
	// A watch of services rests for listRest times as long as a list took, from listEvery to longestRest.
	listEvery, listRest, longestRest = 250 * time.Millisecond, 4, time.Second
	// A watch is stale if its last list took longer than listGood, or ended longer ago.
	listGood = 2 * time.Second
)

// ListServices returns all of an application's saved services at one version, by name, each with its revision and how it stands.
// They are vouched for as those of Services are.
func (c *Client) ListServices(ctx context.Context, application string, options ...ReadOption) (all []*ServiceStatus, asOf AsOf, err error) {
	grant, asOf, err := c.Grant(ctx, application, options...)
	if err != nil {
		return nil, asOf, err
	}
	return c.listOf(ctx, options, everyPage(grant.Name))
}

// PlannedServices is ListServices for the operators' services.
func (c *Client) PlannedServices(ctx context.Context, options ...ReadOption) ([]*ServiceStatus, AsOf, error) {
	return c.listOf(ctx, options, everyPage(""))
}

// ServicesVia returns the services of every owner that start at, end at or cross a switch, or only one of its ports, by APPLICATION/NAME.
// A path counts even while it is cut, and so does a backup in use. It fails with ErrNotFound for a port that has no link and no service.
func (c *Client) ServicesVia(ctx context.Context, sw, port string, options ...ReadOption) ([]*ServiceStatus, AsOf, error) {
	if known, asOf, err := c.Conditions(ctx, sw, options...); err != nil {
		return nil, asOf, err
	} else if known.NotFinalized { // A controller of the last release would pass over the filter, too.
		return nil, asOf, errors.New("no service's path is known until the upgrade is finalized")
	}
	all, asOf, err := c.listOf(ctx, options, func(from string) *pb.ServicesQuestion {
		return &pb.ServicesQuestion{Filter: &pb.ServiceFilter{Via: sw, ViaPort: port}, Limit: lookup.MaxServices, Page: from}
	})
	if err == nil && len(all) == 0 && port != "" {
		_, _, err = c.Link(ctx, sw, port, options...)
	}
	return all, asOf, err
}

// pager gives the question for the page that begins with a name, or for a later one. It gives nil if no more are wanted.
type pager func(from string) *pb.ServicesQuestion

func everyPage(application string) pager {
	return func(from string) *pb.ServicesQuestion {
		return &pb.ServicesQuestion{Application: application, All: application == "", Limit: lookup.MaxServices, Page: from}
	}
}

// pagesWith covers some sorted names. Each page begins with one of them, and is no longer than the rest.
func pagesWith(application string, names []string) pager {
	return func(from string) *pb.ServicesQuestion {
		i, _ := slices.BinarySearch(names, from)
		if i == len(names) {
			return nil
		}
		return &pb.ServicesQuestion{Application: application, Limit: uint32(min(len(names)-i, lookup.MaxServices)), Page: names[i]}
	}
}

func (c *Client) listOf(ctx context.Context, options []ReadOption, pages pager) (all []*ServiceStatus, asOf AsOf, err error) {
	asOf, err = c.derived(ctx, gatherOptions(options), wholeView,
		func(ctx context.Context, h head) (of stamp, err error) {
			defer c.keep(h)()
			timeout := c.proofTimeout(h)
			all, err = pages.all(func(q *pb.ServicesQuestion) (page *Services, err error) {
				page, of, err = c.agreeOnServices(ctx, h, q, timeout)
				timeout = max(timeout, bulkTimeout) // To start again would lose the pages so far.
				return page, err
			})
			return of, err
		},
		func(ctx context.Context, n *provedNetwork) (err error) {
			all, err = pages.all(func(q *pb.ServicesQuestion) (*Services, error) { return n.census.Take(ctx, n.view, q) })
			return err
		})
	if err != nil {
		return nil, asOf, err
	}
	return all, asOf, nil
}

func (pages pager) all(ask func(*pb.ServicesQuestion) (*Services, error)) (all []*ServiceStatus, _ error) {
	for q := pages(""); q != nil; {
		page, err := ask(q)
		if err != nil {
			return nil, err
		}
		if all = append(all, page.Listed...); page.NextPage == "" {
			return all, nil
		}
		if page.NextPage <= q.Page {
			return nil, errors.New("the pages of services do not go forward")
		}
		q = pages(page.NextPage)
	}
	return all, nil
}

// ServicesUpdate is what differs from a watch's update before.
type ServicesUpdate struct {
	AsOf
	Changed []*ServiceStatus
	Removed []string
}

// WatchServices yields all of an application's services, and then those that change, in what they are or in how they stand.
// It compares one list with the next, so it may miss a state that is soon over. A list that took over two seconds is tagged stale,
// and so is the last version, once no list has come for that long. It ends with an error: the context's, ErrDenied, or why it could not begin.
func (c *Client) WatchServices(ctx context.Context, application string) iter.Seq2[ServicesUpdate, error] {
	return func(yield func(ServicesUpdate, error) bool) {
		ctx, cancel := c.untilClosed(ctx)
		defer cancel()
		var known map[string]*ServiceStatus
		var last AsOf
		give := func(u ServicesUpdate) bool {
			news := last.Version == 0 || u.Stale != last.Stale || len(u.Changed)+len(u.Removed) > 0
			last = u.AsOf
			return !news || yield(u, nil)
		}
		for rest := time.Duration(0); ; {
			next := make(chan listing, 1)
			go func() { next <- c.listAfter(ctx, rest, application) }()
			var l listing
			select {
			case l = <-next:
			case <-time.After(listGood):
				if known != nil && !give(ServicesUpdate{AsOf: last.aged()}) {
					return
				}
				l = <-next
			}
			u := ServicesUpdate{AsOf: l.asOf}
			switch rest = listEvery; {
			case l.err == nil:
				known, rest = u.compare(known, l.services), min(max(listEvery, listRest*l.took), longestRest)
			case known == nil || !errors.Is(l.err, ErrUnavailable) || errors.Is(l.err, ErrDenied):
				yield(ServicesUpdate{}, l.err)
				return
			default:
				u.AsOf = last.aged()
			}
			if !give(u) {
				return
			}
		}
	}
}

// listing is the outcome of one of a watch's lists.
type listing struct {
	services []*ServiceStatus
	asOf     AsOf
	took     time.Duration
	err      error
}

func (c *Client) listAfter(ctx context.Context, rest time.Duration, application string) (l listing) {
	if !elapsed.Pause(ctx, rest) {
		return listing{err: ctx.Err()}
	}
	began := time.Now()
	l.services, l.asOf, l.err = c.ListServices(ctx, application)
	if l.took = elapsed.Between(began, time.Now()); l.took > listGood {
		l.asOf = l.asOf.aged()
	}
	if l.err == nil && l.asOf.Stale && c.mirror != nil {
		l.err = c.mirrorDenied(ctx)
	}
	return l
}

// mirrorDenied returns ErrDenied if the mirror is stale because the controllers refuse it. It says so only to a watch.
func (c *Client) mirrorDenied(ctx context.Context) error {
	for _, err := range c.Watch(ctx, AsOf{}, false) {
		if errors.Is(err, ErrDenied) {
			return err
		}
		break
	}
	return nil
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
