package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// contestAgain is the first wait before a contest is sent again. It doubles.
const contestAgain, contestLimit = 250 * time.Millisecond, 8 * time.Second

// contest is the word of an agent which has seen that its key has another holder. It stands for the rest of
// the run, and is sent whenever the view lacks it, as after a recovery.
type contest struct {
	raised bool
	sendAt time.Time
	sends  int
}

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

// tickContest returns when to call it again.
func (m *Machine) tickContest() time.Time {
	c := &m.contest
	if !m.contesting() {
		c.sends = 0
		return time.Time{}
	}
	if !m.now.Before(c.sendAt) {
		message := &pb.SwitchMessage{Kind: &pb.SwitchMessage_Contest{Contest: m.contestEntry()}}
		for _, h := range m.homes.all {
			m.out.Send = append(m.out.Send, Envelope{h.id, message})
		}
		c.sendAt, c.sends = m.now.Add(doubled(contestAgain, c.sends, contestLimit)), c.sends+1
	}
	return c.sendAt
}
