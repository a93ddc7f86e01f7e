package client

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/lookup"
	"github.com/cairn-sdn/cairn/internal/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxQuestions is how many questions go in one request.
	maxQuestions = 256
	askTimeout   = 3 * time.Second
	// timePerQuestion is what a controller is allowed for one route before others are asked.
	timePerQuestion = 200 * time.Microsecond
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
}

// Packet is a packet on its way from Src to Dst.
type Packet struct {
	Src, Dst string
	// At is the switch that holds it; Src by default.
	At string
	// PastWaypoint says that it has been through the switch that its policy demands.
	PastWaypoint bool
}

// Hop is where a switch sends a Packet.
type Hop struct {
	AsOf
	// Found is false if there is no route, and then the other fields are empty.
	Found bool
	// Port leads to the switch Next. Both are empty if the packet has arrived.
	Port, Next string
	// Target ends the segment that the packet leaves in: its waypoint or its destination.
	Target string
	// PastWaypoint is what to ask with at Next.
	PastWaypoint bool
	// Unvouched says that the rest of the way crosses a link whose two ends have fallen silent.
	Unvouched bool
}

// Route returns the route from src to dst under the plan's policies.
func (c *Client) Route(ctx context.Context, src, dst string, options ...ReadOption) (Route, error) {
	answer, asOf, err := c.answer(ctx, &pb.RouteQuestion{Src: src, Dst: dst}, options)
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
		if err := unknownSwitch(answer); err != nil {
			return nil, err
		}
		routes[i] = newRoute(asOf, answer.Route)
	}
	return routes, nil
}

// NextHop returns where the switch that holds a packet must send it.
func (c *Client) NextHop(ctx context.Context, p Packet, options ...ReadOption) (Hop, error) {
	if p.At == "" {
		p.At = p.Src
	}
	answer, asOf, err := c.answer(ctx, &pb.RouteQuestion{Src: p.Src, Dst: p.Dst, At: p.At, PastWaypoint: p.PastWaypoint}, options)
	hop := answer.GetHop()
	return Hop{asOf, hop != nil, hop.GetPort(), hop.GetNext(), hop.GetTarget(), hop.GetPastWaypoint(), hop.GetUnvouched()}, err
}

func newRoute(asOf AsOf, r *pb.RouteInfo) Route {
	route := Route{asOf, r != nil, r.GetCost(), r.GetPath(), r.GetPorts(), NoWaypoint, nil}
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
	ask := c.askTogether
	if o := gatherOptions(options); o.at != 0 || o.from != "" || o.atLeast > c.members.Load().newest.Load() {
		ask = func(ctx context.Context, q *pb.RouteQuestion) (*pb.RouteAnswer, AsOf, error) {
			answers, asOf, err := c.askAll(ctx, []*pb.RouteQuestion{q}, o)
			if err != nil {
				return nil, asOf, err
			}
			return answers[0], asOf, nil
		}
	}
	answer, asOf, err := ask(ctx, q)
	if err != nil {
		return nil, asOf, err
	}
	return answer, asOf, unknownSwitch(answer)
}

// checkNames keeps one caller's impossible name from spoiling a request that others share.
func checkNames(q *pb.RouteQuestion) error {
	names := []string{q.Src, q.Dst}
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

func unknownSwitch(answer *pb.RouteAnswer) error {
	if answer.Unknown != nil {
		return lookup.UnknownSwitch(*answer.Unknown)
	}
	return nil
}

// askAll returns the agreed answers to questions, all at one version.
func (c *Client) askAll(ctx context.Context, questions []*pb.RouteQuestion, o readOptions) ([]*pb.RouteAnswer, AsOf, error) {
	if o.at == 0 && o.from == "" && len(questions) <= nearbyQuestions {
		if agreed, asOf, ok := c.askNearby(ctx, questions, o.atLeast); ok {
			return agreed, asOf, nil
		}
	}
	answers := make([]*pb.RouteAnswer, len(questions))
	asOf, err := c.read(ctx, o, func(ctx context.Context, h head) (stamp, error) {
		const atOnce = 8
		var of stamp
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(atOnce)
		for from := 0; from < len(questions); from += maxQuestions {
			group.Go(func() error {
				some := questions[from:min(from+maxQuestions, len(questions))]
				agreed, err := c.agree(ctx, h, h.inOrder(laneOf(some), timeFor(some)), some, nil)
				copy(answers[from:], agreed.GetAnswers())
				if from == 0 {
					of = stampOf(agreed)
				}
				return err
			})
		}
		err := group.Wait()
		return of, err
	})
	return answers, asOf, err
}
