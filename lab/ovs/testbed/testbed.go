// Package testbed builds a network of real Open vSwitch bridges and hosts in network namespaces, with a cluster of controllers
// on the loopback address. It runs no agents, so that their own packages can test on it. Package fleet adds them.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// Options describes a testbed.
type Options struct {
	// Network's ports are named as their interfaces will be. A switch at which services end gets a
	// host in the first one's IPv4 prefix.
	Network     *netfile.Network
	Controllers int
	// RoundTrips are between the controllers' sites. The switches are spread over those sites.
	RoundTrips wan.RoundTrips
	// Logs is the folder for every program's log.
	Logs string
	// KeepAlive and Seals go to every agent.
	KeepAlive time.Duration
	Seals     agent.SealChecker
}

// Testbed is a running network. One goroutine at a time may change it.
type Testbed struct {
	Options
	// Bridges and Hosts are by the name of their switch.
	Bridges map[string]*Bridge
	Hosts   map[string]*Host
	Cluster *bootstrap.Cluster
	Client  *client.Client
	// ClientConfig is the path of a configuration for cairnctl.
	ClientConfig string
	// Metrics is the address of the first controller's.
	Metrics string

	controllers map[string]*controller
	problems    problems
	// undo is run backwards by Close.
	undo []func() error
}

// New builds a testbed. Each switch has its ports in the bridge br0, and no flows.
func New(ctx context.Context, o Options) (*Testbed, error) {
	t := &Testbed{
		Options: o, Bridges: map[string]*Bridge{}, Hosts: map[string]*Host{},
		controllers: map[string]*controller{},
	}
	for _, step := range []func(context.Context) error{t.startBridges, t.cable, t.startCluster} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, t.Close())
		}
	}
	return t, nil
}

// Close stops and removes everything but the logs.
func (t *Testbed) Close() (err error) {
	for i := len(t.undo) - 1; i >= 0; i-- {
		err = errors.Join(err, t.undo[i]())
	}
	t.undo = nil
	return err
}

// OpenLog opens a log in the folder Logs, until Close.
func (t *Testbed) OpenLog(name string) (*os.File, error) {
	if err := os.MkdirAll(t.Logs, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(t.Logs, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		t.undo = append(t.undo, file.Close)
	}
	return file, err
}

func (t *Testbed) startBridges(ctx context.Context) error {
	var group errgroup.Group
	bridges := make([]*Bridge, len(t.Network.Switches))
	var err error
	for i, s := range t.Network.Switches {
		var log *os.File
		if log, err = t.OpenLog("bridge-" + s.Name); err != nil {
			break
		}
		group.Go(func() (err error) {
			bridges[i], err = NewBridge(ctx, log)
			return err
		})
	}
	err = errors.Join(err, group.Wait())
	for i, b := range bridges {
		if b != nil {
			t.Bridges[t.Network.Switches[i].Name], t.undo = b, append(t.undo, b.Close)
		}
	}
	return err
}

func (t *Testbed) cable(ctx context.Context) error {
	ports := map[string][]string{}
	for _, l := range t.Network.Links {
		if err := Wire(ctx, t.Bridges[l.A].Space, l.APort, t.Bridges[l.B].Space, l.BPort); err != nil {
			return err
		}
		ports[l.A], ports[l.B] = append(ports[l.A], l.APort), append(ports[l.B], l.BPort)
	}
	for _, s := range t.Network.Services {
		if t.Hosts[s.To] != nil {
			continue
		}
		space, err := netns.New()
		if err != nil {
			return err
		}
		host := &Host{space, s.Prefix.Addr().Next().Next(), s.Prefix}
		t.Hosts[s.To], ports[s.To], t.undo = host, append(ports[s.To], HostPort), append(t.undo, host.Close)
		if err := host.attach(ctx, t.Bridges[s.To]); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for name, b := range t.Bridges {
		group.Go(func() error { return b.Plug(ctx, ports[name]...) })
	}
	return group.Wait()
}

// Fault is a way for a link to fail.
type Fault string

// The faults.
const (
	// Dark takes away the carrier.
	Dark Fault = "dark"
	// OneWay loses all that one port sends, and keeps the carrier.
	OneWay Fault = "one-way"
)

// Cut makes a port's link fail, and returns the function that repairs it.
func (t *Testbed) Cut(ctx context.Context, port netfile.Port, fault Fault) (repair func() error, err error) {
	do, undo := "ip link set dev %s down", "ip link set dev %s up"
	if fault == OneWay {
		do, undo = "tc qdisc replace dev %s root pfifo limit 0", "tc qdisc replace dev %s root pfifo limit 1000" // A bridge that opens the port anew deletes it.
	}
	b := t.Bridges[port.Switch]
	return func() error { return b.Exec(ctx, undo, port.Name) }, b.Exec(ctx, do, port.Name)
}

// Darken takes the carrier from all of a switch's links at once, and returns the function that gives it back.
func (t *Testbed) Darken(ctx context.Context, sw string) (repair func() error, err error) {
	set := func(state string) error {
		var lines strings.Builder
		for _, port := range t.Links(sw) {
			fmt.Fprintf(&lines, "link set dev %s %s\n", port, state)
		}
		cmd := command(ctx, "ip -batch -")
		cmd.Stdin = strings.NewReader(lines.String())
		_, err := t.Bridges[sw].Run(cmd)
		return err
	}
	return func() error { return set("up") }, set("down")
}

// Links returns the ports at which a switch has one.
func (t *Testbed) Links(sw string) (ports []string) {
	for _, l := range t.Network.Links {
		for _, end := range l.Ends() {
			if end.Switch == sw {
				ports = append(ports, end.Name)
			}
		}
	}
	return ports
}

// AwaitLinks waits until the certified view shows every planned link as usable.
func (t *Testbed) AwaitLinks(ctx context.Context) error {
	return Until(ctx, func() error {
		network, _, err := t.Client.Network(ctx)
		if err != nil {
			return err
		}
		for _, l := range network.Links {
			if l.Floor != 0 && !l.Usable {
				return fmt.Errorf("the link from %s to %s is not usable: %s", l.A, l.B, l.Why)
			}
		}
		return nil
	})
}

// Until calls check until it returns nil. It gives up with the last error when ctx ends, or after a
// minute, which only turns a hang into a failure.
func Until(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, hang)
	defer cancel()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if cause := clock.Sleep(ctx, 20*time.Millisecond); cause != nil {
			return fmt.Errorf("%w: %w", cause, err)
		}
	}
}
