package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxQuestions is how many questions go in one request.
	maxQuestions = 256
	askTimeout   = 3 * time.Second
	// A call of many requests keeps bulkWindow of them under way, and fails if none is answered for bulkTimeout.
	bulkWindow, bulkTimeout = 8, 10 * time.Second
	// timePerQuestion is what a controller is allowed for one route before others are asked.
	timePerQuestion = 200 * time.Microsecond
	timePerTable    = 200 * time.Millisecond
)

// NoWaypoint is the Waypoint of a route that no policy covers.
const NoWaypoint = -1

// Pair is the two ends of a route.
type Pair struct{ Src, Dst string }

// Route is the one right route between two switches at a version.
type Route struct {
	AsOf
	// Found is false if there is no route, and then the other fields are empty.
	Found bool
	Cost  uint64
	// Path is the switches in order. Under a policy, one may be there twice.
	Path []string
	// Ports[i] is the port by which the route leaves Path[i].
	Ports []string
	// Waypoint is the index in Path of the switch that satisfies the policy, or NoWaypoint.
	Waypoint int
	// Unvouched has the index in Ports of each link whose two ends have fallen silent. It may have been
	// cut unnoticed, but there is no route with fewer such links.
	Unvouched []int
	// Under a policy of several roles, Waypoint is for the first, and FurtherWaypoints for the others.
	FurtherWaypoints []int
}

// Route returns the route from src to dst under the plan's policies.
func (c *Client) Route(ctx context.Context, src, dst string, options ...ReadOption) (Route, error) {
	return c.RouteAround(ctx, src, dst, nil, options...)
}

// RouteAround returns the route that src and dst would have if some switches and links were down.
func (c *Client) RouteAround(ctx context.Context, src, dst string, avoid *Avoid, options ...ReadOption) (Route, error) {
	answer, asOf, err := c.answer(ctx, &pb.RouteQuestion{Src: src, Dst: dst, Avoid: avoid.encode()}, options)
	return newRoute(asOf, answer.GetRoute()), err
}

// Routes returns the routes of many pairs, all at one version.
func (c *Client) Routes(ctx context.Context, pairs []Pair, options ...ReadOption) ([]Route, error) {
	questions := make([]*pb.RouteQuestion, len(pairs))
	for i, pair := range pairs {
		questions[i] = &pb.RouteQuestion{Src: pair.Src, Dst: pair.Dst}
		if err := checkNames(questions[i]); err != nil {
			return nil, err
		}
	}
	answers, asOf, err := c.askAll(ctx, questions, gatherOptions(options))
	if err != nil {
		return nil, err
	}
	routes := make([]Route, len(answers))
	for i, answer := range answers {
		if err := lookup.UnknownIn(answer); err != nil {
			return nil, asOf.lacks(err)
		}
		routes[i] = newRoute(asOf, answer.Route)
	}
	return routes, nil
}

func newRoute(asOf AsOf, r *pb.RouteInfo) Route {
	route := Route{asOf, r != nil, r.GetCost(), r.GetPath(), r.GetPorts(), NoWaypoint, nil, nil}
	for _, i := range r.GetFurtherWaypoints() {
		route.FurtherWaypoints = append(route.FurtherWaypoints, int(i))
	}
	for _, i := range r.GetUnvouched() {
		route.Unvouched = append(route.Unvouched, int(i))
	}
	if r != nil && r.Waypoint != nil {
		route.Waypoint = int(*r.Waypoint)
	}
	return route
}

func (c *Client) answer(ctx context.Context, q *pb.RouteQuestion, options []ReadOption) (*pb.RouteAnswer, AsOf, error) {
	if err := checkNames(q); err != nil {
		return nil, AsOf{}, err
	}
	answer, asOf, err := c.askOne(ctx, q, gatherOptions(options))
	if err != nil {
		return nil, asOf, err
	}
	return answer, asOf, asOf.lacks(lookup.UnknownIn(answer))
}

// askOne shares a request with other callers if it can. A question that may take long does not.
func (c *Client) askOne(ctx context.Context, q *pb.RouteQuestion, o readOptions) (*pb.RouteAnswer, AsOf, error) {
	if !q.Table && q.Avoid == nil && !o.special() && o.atLeast <= c.floor.Load() {
		if answer, asOf, err := c.askTogether(ctx, q); err != nil || c.reaches(asOf, o.atLeast) {
			return answer, asOf, err
		}
	}
	answers, asOf, err := c.askAll(ctx, []*pb.RouteQuestion{q}, o)
	if err != nil {
		return nil, asOf, err
	}
	return answers[0], asOf, nil
}

// reaches reports whether an answer that was read with no options follows from a version.
func (c *Client) reaches(asOf AsOf, version uint64) bool {
	return asOf.Version >= version && !c.members.Load().lineage.Skips(version)
}

// checkNames keeps one caller's impossible name from spoiling a request that others share.
func checkNames(q *pb.RouteQuestion) error {
	if n := len(q.Avoid.GetSwitches()) + len(q.Avoid.GetLinks()); n > lookup.MaxAvoided {
		return fmt.Errorf("a question avoids at most %d switches and links, not %d", lookup.MaxAvoided, n)
	}
	names := append([]string{q.Src}, q.Avoid.GetSwitches()...)
	if !q.Table {
		names = append(names, q.Dst)
	}
	for _, l := range q.Avoid.GetLinks() {
		if err := evidence.CheckPort(l.Port); err != nil {
			return fmt.Errorf("%w: %w", ErrNotFound, err)
		}
		names = append(names, l.Switch)
	}
	if q.At != "" {
		names = append(names, q.At)
	}
	for _, name := range names {
		if err := netfile.CheckName(name); err != nil {
			return fmt.Errorf("%w: switch name: %w", ErrNotFound, err)
		}
	}
	return nil
}

// askAll returns the agreed answers to questions, all at one version.
func (c *Client) askAll(ctx context.Context, questions []*pb.RouteQuestion, o readOptions) ([]*pb.RouteAnswer, AsOf, error) {
	if !o.special() && queueOf(questions) == quickQueue {
		if agreed, asOf, ok := c.askNearby(ctx, questions); ok && c.reaches(asOf, o.atLeast) {
			return agreed, asOf, nil
		}
	}
	answers := make([]*pb.RouteAnswer, len(questions))
	asOf, err := c.derived(ctx, o, withoutFlows,
		func(ctx context.Context, h head) (stamp, error) { return c.agreeOnAll(ctx, h, questions, answers) },
		func(ctx context.Context, n *provedNetwork) error {
			a := n.routers.Answerer(n.view)
			for i := 0; i < len(questions) && ctx.Err() == nil; i++ {
				answers[i] = proto.CloneOf(a.Answer(questions[i]))
			}
			return ctx.Err()
		})
	return answers, asOf, err
}

// agreeOnAll has the controllers sign the answers, in as many requests as it takes.
func (c *Client) agreeOnAll(ctx context.Context, h head, questions []*pb.RouteQuestion, answers []*pb.RouteAnswer) (of stamp, _ error) {
	timeout := askTimeout
	if len(questions) > maxQuestions {
		defer c.keep(h)()
		timeout = bulkTimeout
	} else {
		h = h.once()
	}
	group, ctx := errgroup.WithContext(ctx)
	var lastAnswer atomic.Pointer[time.Time]
	// A request waits for the one that was a window before it. A swamped controller serves by lot, so
	// an unlucky request would never have its turn if new ones kept coming.
	var window [bulkWindow]chan struct{}
	for from := 0; from == 0 || from < len(questions) && ctx.Err() == nil; from += maxQuestions {
		place, done := &window[from/maxQuestions%bulkWindow], make(chan struct{})
		if *place != nil {
			<-*place
		}
		*place = done
		group.Go(func() error {
			defer close(done)
			some := questions[from:min(from+maxQuestions, len(questions))]
			for {
				before := lastAnswer.Load()
				limited, cancel := context.WithTimeout(ctx, timeout)
				agreed, err := c.agree(limited, h, h.inOrder(queueOf(some), timeFor(some)), some, nil)
				if cancel(); err == nil {
					if copy(answers[from:], agreed.Answers); lastAnswer.Swap(new(time.Now())) == nil {
						of = stampOf(agreed)
					}
					return nil
				}
				// Once the call is under way it waits out an outage, but not for a version that has gone.
				last := lastAnswer.Load()
				if last == nil || time.Since(*last) >= bulkTimeout || last == before && errors.Is(err, errGone) || !elapsed.Pause(ctx, retryPause) {
					return err
				}
			}
		})
	}
	cut := ctx.Err() // Requests may have been left unsent.
	if err := cmp.Or(group.Wait(), cut); err != nil {
		return stamp{}, err
	}
	return of, nil
}
