package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// installWithin is how long a driver has to tell of a step before that counts as lost.
	installWithin = 15 * time.Second
	// answerAgainAfter keeps a barrier that is asked for in every round from being answered in each.
	answerAgainAfter = time.Second
)

// installs is the steps that replace or remove a flow, which the driver has been given and has not told of.
// One that adds a flow turns no traffic from a path that works, so nothing waits for it.
type installs struct {
	pending map[string]install
	// barrier is to be answered once no step blocks it, and blockers counts those that do.
	barrier  int64
	blockers int
	// listing is the last that was wanted when the barrier came. Later ones are not waited for, as they may never stop.
	listing uint32

	answered   int64
	answeredAt time.Time
}

type install struct {
	// value is empty for a removal.
	value  string
	lostAt time.Time
	blocks bool
}

// TakesRules reports whether the driver may be given decisions. Each step is checked against the switch's table, so that must be known.
func (m *Machine) TakesRules() bool {
	return m.config.Installs && m.stream.booted && m.flows.listing.complete()
}

// Admit takes a proved change, and returns the flows that the driver is to set. It leaves out each step that was decided
// for another state of its rule than the switch has, or is about to have.
func (m *Machine) Admit(now time.Time, change *pb.RuleChange) (set []*pb.Flow) {
	m.now = now
	in := &m.flows.installs
	asked := change.Barrier != 0 && in.barrier == 0 && (change.Barrier > in.answered || now.Sub(in.answeredAt) >= answerAgainAfter)
	for key, step := range in.pending {
		if !now.Before(step.lostAt) {
			in.end(key)
		} else if asked {
			step.blocks = true
			in.pending[key] = step
		}
	}
	if asked {
		in.barrier, in.blockers, in.listing = change.Barrier, len(in.pending), m.flows.listing.lastWanted()
	}
	m.answerBarrier()
	for _, wire := range change.Remove {
		f := encodeFlow(wire)
		if _, found := m.flows.find(f); found {
			in.begin(now, f.key, "")
		}
	}
	for i, wire := range change.Set {
		f, has := encodeFlow(wire), uint32(0)
		old, found := m.flows.find(f)
		if found {
			has = fact.Fingerprint([]byte(old.value))
		}
		step, pending := in.pending[f.key]
		if i < len(change.Expect) && (change.Expect[i] != has || pending && step.value != f.value) {
			continue
		}
		if set = append(set, wire); found && old.value != f.value {
			in.begin(now, f.key, f.value)
		}
	}
	return set
}

func (in *installs) begin(now time.Time, key, value string) {
	if in.pending == nil {
		in.pending = map[string]install{}
	}
	if step, ok := in.pending[key]; !ok || step.value != value {
		in.pending[key] = install{value, now.Add(installWithin), step.blocks}
	}
}

func (in *installs) end(key string) {
	if in.pending[key].blocks {
		in.blockers--
	}
	if delete(in.pending, key); len(in.pending) == 0 {
		in.pending = nil
	}
}

// installed takes the driver's word that a flow has a value, or is gone.
func (m *Machine) installed(key, value string) {
	if step, ok := m.flows.installs.pending[key]; ok && (value == step.value || value == "") {
		m.flows.installs.end(key)
		m.answerBarrier()
	}
}

// answerBarrier queues the answer behind the changes that it vouches for. Until the first survey is
// done the view may lack others, so then there is none. The controllers ask again.
func (m *Machine) answerBarrier() {
	t, in := &m.flows, &m.flows.installs
	if in.barrier == 0 || in.blockers > 0 || t.listing.taken < in.listing {
		return
	}
	if m.stream.booted && m.survey.inStep {
		t.express, in.answered, in.answeredAt = append(t.express, &flowChange{barrier: in.barrier}), in.barrier, m.now
	}
	in.barrier = 0
}
