package counters

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

const size = 100

var billed = series{Service: "1", At: "ingress"}

// model is a bridge with one service, and the agent that counts it.
type model struct {
	*ledger
	file  File
	flows map[string]openflow.Count
	rule  rule
	// These are the truth.
	sent, filtered, policed uint64
}

func newModel(t *testing.T) *model {
	m := &model{file: File{filepath.Join(t.TempDir(), "counts"), "run", "run", slog.New(slog.DiscardHandler)}, flows: map[string]openflow.Count{}}
	m.rule = rule{series: billed, Tally: pipeline.Tally{Taken: "first", Passed: "first"}}
	m.start()
	return m
}

func (m *model) start() {
	present := map[string]bool{}
	for key := range m.flows {
		present[key] = true
	}
	m.ledger = newLedger(m.file.load(), time.Time{})
	m.resume(present)
	m.setScreen(true)
	m.lay(m.rule)
}

// lay replaces the service's rule, and tells of each flow that goes.
func (m *model) lay(r rule) {
	if r.policer != m.rule.policer {
		m.policed = 0
	}
	if m.put(r.Taken+"'s rule", r, time.Time{}); r.Taken != m.rule.Taken {
		m.remove(m.rule.Taken+"'s rule", time.Time{})
	}
	m.rule = r
	m.send(0, 0, 0) // That writes the flows which are new.
	for key, last := range m.flows {
		if key != r.Taken && key != r.Passed {
			delete(m.flows, key)
			m.close(key, last)
		}
	}
}

func (m *model) send(passing, filtered, policed uint64) {
	count := func(key string, n uint64) {
		m.flows[key] = openflow.Count{Packets: m.flows[key].Packets + n, Bytes: m.flows[key].Bytes + n*size}
	}
	if m.rule.policer.ID == 0 {
		policed = 0
	}
	if m.rule.Passed == m.rule.Taken {
		filtered = 0
	} else {
		count(m.rule.Passed, passing)
	}
	count(m.rule.Taken, passing+filtered+policed)
	m.sent, m.filtered, m.policed = m.sent+passing+filtered+policed, m.filtered+filtered, m.policed+policed
}

func (m *model) scrape() total {
	m.beginReading()
	m.endReading(m.flows, map[openflow.MeterID]uint64{m.rule.policer.ID: m.policed}, time.Time{})
	m.file.save(m.copy())
	return m.Totals[m.rule.series]
}

func TestEachPacketIsCountedOnceThroughChangesAndRestarts(t *testing.T) {
	for seed := range uint64(200) {
		m, rng := newModel(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 40 {
			m.send(rng.Uint64N(50), rng.Uint64N(5), rng.Uint64N(50))
			r := m.rule
			switch rng.IntN(7) {
			case 0:
				r.policer = openflow.Meter{ID: openflow.MeterID(rng.IntN(2)), Rate: uint32(step)}
			case 1:
				r.Passed = []string{r.Taken, "screened"}[rng.IntN(2)]
			case 2:
				r.Taken = fmt.Sprint("chain ", step)
				r.Passed = r.Taken
			case 3: // The agent is stopped, and packets go on.
				m.file.save(m.copy())
				m.send(7, 0, 0)
				m.start()
			case 4: // It is killed, and the bridge too.
				m.scrape()
				m.flows, m.policed = map[string]openflow.Count{}, 0
				m.start()
			}
			if m.lay(r); rng.IntN(3) > 0 {
				continue
			}
			if got := m.scrape(); got.Taken != m.sent || got.Bytes != m.sent*size || got.Dropped > m.filtered {
				t.Fatalf("seed %d, step %d: %d were sent and %d filtered, and it counts %+v", seed, step, m.sent, m.filtered, got)
			}
		}
	}
}

func TestPolicedPacketsAreNoFiltersDrops(t *testing.T) {
	for _, breaks := range []bool{true, false} {
		m := newModel(t)
		m.setScreen(breaks)
		m.lay(rule{series: billed, Tally: pipeline.Tally{Taken: "first", Passed: "screened"}, policer: openflow.Meter{ID: 1}})
		m.scrape()
		if m.send(10, 3, 500); !breaks {
			m.flows["screened"] = openflow.Count{Packets: 510}
		}
		m.scrape()
		if got := m.scrape(); got.Taken != 513 || got.Policed != 500 || got.Dropped != 3 {
			t.Errorf("with a break %v it counts %+v", breaks, got)
		}
	}
}

func TestWithNoBooksOfTheLastRunTheCountersStartFromZero(t *testing.T) {
	m := newModel(t)
	m.send(100, 0, 0)
	m.scrape()
	m.file.LastRun = "another"
	m.start()
	if m.whole() || m.scrape().Taken != 0 {
		t.Errorf("it takes over a count that may have been served: %+v", m.scrape())
	}
	if m.send(5, 0, 0); m.scrape().Taken != 5 {
		t.Errorf("it counts %+v", m.scrape())
	}
}

func TestAFlowThatGoesDuringAReadingIsCountedOnce(t *testing.T) {
	m := newModel(t)
	m.send(100, 0, 0)
	m.beginReading()
	read := maps.Clone(m.flows)
	m.send(5, 0, 0)
	m.lay(rule{series: billed, Tally: pipeline.Tally{Taken: "next", Passed: "next"}})
	if m.endReading(read, nil, time.Time{}); m.Totals[billed].Taken != 105 {
		t.Errorf("it counts %+v", m.Totals)
	}
}

func TestARemovedServicesLastCountsAreServedForAWhile(t *testing.T) {
	m, now := newModel(t), time.Now()
	m.send(100, 0, 0)
	m.remove("first's rule", now)
	m.close("first", m.flows["first"])
	if m.endReading(nil, nil, now.Add(linger)); m.Totals[billed].Taken != 100 {
		t.Errorf("it has %+v", m.books)
	}
	if m.endReading(nil, nil, now.Add(2*linger)); len(m.Totals)+len(m.Taps) > 0 {
		t.Errorf("it still has %+v", m.books)
	}
}

func TestAScrapeBeforeTheRulesAreKnownLosesNoTotal(t *testing.T) {
	m, now := newModel(t), time.Now()
	m.send(100, 0, 0)
	m.scrape()
	l := newLedger(m.file.load(), now)
	if l.endReading(m.flows, nil, now); l.Totals[billed].Taken != 100 {
		t.Errorf("it has %+v", l.books)
	}
}

func TestABusyServicesDropsAreCounted(t *testing.T) {
	m := newModel(t)
	m.lay(rule{series: billed, Tally: pipeline.Tally{Taken: "first", Passed: "screened"}})
	m.scrape()
	m.send(1000, 7, 0)
	m.scrape()
	if m.send(1000, 0, 0); m.scrape().Dropped != 7 {
		t.Errorf("it counts %+v", m.Totals)
	}
}

func TestAServiceInAnothersPlaceGetsNoneOfItsCounts(t *testing.T) {
	m, now := newModel(t), time.Now()
	m.lay(rule{series: billed, Tally: m.rule.Tally, policer: openflow.Meter{ID: 1}})
	m.send(100, 0, 900)
	m.scrape()
	m.send(300, 0, 0)
	next := rule{series: series{Service: "2"}, Tally: pipeline.Tally{Taken: "next", Passed: "next"}, policer: m.rule.policer}
	m.put("first's rule", next, now)
	m.close("first", m.flows["first"])
	m.endReading(nil, map[openflow.MeterID]uint64{1: 900}, now)
	if was, is := m.Totals[billed], m.Totals[next.series]; was.Taken != 1300 || is.Taken != 0 || is.Policed != is.PolicedBefore {
		t.Errorf("it counts %+v", m.Totals)
	}
}
