package sim

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// headStartTick is how often a head start is flushed.
const headStartTick = 5 * time.Millisecond

// headStart probes and fetches for as long as the folder takes to open, and then hands over, unless the node is killed first.
func (n *Node) headStart(state *durable.State, opened func(gathered replica.Event)) {
	w := n.world
	h, until := replica.NewHeadStart(n.Signer.ID, state.Lineage.Roster(), [2]uint64{w.Rand.Uint64(), w.Rand.Uint64()}), w.now+w.Within(n.OpenTime)
	if state.Head.Certificate == nil && state.Memory.GetLost() != "" {
		h.Logged(cert.Header{})
	} else {
		h.Logged(state.Head.Header)
	}
	n.opening = h
	var tick func()
	tick = func() {
		switch {
		case n.opening != h:
		case w.now >= until:
			w.log("%v has opened its folder", n)
			n.opening = nil
			opened(h.End())
		default:
			for _, e := range h.Flush(n.clock()) {
				w.Network.send(n, e)
			}
			w.After(headStartTick, tick)
		}
	}
	tick()
}
