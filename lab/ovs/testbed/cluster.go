package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/drill/node"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// controller is a lab controller that runs in this process.
type controller struct {
	orders io.Writer
	stop   func() error
	last   atomic.Pointer[wire.Event]
}

// Background runs a server until the function that it returns is first called.
func Background(run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	return sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

func (t *Testbed) startCluster(context.Context) error {
	dir, err := os.MkdirTemp("", "cairn-ovs-cluster-")
	if err != nil {
		return err
	}
	t.undo = append(t.undo, func() error { return os.RemoveAll(dir) })
	host, port, err := wan.FreePorts(3*t.Controllers + 1)
	if err != nil {
		return err
	}
	members := bootstrap.Local(t.Controllers)
	for i, c := range members {
		members[i] = bootstrap.At(c.Name, c.Site, host, port+3*i)
	}
	if t.Cluster, err = bootstrap.New(t.Network, bootstrap.Options{Controllers: members}); err != nil {
		return err
	}
	if err := install.Trial(dir, t.Cluster); err != nil {
		return err
	}
	t.Metrics = net.JoinHostPort(host, strconv.Itoa(port+3*t.Controllers))
	text := fmt.Appendf(nil, "%s\nmetrics = %q\n", config.ControllerText(members[0].Name), t.Metrics)
	if err := os.WriteFile(filepath.Join(dir, members[0].Name, config.ControllerFile), text, 0o644); err != nil {
		return err
	}
	t.ClientConfig = filepath.Join(dir, config.ClientFile)
	for _, c := range members {
		if err := t.StartController(c.Name); err != nil {
			return err
		}
	}
	if t.Client, err = client.Open(t.ClientConfig); err != nil {
		return err
	}
	t.undo = append(t.undo, func() error { t.Client.Close(); return nil })
	return nil
}

// Home returns the folder of the cluster's keys and configurations.
func (t *Testbed) Home() string { return filepath.Dir(t.ClientConfig) }

// StartController starts a controller again after StopControllers.
func (t *Testbed) StartController(name string) error {
	path := filepath.Join(t.Home(), name, config.ControllerFile)
	log, err := t.OpenLog(name)
	if err != nil {
		return err
	}
	in, orders := io.Pipe()
	events, out := io.Pipe()
	c := &controller{orders: orders}
	c.last.Store(new(wire.Event))
	go func() {
		for lines := json.NewDecoder(events); ; {
			event := new(wire.Event)
			if err := lines.Decode(event); err != nil {
				_ = events.CloseWithError(err)
				return
			}
			c.last.Store(event)
		}
	}()
	c.stop = Background(func(ctx context.Context) error {
		err := node.Run(ctx, node.Options{Config: path, RoundTrips: t.RoundTrips, In: in, Out: out, Log: log})
		return errors.Join(err, in.Close(), out.Close())
	})
	t.controllers[name], t.undo = c, append(t.undo, c.stop)
	return nil
}

// StopControllers stops the named controllers, or else all.
func (t *Testbed) StopControllers(names ...string) (err error) {
	for name, c := range t.controllers {
		if len(names) == 0 || slices.Contains(names, name) {
			err = errors.Join(err, c.stop())
		}
	}
	return err
}

// Lie makes the controllers tell one more lie, together.
func (t *Testbed) Lie(liars []string, lie workload.LieKind) error {
	for _, name := range liars {
		if _, err := fmt.Fprintln(t.controllers[name].orders, wire.Order{Action: wire.Lie, Arg: string(lie), Group: liars}); err != nil {
			return fmt.Errorf("%s has stopped: %w", name, err)
		}
	}
	return nil
}

// Acts counts how often the controllers have really told each lie.
func (t *Testbed) Acts() map[string]uint64 {
	acts := map[string]uint64{}
	for _, c := range t.controllers {
		for kind, n := range c.last.Load().Acts {
			acts[kind] += n
		}
	}
	return acts
}

// Homes names the controllers that a switch connects to while nobody is convicted.
func (t *Testbed) Homes(sw string) (names []string) {
	id, _ := t.Cluster.Plan.Named(sw)
	for _, m := range reporter.Homes(t.Cluster.Plan.Roster(), t.Cluster.Switches[id].Public(), nil) {
		names = append(names, m.Name)
	}
	return names
}

// AgentConfig returns that of a switch's agent, which runs in this process.
func (t *Testbed) AgentConfig(sw string) agent.Config {
	id, _ := t.Cluster.Plan.Named(sw)
	roster := t.Cluster.Plan.Roster
	sites := wan.Map{RoundTrips: t.RoundTrips, SiteOf: wan.RosterSites(roster)}
	return agent.Config{
		Key: t.Cluster.Switches[id], Trust: t.Cluster.Lineage(), KeepAlive: t.KeepAlive, Seals: t.Seals,
		Dial: sites.Dialer(roster().Members[int(id)%roster().N()].Site), Observer: &t.problems,
	}
}

// problems observes every agent.
type problems struct {
	agent.NopObserver
	unsealed atomic.Int64
}

func (p *problems) Problem(_ agent.Controller, err error) {
	if errors.Is(err, decision.ErrUncertified) {
		p.unsealed.Add(1)
	}
}

// Refused counts the decisions that agents have turned down for lack of signatures.
func (t *Testbed) Refused() int { return int(t.problems.unsealed.Load()) }
