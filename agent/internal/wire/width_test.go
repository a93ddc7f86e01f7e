package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// circuit joins two ports, and passes frames up to an MTU.
type circuit struct {
	ends       [2]Width
	mtu        int
	complaints int
	loses      func() bool
}

// exchange has each end send some keep-alives.
func (c *circuit) exchange(rounds int) {
	for i := range 2 * rounds {
		for _, f := range c.ends[i%2].Send([]byte("alive")) {
			wire := f.Wrap(frame.NearestBridge, [6]byte{})
			if len(wire) > frame.EthernetHeader+c.mtu {
				break // Open vSwitch loses the rest of a batch with a frame that is too long.
			}
			if f, _ = frame.Unwrap(wire); (c.loses == nil || !c.loses()) && c.ends[1-i%2].Receive(f) {
				c.complaints++
			}
		}
	}
}

func (c *circuit) want(t *testing.T, opens, stays bool, complaints int) {
	t.Helper()
	for _, w := range c.ends {
		if w.Passes(false) != opens || w.Passes(true) != stays || c.complaints != complaints {
			t.Fatalf("a circuit of %d has the ends %+v, after %d complaints", c.mtu, c.ends, c.complaints)
		}
	}
}

func TestAGateNeedsACircuitAsWideAsTheLesserPort(t *testing.T) {
	const untilNarrow = probeEvery * (narrowAfter + 1)
	for _, ports := range [][2]uint16{{1504, 1504}, {1500, 9000}, {9004, 9004}, {unsized, 9004}, {unsized, unsized}} {
		need := int(min(ports[0], ports[1]))
		if need == unsized {
			need = pipeline.LinkMTU
		}
		c := &circuit{ends: [2]Width{{Own: ports[0]}, {Own: ports[1]}}, mtu: need - 1}
		c.exchange(2)
		c.want(t, false, true, 0)
		c.exchange(100)
		c.want(t, false, false, 2)
		c.mtu = need
		c.exchange(1)
		c.want(t, true, true, 2)

		c.mtu = need - 1
		c.exchange(probeEvery * (narrowAfter - 1))
		c.want(t, true, true, 2)
		c.exchange(untilNarrow)
		c.want(t, false, false, 4)
	}
}

func TestNeitherLossNorAnOutageIsTakenForANarrowCircuit(t *testing.T) {
	c, rng := &circuit{ends: [2]Width{{Own: 1504}, {Own: 1504}}, mtu: 1504}, rand.New(rand.NewPCG(1, 1))
	c.exchange(3)
	for outage := range 200 {
		c.loses = func() bool { return true }
		c.exchange(outage)
		c.loses = func() bool { return rng.IntN(20) == 0 }
		c.exchange(500)
		c.want(t, true, true, 0)
	}
}
