package agent_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// gatedBox has one port, whose gate is open. It passes on the first lists that it is given.
type gatedBox struct {
	*box
	fencer
	told chan [2][]string
}

func (gatedBox) Ports() []agent.Port { return []agent.Port{{Name: "+1", Light: true, Gated: true}} }

func (b gatedBox) Fence(trusted []string) { b.tell(trusted, nil) }

func (b gatedBox) tell(trusted, unproved []string) {
	select {
	case b.told <- [2][]string{trusted, unproved}:
	default:
	}
}

type leasingBox struct{ gatedBox }

func (b leasingBox) Lease(trusted, unproved []string) { b.tell(trusted, unproved) }

func TestOnlyAGateThatCanRunOutIsInherited(t *testing.T) {
	r := newRing(t, 3, 1, 1)
	for _, want := range [][]string{nil, {"+1"}} {
		b := gatedBox{box: r.boxes[0], told: make(chan [2][]string, 1)}
		config := agent.Config{Key: b.key, Trust: r.Lineage(), Driver: b, Installer: b}
		if want != nil {
			config.Installer = leasingBox{b}
		}
		a := must.Get(agent.New(config))
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = a.Run(ctx) })
		if first := <-b.told; !slices.Equal(first[0], want) || !slices.Equal(first[1], want) {
			t.Errorf("a %T is first told %q", config.Installer, first)
		}
		cancel()
		running.Wait()
	}
}
