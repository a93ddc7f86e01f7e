package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Until an upgrade to evidence.Rules4 is finalized, the view saves a report of entries and keeps one empty flow for them all.
// So a switch that has entries watches for the finalizing, and is surveyed after it.

const askRulesEvery = 5 * time.Second

// placeholder is that empty flow. Readers take it to say that entries are missing.
var placeholder = encodeFlow(&pb.Flow{Table: evidence.MaxTable})

// rulesWatch is what the switch knows of the view's rules.
type rulesWatch struct {
	// proved is 0 until a record since the last recovery has shown them.
	proved     evidence.Rules
	hasEntries bool
	askedAt    time.Time
}

func (f Flow) isEntry() bool {
	_, is := fact.EntryKey([]byte(f.key))
	return is
}

func (r *rulesWatch) losesEntries() bool {
	return r.hasEntries && r.proved != 0 && r.proved < evidence.Rules4
}

// miscounted reports whether all is saved, and yet the view has another number of flows than the switch.
func (s *survey) miscounted() bool {
	return s.done() && s.flows.idle() && s.flows.unconfirmed == 0 && s.stream.saved.Flows != int64(s.flows.entries.Len())
}

// tickRules asks for the rules, and returns when to ask again. A switch that installs has several entries, so the count
// shows their loss, and a whole network need not ask as it boots.
func (m *Machine) tickRules() (wake time.Time) {
	r := &m.rules
	if !m.stream.booted || !r.hasEntries || r.proved >= evidence.Rules4 || r.proved == 0 && m.config.Installs && !m.survey.miscounted() {
		return wake
	}
	if m.atMostEvery(askRulesEvery, &r.askedAt) {
		m.uplink.askAll(&pb.RecordQuery{Scope: &pb.RecordScope{Standings: true}})
	}
	return r.askedAt.Add(askRulesEvery)
}

func (m *Machine) rulesSeen(rules evidence.Rules) {
	r := &m.rules
	if rules == r.proved {
		return
	}
	lost := r.losesEntries() || r.hasEntries && m.survey.miscounted()
	if r.proved = rules; r.losesEntries() {
		m.flows.enqueue(placeholder, false, 0)
	} else if lost {
		m.Reconcile(m.now, 0)
	}
}

// keepPlaceholder follows the removal of a flow. That of any entry takes the placeholder along, though other entries are still missing.
func (t *flowTable) keepPlaceholder(removed Flow) {
	if t.rules.losesEntries() && (removed.isEntry() || removed.key == placeholder.key) {
		t.enqueue(placeholder, false, 0)
	}
}
