package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/lab/drill/child"
)

// cluster is one system's nodes, with the switches connected.
type cluster struct {
	*bench
	system string
	climbs bool
	nodes  []*child.Process
	// unprofiled is the kind of the cluster's first trial, until that begins.
	unprofiled kind
}

// withCluster starts a cluster on empty disks, warms it up, calls use and ends it. The nodes' logs
// stay if anything fails.
func (b *bench) withCluster(ctx context.Context, system string, climbs bool, use func(*cluster) error) error {
	s := b.stage
	s.Dir, s.Timeout = filepath.Join(filepath.Dir(s.Dir), "cluster"), b.timeout
	first := healthy
	if climbs {
		s.Timeout, first = promise, climb
	}
	if err := errors.Join(os.RemoveAll(s.Dir), install.Trial(s.Dir, &b.founded)); err != nil {
		return err
	}
	c := &cluster{bench: b, system: system, climbs: climbs, unprofiled: first}
	err := c.launch(ctx, s)
	if err == nil {
		err = use(c)
	}
	kill(c.nodes)
	if err == nil {
		_, err = b.tell(ctx, order{})
	}
	return err
}

func (c *cluster) launch(ctx context.Context, s stage.Stage) error {
	for i := range stage.Nodes {
		s.Self = ident.Member(i + 1)
		if c.profiles != "" {
			s.Profile = filepath.Join(c.profiles, fmt.Sprintf("%s-%s-c%d", c.system, c.unprofiled, s.Self))
		}
		node, err := startChild(c.system, s, fmt.Sprint("c", s.Self), c.cpus[i*c.Cores:(i+1)*c.Cores], func([]byte) {})
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, node)
	}
	if _, err := c.tell(ctx, order{Connect: c.system, Climbs: c.climbs}); err != nil {
		return fmt.Errorf("starting: %w", err)
	}
	_, err := c.play(ctx, warmUp, c.Rate, c.length/5)
	return err
}

// kind is what a trial is for.
type kind string

const (
	warmUp  kind = "warm-up"
	healthy kind = "healthy"
	// twoFaults stops the leader and the next node for good, a fifth of the way in.
	twoFaults kind = "two faults"
	// climb ends early once the rate is lost.
	climb kind = "climb"
)

// play offers reports at a rate, and waits for every answer.
func (c *cluster) play(ctx context.Context, k kind, rate int, length time.Duration) (trial, error) {
	storm := load.Storm{Length: length, Reports: max(1, int(float64(rate)*length.Seconds())/len(c.fleets))}
	ready, err := c.tell(ctx, order{Prepare: storm.Reports})
	if err != nil {
		return trial{}, err
	}
	const notice = 100 * time.Millisecond
	storm.Start = time.Now().Add(notice)
	if c.profiles != "" && k == c.unprofiled {
		c.unprofiled = ""
		for _, node := range c.nodes {
			node.Profile(storm.Start, storm.Start.Add(length))
		}
	}
	switch k {
	case climb:
		storm.GiveUp = promise
	case twoFaults:
		defer time.AfterFunc(notice+length/5, func() {
			leader := int(c.founded.Plan.Roster().Leader(ready[0].Term))
			_ = c.nodes[leader-1].Signal(syscall.SIGSTOP) // The fleets notice a node that has ended.
			_ = c.nodes[leader%stage.Nodes].Signal(syscall.SIGSTOP)
		}).Stop()
	}
	nodes, harness := cpuSeconds(c.nodes), cpuSeconds(c.harness)
	replies, err := c.tell(ctx, order{Play: &storm})
	t := trial{Kind: k, Rate: rate, Offered: storm.Reports * len(c.fleets)}
	if err != nil {
		return t, err
	}
	elapsed := time.Since(storm.Start).Seconds()
	t.NodeCores = rounded((cpuSeconds(c.nodes) - nodes) / elapsed / stage.Nodes)
	t.HarnessCores = rounded((cpuSeconds(c.harness) - harness) / elapsed)
	t.Terms = replies[0].Term - ready[0].Term
	var waits []time.Duration
	for _, r := range replies {
		waits = append(waits, r.Waits...)
		t.Resent, t.Refused, t.Lag = t.Resent+r.Resent, t.Refused+r.Refused, max(t.Lag, ms(r.Lag))
	}
	slices.Sort(waits)
	t.Answered, t.P50, t.P99, t.Max = len(waits), ms(rank(waits, 50)), ms(rank(waits, 99)), ms(rank(waits, 100))
	if k != warmUp {
		fmt.Fprintf(c.progress, "%-15s %v\n", c.system, t)
	}
	return t, nil
}

// cpuSeconds is 0 where there is no /proc.
func cpuSeconds(processes []*child.Process) (total float64) {
	for _, p := range processes {
		if proc, err := procfs.NewProc(p.Pid); err == nil {
			stat, _ := proc.Stat()
			total += stat.CPUTime()
		}
	}
	return total
}
