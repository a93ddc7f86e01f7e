package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// timePerCensus is what a controller is allowed for the services' status before others are asked.
const timePerCensus, timePerListed = 300 * time.Millisecond, 20 * time.Microsecond

type (
	// Services counts all services by how they stand, and lists the worst.
	Services = pb.ServicesInfo
	// ServiceStatus is how one service stands, and why it is down or unprotected if it is.
	ServiceStatus = pb.ServiceInfo
	// LinkLoad is what services have reserved of one direction of a link.
	LinkLoad = pb.LinkLoad
)

// Services returns the status of all services. It lists up to limit of those that are not protected, or 100 for 0.
// Like a route, it is what f+1 controllers signed alike or, with fewer in reach, what the client finds from proved records.
func (c *Client) Services(ctx context.Context, limit uint32, options ...ReadOption) (*Services, AsOf, error) {
	return c.census(ctx, &pb.ServicesQuestion{Limit: limit}, options)
}

// FullestLinks returns up to limit of the links of whose capacity services have reserved the greatest share, each direction apart. The limit is at most 1,000.
func (c *Client) FullestLinks(ctx context.Context, limit uint32, options ...ReadOption) ([]*LinkLoad, AsOf, error) {
	status, asOf, err := c.census(ctx, &pb.ServicesQuestion{Limit: 1, Links: limit}, options)
	return status.GetFullest(), asOf, err
}

// ServiceStatus returns the status of the service with that name. An application's is named APPLICATION/NAME.
func (c *Client) ServiceStatus(ctx context.Context, name string, options ...ReadOption) (*ServiceStatus, AsOf, error) {
	var application string
	if owner, own, qualified := strings.Cut(name, "/"); qualified {
		application, name = owner, own
	}
	if err := netfile.CheckName(name); err != nil {
		return nil, AsOf{}, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	status, asOf, err := c.census(ctx, &pb.ServicesQuestion{Application: application, Name: name}, options)
	if err != nil {
		return nil, asOf, err
	}
	return status.Listed[0], asOf, nil
}

func (c *Client) census(ctx context.Context, q *pb.ServicesQuestion, options []ReadOption) (status *Services, asOf AsOf, err error) {
	if err := lookup.CheckServicesQuestion(q); err != nil {
		return nil, asOf, err
	}
	asOf, err = c.derived(ctx, gatherOptions(options), wholeView,
		func(ctx context.Context, h head) (of stamp, err error) {
			if status, of, err = c.agreeOnServices(ctx, h.once(), q, c.proofTimeout(h)); err != nil {
				return of, err
			}
			return of, lookup.UnknownService(q, status)
		},
		func(ctx context.Context, n *provedNetwork) (err error) {
			if status, err = n.census.Take(ctx, n.view, q); err != nil {
				return err
			}
			return lookup.UnknownService(q, status)
		})
	if err != nil {
		return nil, asOf, err
	}
	return status, asOf, nil
}

// agreeOnServices returns the answer that enough controllers signed alike.
func (c *Client) agreeOnServices(ctx context.Context, h head, q *pb.ServicesQuestion, timeout time.Duration) (*Services, stamp, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	patience := h.roundTrips() + timePerCensus + time.Duration(q.Limit)*timePerListed
	agreed, err := c.agreeOn(ctx, h, h.inOrder(bulkQueue, 0), &pb.AskRequest{Services: q}, patience, nil)
	if err != nil {
		return nil, stamp{}, err
	}
	if agreed.Services == nil || !proto.Equal(agreed.ServicesQuestion, q) {
		return nil, stamp{}, fmt.Errorf("%w: the signed answers are to other questions", ErrUnavailable)
	}
	return agreed.Services, stampOf(agreed), nil
}
