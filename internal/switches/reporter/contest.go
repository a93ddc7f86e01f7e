package reporter

import "github.com/cairn-sdn/cairn/internal/signed/evidence"

// contest is the word of an agent which has seen that its key has another holder. It stands for the rest of
// the run, and is sent whenever the view lacks it, as after a recovery.
type contest struct{ raised, sent bool }

// contestEntry returns the entry to send, or nil if there is none.
func (m *Machine) contestEntry() []byte {
	if !m.contesting() {
		return nil
	}
	return evidence.SignContest(m.lineage.Cluster(), m.config.Key, m.stream.id, m.stream.generation)
}

func (m *Machine) contesting() bool {
	return m.contest.raised && m.stream.enrolled && !m.stream.saved.Contested
}

// contestDue returns the entry if it is to be sent now, and otherwise nil.
func (m *Machine) contestDue(retry bool) []byte {
	sent := m.contest.sent
	if m.contest.sent = m.contesting(); sent && !retry {
		return nil
	}
	return m.contestEntry()
}
