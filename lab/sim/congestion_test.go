package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// trunks has all that one site sends to another share a line of limited speed.
type trunks struct {
	// rate is in bytes a second, or 0 for no limit.
	rate int
	sent [3][3]int
	free [3][3]time.Duration
}

// filter queues the messages between sites. Like the mesh, it drops those that would wait for over a second.
func (k *trunks) filter(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
	w := from.world
	a, b, size := w.Network.site(from), w.Network.site(to), m.SizeVT()
	if k.sent[a][b] += size; a == b || k.rate == 0 {
		return m
	}
	if wait := max(k.free[a][b]-w.now, 0) + time.Duration(size)*time.Second/time.Duration(k.rate); wait <= time.Second {
		k.free[a][b] = w.now + wait
		w.Network.deliver(from, to, m, wait)
	}
	return nil
}

func (k *trunks) busiest() (bytes int) {
	for a := range k.sent {
		bytes = max(bytes, slices.Max(slices.Delete(slices.Clone(k.sent[a][:]), a, a+1)))
	}
	return bytes
}

// longestWaitIn runs for a while, and returns the longest wait of a report that committed meanwhile or still waits.
func (s *siege) longestWaitIn(d time.Duration) time.Duration {
	s.waits = nil
	s.run(d)
	longest := slices.Max(append(s.waits, 0))
	for _, at := range s.signed {
		longest = max(longest, s.Now()-at)
	}
	return longest
}

func TestTrunksWithRoomToSpareRecoverFromTwoPauses(t *testing.T) {
	t.Parallel()
	s, k := besiege(t), new(trunks)
	s.Network.Filter = k.filter
	s.run(time.Second)
	k.rate = 2 * k.busiest()
	if wait := s.longestWaitIn(time.Second); wait > promise/4 {
		t.Fatalf("with no fault a report waited %v", wait)
	}
	s.Nodes[0].Pause()
	s.Nodes[3].Pause()
	s.run(3 * time.Second)
	s.Nodes[0].Resume()
	s.Nodes[3].Resume()
	s.run(5 * time.Second)
	var symptom error
	if wait := s.longestWaitIn(time.Second); wait > promise {
		symptom = fmt.Errorf("5 s after two pauses ended, on trunks that the load fills by half, a report waited %v", wait)
	}
	known.Bug(t, "congestion-outlives-fault", symptom)
}
