package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// bench is what outlives the clusters: the founded network, the proxy and the fleets.
type bench struct {
	options
	stage   stage.Stage
	founded bootstrap.Cluster
	// cpus has Cores for each node, and then the harness's. It is empty if nothing is pinned.
	cpus    []int
	harness []*child.Process
	fleets  []fleet
}

type fleet struct {
	*child.Process
	stage stage.Stage
	done  chan struct{}
}

func newBench(o options, dir string) (*bench, error) {
	b := &bench{options: o, stage: stage.Stage{Dir: filepath.Join(dir, "harness"), RoundTrips: o.roundTrips}}
	var err error
	if o.Cores > 0 {
		if b.cpus, err = child.CPUs(); err != nil {
			return nil, err
		}
		if len(b.cpus) <= o.Cores*stage.Nodes {
			return nil, fmt.Errorf("%d nodes of %d cores leave none of the %d for the switches; lower --cores", stage.Nodes, o.Cores, len(b.cpus))
		}
	}
	if b.stage.Host, b.stage.FirstPort, err = wan.FreePorts(stage.Ports); err != nil {
		return nil, err
	}
	return b, b.found()
}

func (b *bench) found() error {
	work, err := gen.Generate(b.Network, 1, gen.Overrides{Seconds: new(1)})
	if err != nil {
		return err
	}
	nodes := bootstrap.Local(stage.Nodes)
	for i, c := range nodes {
		nodes[i] = bootstrap.At(c.Name, c.Site, b.stage.Host, b.stage.FirstPort+3*i)
	}
	cluster, err := bootstrap.New(work.Network, bootstrap.Options{Controllers: nodes})
	if err != nil {
		return err
	}
	b.founded = *cluster
	b.founded.Switches = nil // Only the fleets' folder needs their keys.
	return install.Trial(b.stage.Dir, cluster)
}

func (b *bench) start() error {
	cpus := b.cpus[b.Cores*stage.Nodes:]
	proxy, err := startChild(proxyRole, b.stage, proxyRole, cpus, func([]byte) {})
	if err != nil {
		return err
	}
	b.harness = append(b.harness, proxy)
	for number := range stage.Fleets {
		f := fleet{stage: b.stage, done: make(chan struct{}, 1)}
		f.stage.Fleet = number
		if f.Process, err = startChild(fleetRole, f.stage, fmt.Sprint(fleetRole, number), cpus, func([]byte) { f.done <- struct{}{} }); err != nil {
			return err
		}
		b.harness, b.fleets = append(b.harness, f.Process), append(b.fleets, f)
	}
	return nil
}

func kill(processes []*child.Process) {
	for _, p := range processes {
		_ = p.Kill() // It may have ended.
	}
	for _, p := range processes {
		<-p.Done()
	}
}

// tell gives every fleet an order, and waits for their replies.
func (b *bench) tell(ctx context.Context, o order) ([]reply, error) {
	line, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	for _, f := range b.fleets {
		f.Tell(string(line))
	}
	replies := make([]reply, len(b.fleets))
	for i, f := range b.fleets {
		err = errors.Join(err, f.await(ctx, &replies[i]))
	}
	return replies, err
}

func (f fleet) await(ctx context.Context, r *reply) error {
	select {
	case <-f.done:
	case <-f.Done():
		return fmt.Errorf("a load generator has ended: %w", f.Wait())
	case <-ctx.Done():
		return ctx.Err()
	}
	file, err := os.Open(replyPath(f.stage))
	if err != nil {
		return err
	}
	defer file.Close()
	switch err := gob.NewDecoder(file).Decode(r); {
	case r.Stuck:
		return load.ErrStuck
	case r.Error != "":
		return errors.New(r.Error)
	default:
		return err
	}
}
