package ovs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// ledger has, by key, the flows that keep services' packets from other flows. An entry goes only when the agent itself removes its flow.
// If the bridge loses one in any other way, it is written again before any decision and with no quorum. One that the bridge
// refuses has a stand-in. So the controllers see every entry, and remove those that they no longer want.
type ledger struct {
	// drops has one for each first rule that names no port. The others have admissions, which need no port's number.
	drops  map[string]rule.Rule
	guards map[string]rule.Guard
	// incumbents has the keys that the tenants' first rules last had. They are no entries, and only go before new rules at a full table.
	incumbents map[rule.Match]string
}

func newLedger() ledger {
	return ledger{map[string]rule.Rule{}, map[string]rule.Guard{}, map[rule.Match]string{}}
}

func portlessDrop(r rule.Rule) openflow.Flow {
	f, _ := portTable{}.encode(r.Flow()) // It needs no port.
	return f
}

// enter takes in a flow that the bridge has.
func (s *session) enter(f openflow.Flow) {
	if g, ok := s.ports.guardOf(f); ok {
		if key := f.Key(); s.ledger.guards[key] != g {
			if s.ledger.guards[key] = g; isRecorded(g) {
				wake.Signal(s.retrusted)
			}
		}
	} else if m, ok := s.ports.entranceOf(f); ok && m.From.Port != "" {
		s.ledger.incumbents[m] = f.Key()
	} else if ok {
		if key, drop := f.Key(), (rule.Rule{Service: uint32(f.Cookie), Match: m}); s.ledger.drops[key] != drop {
			s.ledger.drops[key] = drop
			wake.Signal(s.retrusted)
		}
	}
}

// noteWritten takes in the changes that the bridge has just made for the agent.
func (s *session) noteWritten(changes []openflow.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range changes {
		if !c.Remove {
			s.enter(c.Flow)
		} else if !takesLabels(c.Match) {
			s.strike(c.Key())
		}
	}
}

func (s *session) strike(key string) {
	if _, drops := s.ledger.drops[key]; drops || isRecorded(s.ledger.guards[key]) {
		wake.Signal(s.retrusted)
	}
	delete(s.ledger.drops, key)
	delete(s.ledger.guards, key)
	s.withdrawStandIn(key)
}

// reportRefused gives a stand-in to each drop that the bridge lacks.
func (s *session) reportRefused() {
	for key, r := range s.ledger.drops {
		if _, present := s.rules[key]; !present && s.refused[key] == nil {
			s.refused[key] = rule.PortTrait{Trait: rule.NoRoom, Prefix: r.Prefix}.Flow()
			s.warn(s.sink.SetFlow(s.refused[key], 0))
		}
	}
}

func (s *session) withdrawStandIn(key string) {
	if f := s.refused[key]; f != nil {
		delete(s.refused, key)
		s.warn(s.sink.DeleteFlow(f, 0))
	}
}

// noteForLedger takes in any change of a flow.
func (s *session) noteForLedger(key string, e openflow.Change) {
	if !e.Remove && (isRule(e.Flow) || e.Cookie == rule.GuardCookie) {
		s.enter(e.Flow)
		s.withdrawStandIn(key)
	} else if s.ledger.drops[key].Prefix.IsValid() || s.ledger.guards[key].Prefix.IsValid() {
		s.owe(ledgerChore)
	}
}

// inherit adds the entries of an older ledger that this one lacks.
func (l *ledger) inherit(older ledger) {
	all := ledger{maps.Clone(older.drops), maps.Clone(older.guards), maps.Clone(older.incumbents)}
	maps.Copy(all.drops, l.drops)
	maps.Copy(all.guards, l.guards)
	maps.Copy(all.incumbents, l.incumbents)
	*l = all
}

// mendLedger returns the entries that the bridge lacks. If table 0 is short of room, the wider rules are made to
// drop, and it gets as many as fit, the widest first. The fence goes before them, since no link comes up without it.
func (s *session) mendLedger() (j job) {
	var guards, fencing []openflow.Change
	for key, g := range s.ledger.guards {
		if _, present := s.rules[key]; !present {
			guards = append(guards, openflow.Change{Flow: guardFlow(g)})
		}
	}
	var lost []step
	for key, r := range s.ledger.drops {
		if _, present := s.rules[key]; !present {
			lost = append(lost, step{Change: openflow.Change{Flow: portlessDrop(r)}, prefix: r.Prefix, growth: 1})
		}
	}
	slices.SortFunc(lost, func(a, b step) int { return cmp.Compare(a.prefix.Bits(), b.prefix.Bits()) })
	drops := changesOf(lost)
	for _, f := range fixedFence {
		if len(drops) > 0 && !s.has(f) {
			fencing = append(fencing, openflow.Change{Flow: f})
		}
	}
	j.changes, j.fallbacks = slices.Concat(guards, fencing, drops), [][]openflow.Change{changesOf(s.shutWider(nil, lost)), guards, fencing}
	j.fallbacks = append(j.fallbacks, halvings(drops[:len(drops)/2])...)
	return j
}
