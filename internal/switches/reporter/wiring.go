package reporter

import (
	"maps"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wiringAgain is the time between queries for what the machine needs of the plan and still lacks.
const wiringAgain = 500 * time.Millisecond

// wiringWatch is what the plan says of the switch's links. Every home sends word of a change unasked, and
// the newest version holds, so one honest home is enough to keep it current.
type wiringWatch struct {
	*shared
	stream *stream

	// wires is by port, and from the version at. It is nil until a version no older than a boot of this
	// run has been read, since a liar could offer one from before any change.
	wires map[string]plan.Wire
	at    stamp
	// numbers is the adjacency.Table.Record of that version, if the switch needs it.
	numbers []byte
	// withheld says that the driver has not been given those. Before rules 4 they shift with the wiring, and a recovery can go back to then
	// while the switches still forward by the lost versions' numbers. final is the first version known to be under rules 4 or later.
	withheld bool
	final    stamp
	// neighbours has the far ends of the wires, if the wiring is watched. unproved counts those yet to be proved.
	neighbours map[ident.Switch]neighbour
	unproved   int
	askAt      time.Time
	// gates is what the driver was last told, and review says that it may be out of date.
	gates  []Gate
	review bool
	// crowded says that a port has heard more than one agent.
	crowded bool
}

// watched reports whether the switch needs its part of the plan: for its gates or its adjacencies, or to choose among agents.
func (w *wiringWatch) watched() bool {
	return w.config.Fences || w.config.Numbers || w.crowded
}

// neighbour is a switch's standing at a version. Until it is proved, at is the oldest version that will do.
type neighbour struct {
	proved, revoked bool
	at              stamp
}

// tickWiring returns when to call it again.
func (m *Machine) tickWiring() time.Time {
	w := &m.wiring
	if m.config.Fences && w.review {
		m.links.reviewGates()
	}
	w.review = w.review && m.config.Fences
	lacksWires := w.wires == nil && m.wiring.watched() || w.withheld
	if !m.stream.booted || !lacksWires && w.unproved == 0 {
		return time.Time{}
	}
	// The homes answer the holdings of a new boot unasked.
	if w.askAt = latest(w.askAt, m.stream.bootedAt.Add(RetryAfter)); m.now.Before(w.askAt) {
		return w.askAt
	}
	if w.askAt = m.now.Add(wiringAgain); w.withheld && w.unproved == 0 && m.rules.proved != 0 {
		w.askAt = m.now.Add(askRulesEvery)
	}
	query := &pb.RecordQuery{MinVersion: m.stream.newest.version, Neighbours: !lacksWires || w.withheld && w.unproved > 0}
	if lacksWires {
		query.Scope = &pb.RecordScope{Floors: true, Adjacencies: m.config.Numbers, Standings: w.withheld}
	}
	m.uplink.askAll(query)
	return w.askAt
}

func (w *wiringWatch) wants(at stamp) bool {
	return w.wires == nil || w.at.before(at) || w.withheld && w.at == at
}

// areFinal reports whether a version's numbers are sure to mean what they always have.
func (w *wiringWatch) areFinal(at stamp) bool {
	recovery := w.lineage.Roster().LastRecovery
	return recovery == 0 || w.final.epoch >= recovery && !at.before(w.final)
}

// seen takes the wires and the neighbours' standings from a record, and reports whether the wires are new.
func (w *wiringWatch) seen(at stamp, facts *receipt.Facts) bool {
	current := facts.Stream.Boot > 0 && facts.Stream.Nonce == w.stream.nonce
	whole := facts.Wires != nil && (facts.Adjacencies != nil || !w.config.Numbers)
	if facts.Rules >= evidence.Rules4 && !w.areFinal(at) {
		w.final = at
	}
	rewired := whole && w.wants(at) && (current || w.wires != nil)
	if rewired {
		w.wires, w.at, w.review, w.withheld = facts.Wires, at, true, w.config.Numbers && !w.areFinal(at)
		if w.config.Numbers {
			w.numbers = facts.Adjacencies.Record()
		}
		if !w.withheld {
			w.askAt, w.out.Adjacencies = w.now.Add(wiringAgain), facts.Adjacencies
		} else if facts.Rules == 0 { // The answer will show them.
			w.askAt = w.now
		}
	}
	if !w.watched() {
		return rewired
	}
	if rewired {
		w.meetNeighbours()
	}
	for _, k := range facts.Keys {
		if n, wired := w.neighbours[k.Switch]; wired && !at.before(n.at) {
			if !n.proved {
				w.unproved--
			}
			w.neighbours[k.Switch], w.review = neighbour{true, k.Revoked, at}, true
		}
	}
	return rewired
}

// meetNeighbours forgets the switches that the wires no longer lead to, since no home tells of those.
func (w *wiringWatch) meetNeighbours() {
	known := w.neighbours
	w.neighbours, w.unproved = map[ident.Switch]neighbour{}, 0
	for wire := range maps.Values(w.wires) {
		n, ok := known[wire.Peer]
		if !ok {
			n.at = w.at
		}
		w.neighbours[wire.Peer] = n
	}
	for n := range maps.Values(w.neighbours) {
		if !n.proved {
			w.unproved++
		}
	}
}
