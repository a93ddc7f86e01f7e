package timing

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

// Each call is repeated mostRepeats times, or for timePerCall if that is sooner.
const mostRepeats, timePerCall = 100, time.Second

func (s *subject) anySwitch() string {
	return s.network.Switches[rand.N(len(s.network.Switches))].Name
}

func (s *subject) anyPairs(n uint) []client.Pair {
	pairs := make([]client.Pair, n)
	for i := range pairs {
		pairs[i] = client.Pair{Src: s.anySwitch(), Dst: s.anySwitch()}
	}
	return pairs
}

func errorOf[T any](_ T, err error) error { return err }

func errorOfRead[T any](_ T, _ client.AsOf, err error) error { return err }

// timeCalls makes one call at a time, about random switches and links.
func timeCalls(ctx context.Context, s *subject, to io.Writer) error {
	if _, err := fmt.Fprintln(to, "call,calls,p50_ms,p99_ms,max_ms"); err != nil {
		return err
	}
	for _, call := range []struct {
		name string
		make func() error
	}{
		{"Version", func() error { return errorOf(s.Version(ctx)) }},
		{"Controllers", func() error { return s.Controllers(ctx)[0].Err }},
		{"Route", func() error { return errorOf(s.Route(ctx, s.anySwitch(), s.anySwitch())) }},
		{"NextHop", func() error { return errorOf(s.NextHop(ctx, client.Packet{Src: s.anySwitch(), Dst: s.anySwitch()})) }},
		{"NextHops", func() error { return errorOf(s.NextHops(ctx, client.Packet{Src: s.anySwitch(), Dst: s.anySwitch()})) }},
		{"NextHopTable", func() error { return errorOfRead(s.NextHopTable(ctx, s.anySwitch(), nil)) }},
		{"Routes of 1000", func() error { return errorOf(s.Routes(ctx, s.anyPairs(1000))) }},
		{"Switch", func() error { return errorOfRead(s.Switch(ctx, s.anySwitch())) }},
		{"Link", func() error {
			l := s.network.Links[rand.N(len(s.network.Links))]
			return errorOfRead(s.Link(ctx, l.A, l.APort))
		}},
		{"Flows", func() error { return errorOfRead(s.Flows(ctx, s.anySwitch())) }},
		{"Receipt", func() error { return errorOfRead(s.Receipt(ctx, s.anySwitch())) }},
		{"Accusations", func() error { return errorOfRead(s.Accusations(ctx)) }},
		{"PlanHead", func() error { return errorOfRead(s.PlanHead(ctx)) }},
		{"Plan again", func() error { return errorOfRead(s.Plan(ctx)) }},
		{"Network", func() error { return errorOfRead(s.Network(ctx)) }},
		{"AllFlows", func() error { return errorOf(s.AllFlows(ctx, func(string, *client.Flow) error { return nil })) }},
	} {
		var times []time.Duration
		for first := time.Now(); len(times) < mostRepeats && time.Since(first) < timePerCall; {
			began := time.Now()
			if err := call.make(); err != nil {
				return fmt.Errorf("%s: %w", call.name, err)
			}
			times = append(times, time.Since(began))
		}
		if err := writeRow(to, call.name, len(times), times); err != nil {
			return err
		}
	}
	return nil
}
