package bridge

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// BenchmarkRealBridge times a decision until its report, at an idle switch with 5,000 ingress rules.
func BenchmarkRealBridge(b *testing.B) {
	const rules = 5000
	s := newLone(b)
	s.adopt("red", layout.Use{Role: layout.Tenant})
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
	decide := func(n, firstService int) {
		set := make([]segment.Item, n)
		for i := range set {
			set[i] = ingress(uint32(firstService+i), "red", prefixOf(i), segment.Adjacency(1+round%1000))
		}
		s.decide(set...)
	}
	idle := func() { time.Sleep(vswitchd.SweepAgain + 2*vswitchd.SweepGap) }
	timed("all anew", idle, func() { decide(rules, round*rules) })
	decide(rules, 1)
	timed("one repair", idle, func() { decide(1, 1) })
	timed("all repaired", idle, func() { decide(rules, 1) })
	timed("one new service", idle, func() { decide(1, round*rules) })
	timed("start of the agent", func() { s.stop() }, s.start)
	timed("start of the daemon", s.bridge.Crash, func() { must.Pass(b, s.bridge.Boot(b.Context())); s.await(rules) })
}
