package reporter

import (
	"bytes"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A home cannot know what the others have proved to the switch, so the switch says what it holds, and each
// home answers any difference from its own version.

// holdings is what the switch holds, and what its homes were last told. Both are replaced, never changed.
type holdings struct {
	now, told *pb.Holdings
	// differ is since when the two have.
	differ time.Time
}

// holds returns what the switch has been proved.
func (m *Machine) holds() *pb.Holdings {
	was := m.holdings.now
	wiring, boot := was.GetWiring(), uint64(0)
	if w := &m.wiring; m.config.Fences && (w.review || was == nil) {
		var digest receipt.WiringDigest
		for _, wire := range w.wires {
			digest.Add(wire, m.peers.keys[wire.Peer].generation, w.neighbours[wire.Peer].revoked)
		}
		if wiring = digest[:]; w.wires == nil {
			wiring = []byte{0} // No plan has this.
		}
	}
	if m.stream.booted {
		boot = m.stream.last.at.Boot
	}
	var convicted []uint32
	for _, id := range m.homes.choice.convicted {
		convicted = append(convicted, uint32(id))
	}
	if was == nil || boot != was.Boot || !bytes.Equal(wiring, was.Wiring) || !slices.Equal(convicted, was.Convicted) {
		if was == m.holdings.told {
			m.holdings.differ = m.now
		}
		m.holdings.now = &pb.Holdings{Wiring: wiring, Convicted: convicted, Boot: boot}
	}
	return m.holdings.now
}

// tellHoldings tells the homes of a change. While neighbours are unproved more is about to come, so it waits a little.
// But no home proves a neighbour that has left the plan again, so it does not wait for long.
func (m *Machine) tellHoldings() {
	if holds := m.holds(); holds != m.holdings.told && (m.wiring.unproved == 0 || m.due(m.holdings.differ.Add(wiringAgain))) {
		m.holdings.told = holds
		for _, h := range m.homes.all {
			m.out.Send = append(m.out.Send, Envelope{h.id, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Holds{Holds: holds}}})
		}
	}
}
