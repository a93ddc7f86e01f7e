package agent_test

import (
	"context"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// told passes on the name of the first call that gives a fence its gates.
type told chan string

func (c told) tell(call string) {
	select {
	case c <- call:
	default:
	}
}

type (
	portFence struct {
		fencer
		told
	}
	tokenFence struct{ portFence }
)

func (f portFence) Fence([]string)         { f.tell("Fence") }
func (f tokenFence) SetGates([]agent.Gate) { f.tell("SetGates") }
func (tokenFence) Gates() []agent.Gate     { return nil }

func TestEachKindOfFenceIsToldByItsOwnCall(t *testing.T) {
	r := newRing(t, 3, 1, 1)
	for want, installer := range map[string]func(portFence) agent.Installer{
		"Fence":    func(f portFence) agent.Installer { return f },
		"SetGates": func(f portFence) agent.Installer { return tokenFence{f} },
	} {
		b, calls := r.boxes[0], make(told, 1)
		a := must.Get(agent.New(agent.Config{Key: b.key, Trust: r.Lineage(), Driver: b, Installer: installer(portFence{told: calls})}))
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = a.Run(ctx) })
		if got := <-calls; got != want {
			t.Errorf("the first call is %s, not %s", got, want)
		}
		cancel()
		running.Wait()
	}
}
