package reporter

import (
	"bytes"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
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
	// epoch is the one that the homes were last told.
	epoch uint64
	// convicted is from the version standingsAt.
	convicted   []ident.Member
	standingsAt stamp
}

// holds returns what the switch has been proved.
func (m *Machine) holds() *pb.Holdings {
	was := m.holdings.now
	wiring, boot := was.GetWiring(), uint64(0)
	if w := &m.wiring; m.wiring.watched() && (w.wires != nil || m.stream.booted) && (w.review || wiring == nil) {
		var digest receipt.WiringDigest
		for _, wire := range w.wires {
			digest.Add(wire, m.peers.keys[wire.Peer].generation, w.neighbours[wire.Peer].revoked)
		}
		digest.AddNumbers(w.numbers)
		if wiring = digest[:]; w.wires == nil {
			wiring = []byte{0} // No plan has this.
		}
	}
	if m.stream.booted {
		boot = m.stream.last.at.Boot
	}
	var convicted []uint32
	for _, id := range m.holdings.convicted {
		convicted = append(convicted, uint32(id))
	}
	if was == nil || boot != was.Boot || !bytes.Equal(wiring, was.Wiring) || !slices.Equal(convicted, was.Convicted) {
		if was == m.holdings.told {
			m.holdings.differ = m.now
		}
		m.holdings.now = &pb.Holdings{Wiring: wiring, Convicted: convicted, Boot: boot, Adjacencies: m.config.Numbers}
	}
	return m.holdings.now
}

// reviewHoldings notes a change for the homes. While neighbours are unproved more is about to come, so it waits a little.
// But no home proves a neighbour that has left the plan again, so it does not wait for long.
func (m *Machine) reviewHoldings() {
	h, epoch := &m.holdings, m.lineage.Roster().Epoch
	if holds := m.holds(); epoch != h.epoch || holds != h.told && (m.wiring.unproved == 0 || m.due(h.differ.Add(wiringAgain))) {
		h.told, h.epoch, m.outbox.news = holds, epoch, true
	}
}
