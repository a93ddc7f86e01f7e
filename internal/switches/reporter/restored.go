package reporter

import "github.com/cairn-sdn/cairn/internal/state/rule"

// unsurveyed stands among the switch's certified flows for as long as those may be a backup's.
var unsurveyed = encodeFlow(rule.Unsurveyed())

// caveat is the progress with that entry.
type caveat struct {
	// owed says that this boot's first report is to add it, and standing that the survey is to end by deleting it.
	owed, standing bool
}

// noteRestored takes in the stream from which a boot starts.
func (m *Machine) noteRestored() {
	owed := m.config.Installs && m.stream.saved.Restored()
	m.survey.caveat = caveat{owed, owed}
}

// newDraft begins the stream's next report.
func (m *Machine) newDraft() (d draft) {
	if m.survey.caveat.owed && m.stream.last.at.Seq == 0 {
		d.add((&flowChange{Flow: unsurveyed}).observation())
	}
	return d
}

// withdrawCaveat is for when the survey's last change is in the queue.
func (m *Machine) withdrawCaveat() {
	if c := &m.survey.caveat; c.standing {
		c.standing = false
		m.queueFlow(unsurveyed, true, 0)
	}
}
