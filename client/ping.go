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
	// Unanswered counts the others that arrived. Only their answers were lost, which an IP service does not carry.
	Unanswered int
	// Unknown counts those with no answer of which the last switch could not be asked. All the rest are lost.
	Unknown int
}

// Ping sends so many probes along a service's own headers, one after another, and waits a second for each. An application's service is named
// APPLICATION/NAME. No controller can make up a result, or hide a loss. With an error it returns those so far.
func (c *Client) Ping(ctx context.Context, name string, count int) (p Pinged, _ error) {
	ctx, stop := c.untilClosed(ctx)
	defer stop()
	s, probed, err := c.toProbe(ctx, name)
	for next := time.Now(); err == nil && p.Sent < count; {
		if !elapsed.Pause(ctx, time.Until(next)) {
			return p, context.Cause(ctx)
		}
		next = time.Now().Add(pingEvery)
		unanswered := p.Unanswered
		if err = c.pingOnce(ctx, probed.Ends, probed.Order(s, probeNonce(p.Sent)), &p); p.Unanswered > unanswered {
			// The path may have changed, and with it the best way back. If that cannot be read, the old one must do.
			if moved, again, err := c.toProbe(ctx, name); err == nil {
				s, probed = moved, again
			}
		}
	}
	return p, err
}

// probeNonce is one that no controller can foresee. Its low bits count, so that probes take parallel links in turn.
func probeNonce(sent int) uint64 {
	const turns = 8
	return rand.Uint64()&^(turns-1) | uint64(sent%turns) //nolint:gosec // It comes from ChaCha8, which the system has seeded.
}

func (c *Client) toProbe(ctx context.Context, name string) (*ServiceStatus, lookup.Probed, error) {
	s, _, err := c.ServiceStatus(ctx, name)
	if err != nil {
		return nil, lookup.Probed{}, err
	}
	path := lookup.PathToProbe(s)
	probed, _, err := look(ctx, c, nil, question[lookup.Result[lookup.Probed]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Probe{Probe: &pb.ProbedPath{Switches: path}}}, lookup.Probe(path),
	})
	return s, probed, err
}

// pingOnce has one probe sent. If no answer comes, it asks the last switch.
func (c *Client) pingOnce(ctx context.Context, ends ping.Ends, order *pb.PingOrder, into *Pinged) error {
	r, answered, err := c.carryOut(ctx, ends, order)
	if err != nil {
		return err
	} else if r.Refusal != "" {
		return fmt.Errorf("no probe was sent: %s", r.Refusal)
	}
	if into.Sent++; answered {
		into.RoundTrips = append(into.RoundTrips, time.Duration(r.RoundTripUs)*time.Microsecond)
		return nil
	}
	switch r, arrived, err := c.carryOut(ctx, ends, ping.Question(order, probeNonce(0))); {
	case err != nil || r.Refusal != "": // An earlier release's agent refuses.
		into.Unknown++
	case arrived && order.Prefix != EthernetLine: // A line's answer takes the line's own way back.
		into.Unanswered++
	}
	return nil
}

// carryOut gives every controller an order, since only some reach the switch. It takes the first result that the switch has signed.
func (c *Client) carryOut(ctx context.Context, ends ping.Ends, order *pb.PingOrder) (_ *pb.PingResult, arrived bool, _ error) {
	h, err := c.currentHead(ctx)
	if err != nil {
		return nil, false, err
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
		r := <-replies
		if r.err == nil {
			if arrived, r.err = ends.Check(c.cluster, order, r.PingResult); r.err == nil {
				return r.PingResult, arrived, nil
			}
		}
		failures = append(failures, r.err)
	}
	return nil, false, fmt.Errorf("%w: no controller brought a result from %s, whose agent must be running and reach one directly:\n%w", ErrUnavailable, order.From.Switch, errors.Join(failures...))
}
