// Package fleet gives each switch of a testbed Cairn's bridges and an agent.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// Options describes a fleet.
type Options struct {
	testbed.Options
	// BFD goes to every agent.
	BFD time.Duration
	// Reporting lists the switches whose agents only report. Their ports stay in the operator's bridge.
	Reporting []string
	// NoFilter leaves PassAll out.
	NoFilter bool
	// Metrics has, by switch, where its first agent in this process serves its counters.
	Metrics map[string]net.Listener
	// Program is the path of cairn-agent. Without it the agents run in this process.
	Program string
}

// PassAll is the waypoint's filter that every switch starts with, unless Options.NoFilter is set.
const PassAll = "priority=0,actions=in_port"

// Fleet is a running network. One goroutine at a time may change it.
type Fleet struct {
	*testbed.Testbed
	options Options
	agents  map[string]running
}

// New builds a fleet, whose links and hosts are adopted, and returns once every link is certified as usable.
func New(ctx context.Context, o Options) (*Fleet, error) {
	bed, err := testbed.New(ctx, o.Options)
	if err != nil {
		return nil, err
	}
	f := &Fleet{bed, o, map[string]running{}}
	if err := f.start(ctx); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Fleet) start(ctx context.Context) error {
	var group errgroup.Group
	for sw, b := range f.Bridges {
		if !f.reports(sw) {
			group.Go(func() error {
				return cmp.Or(b.CableFilters(ctx, ovs.FilterCables[:]), f.Adopt(ctx, sw, f.Planned(sw)), f.addOwnFlows(ctx, sw))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for sw := range f.Bridges {
		if err := f.StartAgent(sw); err != nil {
			return err
		}
	}
	return f.AwaitLinks(ctx)
}

// Planned returns the uses of a switch's links, and of its host's port if a service names that.
func (f *Fleet) Planned(sw string) map[string]ovs.Use {
	uses := map[string]ovs.Use{}
	for _, port := range f.Links(sw) {
		uses[port] = ovs.Use{Role: ovs.Link}
	}
	if f.servesHost(sw) {
		uses[testbed.HostPort] = ovs.Use{Role: ovs.Tenant}
	}
	return uses
}

// Switch returns what the commands of a switch's administrator work on.
func (f *Fleet) Switch(sw string) ovs.Switch {
	return ovs.Config{Socket: f.Bridges[sw].Socket()}.Switch()
}

// Adopt hands ports to Cairn.
func (f *Fleet) Adopt(ctx context.Context, sw string, uses map[string]ovs.Use) error {
	return cmp.Or(f.Switch(sw).AdoptAll(ctx, uses), f.Bridges[sw].DeepenQueues())
}

func (f *Fleet) servesHost(sw string) bool {
	return slices.ContainsFunc(f.Network.Services, func(s netfile.Service) bool { return s.To == sw && s.ToPort == testbed.HostPort })
}

// addOwnFlows does the operator's part: the filter, and the hand-over of a host that has stayed in the operator's bridge.
func (f *Fleet) addOwnFlows(ctx context.Context, sw string) (err error) {
	if f.reports(sw) {
		return nil
	}
	b := f.Bridges[sw]
	if f.Hosts[sw] != nil && !f.servesHost(sw) {
		err = b.Reload(ctx, "br0", fmt.Sprintf("priority=1,in_port=%s,actions=output:%s", testbed.HostPort, ovs.HandoverPort),
			fmt.Sprintf("priority=1,in_port=%s,actions=set_field:%s->eth_dst,output:%s", ovs.HandoverPort, testbed.HostMAC, testbed.HostPort))
	}
	if f.options.NoFilter {
		return err
	}
	return cmp.Or(err, b.Reload(ctx, ovs.WaypointBridge, PassAll))
}

// Reboot starts a daemon that has crashed, with only the flows that the switch started with.
func (f *Fleet) Reboot(ctx context.Context, sw string) error {
	return cmp.Or(f.Bridges[sw].Boot(ctx), f.addOwnFlows(ctx, sw))
}

// Close stops and removes everything but the logs.
func (f *Fleet) Close() (err error) {
	for sw := range f.agents {
		err = errors.Join(err, f.StopAgent(sw))
	}
	return errors.Join(err, f.Testbed.Close())
}
