package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// pingEvery is the least time between two probes.
const pingEvery = 200 * time.Millisecond

// Pinged is what a service's end switches have signed of some probes.
type Pinged struct {
	Sent int
	// RoundTrips has that of each probe which was answered.
	RoundTrips []time.Duration
}

// Ping sends so many probes along a service's own headers, one after another, and waits a second for each. An application's service is named
// APPLICATION/NAME. No controller can make up a result, or hide a loss. With an error it returns those so far.
func (c *Client) Ping(ctx context.Context, name string, count int) (p Pinged, _ error) {
	ctx, stop := c.untilClosed(ctx)
	defer stop()
	s, _, err := c.ServiceStatus(ctx, name)
	if err != nil {
		return p, err
	}
	path := lookup.PathToProbe(s)
	probed, _, err := look(ctx, c, nil, question[lookup.Result[lookup.Probed]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Probe{Probe: &pb.ProbedPath{Switches: path}}}, lookup.Probe(path),
	})
	// Nonces in a row take parallel links in turn.
	for first, next := rand.Uint64(), time.Now(); err == nil && p.Sent < count; {
		if !elapsed.Pause(ctx, time.Until(next)) {
			return p, context.Cause(ctx)
		}
		next = time.Now().Add(pingEvery)
		err = c.pingOnce(ctx, probed.Ends, probed.Order(s, first+uint64(p.Sent)), &p) //nolint:gosec // It is a count.
	}
	return p, err
}

// pingOnce gives every controller the order, since only some reach the switch. It takes the first result that the switch has signed.
func (c *Client) pingOnce(ctx context.Context, ends ping.Ends, order *pb.PingOrder, into *Pinged) error {
	h, err := c.currentHead(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ping.Timeout+time.Second)
	defer cancel()
	type reply struct {
		*pb.PingResult
		err error
	}
	replies := make(chan reply, len(h.peers))
	for _, p := range h.peers {
		go func() {
			r, err := p.api.Ping(ctx, &pb.PingRequest{Order: order})
			replies <- reply{r, p.failed(err)}
		}()
	}
	var failures []error
	for range h.peers {
		r, answered := <-replies, false
		if r.err == nil {
			answered, r.err = ends.Check(c.cluster, order, r.PingResult)
		}
		switch {
		case r.err != nil:
			failures = append(failures, r.err)
		case r.Refusal != "":
			return fmt.Errorf("no probe was sent: %s", r.Refusal)
		default:
			if into.Sent++; answered {
				into.RoundTrips = append(into.RoundTrips, time.Duration(r.RoundTripUs)*time.Microsecond)
			}
			return nil
		}
	}
	return fmt.Errorf("%w: no controller brought a result from %s, whose agent must be running and reach one directly:\n%w", ErrUnavailable, order.From.Switch, errors.Join(failures...))
}
