package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// scene is a testbed with traffic on it, under a census.
type scene struct {
	*fleet.Fleet
	census     *census.Census
	traffic    *traffic
	starvation *testbed.Starvation
}

// newScene returns once the hosts of each pair of switches talk, by probes and over TCP.
func newScene(ctx context.Context, o fleet.Options, pairs [][2]string) (*scene, error) {
	bed, err := fleet.New(ctx, o)
	if err != nil {
		return nil, err
	}
	s := &scene{Fleet: bed, traffic: newTraffic(ctx)}
	if s.census, err = census.Start(bed.Testbed); err != nil {
		return nil, errors.Join(err, s.traffic.stop(), bed.Close())
	}
	s.starvation = bed.WatchStarvation()
	for _, pair := range pairs {
		if err := s.converse(ctx, pair[0], pair[1]); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

func (s *scene) converse(ctx context.Context, a, b string) error {
	if err := cmp.Or(s.traffic.probe(s.Hosts[a], s.Hosts[b]), s.traffic.probe(s.Hosts[b], s.Hosts[a])); err != nil {
		return err
	}
	for _, sw := range []string{a, b} {
		if _, err := s.flowing(ctx, sw); err != nil {
			return err
		}
	}
	return s.traffic.stream(s.Hosts[a], s.Hosts[b])
}

// flowing waits until a probe sent from now on has reached a switch's host, and returns its path.
func (s *scene) flowing(ctx context.Context, to string) (path []string, err error) {
	since := time.Now()
	err = testbed.Until(ctx, func() error {
		j := s.census.Latest(s.Hosts[to].Address)
		if path = j.Path; j.Sent.Before(since) {
			return fmt.Errorf("no traffic reaches the host at %s", to)
		}
		return nil
	})
	return path, err
}

// taking waits until the probes for a switch's host take a path.
func (s *scene) taking(ctx context.Context, to string, path []string) error {
	since := time.Now()
	return testbed.Until(ctx, func() error {
		if j := s.census.Latest(s.Hosts[to].Address); j.Sent.Before(since) || !slices.Equal(j.Path, path) {
			return fmt.Errorf("the last probe to arrive went %v, and was to go %v", j.Path, path)
		}
		return nil
	})
}

// talking waits until more has come back over TCP.
func (s *scene) talking(ctx context.Context) error {
	since := s.traffic.echoed.Load()
	return testbed.Until(ctx, func() error {
		if s.traffic.echoed.Load() == since {
			return errors.New("TCP is at a standstill")
		}
		return nil
	})
}

// probes returns the journeys of the probes for a switch's host.
func (s *scene) probes(all []census.Journey, to string) []census.Journey {
	return slices.DeleteFunc(slices.Clone(all), func(j census.Journey) bool { return j.TCP || j.To != s.Hosts[to].Address })
}

func (s *scene) close() error {
	s.starvation.Stop()
	return errors.Join(s.traffic.stop(), s.census.Stop(), s.Close())
}
