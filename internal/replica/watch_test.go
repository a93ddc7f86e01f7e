package replica

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// load has one of c3 to c7 take a report each millisecond from now on.
func (c *cluster) load() {
	sw := c.S[int(c.now/ms)%len(c.S)]
	c.submit(ident.Member(3+sw.ID%5), sw.Report())
	c.after(ms, c.load)
}

// The oldest batch in flight fell due before the two stopped, so its deadline passes before they have been silent for one.
func TestALeaderAndItsSuccessorThatStopTogetherAreLeftInOneStep(t *testing.T) {
	for offset := time.Duration(0); offset < 50*ms; offset += 7 * ms {
		c := newCluster(t, 7, 10)
		c.load()
		c.run(50*ms + offset)
		c.intercept = func(from, _ ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
			if from <= 2 && m.GetLane().GetCut() != nil {
				return nil
			}
			return m
		}
		c.run(3 * hop)
		c.member(1).Replica, c.member(2).Replica = nil, nil
		if c.await("term 1 ends", func() bool { return c.member(3).last.Term > 1 }); c.member(3).last.Term != 3 {
			t.Errorf("stopped after %v, they cost a term each", offset)
		}
	}
}

func TestTheDeadlineFollowsASlowQuorumAndNotSlowLiars(t *testing.T) {
	for slow, stretched := range map[ident.Member]bool{2: false, 3: true} {
		c := newCluster(t, 7, 2)
		c.intercept = func(from, to ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
			if from > slow || m.GetPong() == nil {
				return m
			}
			c.after(100*ms, func() { c.step(c.member(to), Received{from, m}) })
			return nil
		}
		c.run(300 * ms)
		if voter := c.member(7); (voter.last.Deadline > voter.limits.Deadline) != stretched {
			t.Errorf("with %d slow peers the deadline is %v", slow, voter.last.Deadline)
		}
	}
}
