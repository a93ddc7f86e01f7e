package sim

import (
	"slices"
	"testing"
	"time"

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

// onTrunks returns a cluster whose load fills the busiest trunk by half.
func onTrunks(t *testing.T) (*siege, *trunks) {
	s, k := besiege(t), new(trunks)
	s.Network.Filter = k.filter
	s.run(time.Second)
	k.rate = 2 * k.busiest()
	if wait := s.longestWaitIn(time.Second); wait > promise/4 {
		t.Fatalf("with no fault a report waited %v", wait)
	}
	return s, k
}

func (s *siege) wantCalmAfter(d time.Duration) {
	s.t.Helper()
	s.run(d)
	if wait := s.longestWaitIn(time.Second); wait > promise/4 {
		s.t.Errorf("%v after the fault ended, a report waited %v", d, wait)
	}
}

func TestTrunksWithRoomToSpareRecoverFromTwoPauses(t *testing.T) {
	t.Parallel()
	s, _ := onTrunks(t)
	s.Nodes[0].Pause()
	s.Nodes[3].Pause()
	s.run(3 * time.Second)
	s.Nodes[0].Resume()
	s.Nodes[3].Resume()
	s.wantCalmAfter(2 * time.Second)
}

// The queues overflow here, so some of what is late is lost too.
func TestTrunksRecoverFromBeingTooNarrow(t *testing.T) {
	t.Parallel()
	s, k := onTrunks(t)
	k.rate /= 10
	s.run(3 * time.Second)
	k.rate *= 10
	s.wantCalmAfter(4 * time.Second)
}
