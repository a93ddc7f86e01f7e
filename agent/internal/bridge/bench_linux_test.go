package bridge

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// listener stands in for the agent, and counts the rules that it is told of.
type listener struct {
	sink
	running chan struct{}
	rules   chan struct{}
}

func (l listener) Run(ctx context.Context) error {
	close(l.running)
	<-ctx.Done()
	return nil
}

func (l listener) SetFlow(f *pb.Flow, _ agent.Tag) error {
	if e, _ := segment.EntryOf(f); e.Key != "" && segment.KindOf(e.Key) == segment.KindIngress {
		l.rules <- struct{}{}
	}
	return nil
}

// BenchmarkRealBridge times a decision until its report, at an idle switch with 5,000 ingress rules.
func BenchmarkRealBridge(b *testing.B) {
	const rules = 5000
	testbed.Require(b)
	log := must.Get(os.Create(filepath.Join(b.TempDir(), "log")))
	sw := must.Get(testbed.NewBridge(b.Context(), log))
	defer func() { must.Pass(b, errors.Join(sw.Close(), log.Close())) }()
	c := Config{Switch: layout.At(sw.Folder(), "br0"), State: filepath.Join(sw.Folder(), "state")}
	c.Agent.Key, c.Agent.Trust = keys.Generate[keys.Switch](), new(agent.Trust)
	must.Pass(b, cmp.Or(testbed.Wire(b.Context(), sw.Space, "red", sw.Space, "far"), c.Switch.Adopt(b.Context(), "red", layout.Use{Role: layout.Tenant})))
	var w *worker
	var l listener
	start := func() (stop func()) {
		var a *agent.Agent
		var err error
		w, a, err = assemble(c)
		must.Pass(b, err)
		l = listener{a, make(chan struct{}), make(chan struct{}, 2*rules)}
		ctx, cancel := context.WithCancel(b.Context())
		var serving sync.WaitGroup
		serving.Go(func() { _ = w.serve(ctx, l) }) // The listener never fails.
		<-l.running
		return func() { cancel(); serving.Wait() }
	}
	stop := start()
	defer func() { stop() }()
	round := 0
	timed := func(name string, before, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				round++
				before()
				b.StartTimer()
				do()
			}
		})
	}
	await := func(n int) {
		for range n {
			<-l.rules
		}
	}
	decide := func(n, firstService int) {
		set := make([]*pb.Flow, n)
		for i := range set {
			set[i] = ingress(uint32(firstService+i), "red", prefixOf(i), segment.Adjacency(1+round%1000)).Entry().Flow()
		}
		w.book.Install(set, nil)
		await(n)
	}
	idle := func() { time.Sleep(vswitchd.SweepAgain + 2*vswitchd.SweepGap) }
	timed("all anew", idle, func() { decide(rules, round*rules) })
	decide(rules, 1)
	timed("one repair", idle, func() { decide(1, 1) })
	timed("all repaired", idle, func() { decide(rules, 1) })
	timed("one new service", idle, func() { decide(1, round*rules) })
	timed("start of the agent", func() { stop() }, func() { stop = start() })
	timed("start of the daemon", sw.Crash, func() { must.Pass(b, sw.Boot(b.Context())); await(rules) })
}
