package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each of these seeds found a bug, about once in 20,000 to 200,000 schedules.
func TestSeedsThatFoundBugs(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a late answer to an earlier process blames nobody":          11506032,
		"a locked branch is fetched beside a runaway leader's other": 13300464,
		"a recovery starts from the anchor of the epoch before last": 11604023,
		"a recovery follows clocks that ran a day ahead":             920028,
		"a locked branch is kept as the tree becomes crowded":        13717909,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, _, err := Chaos(seed, nil); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// In these a lying lane has equal batches in two cuts when a term ends. Which of them is kept must not depend on a map's order.
func TestSeedsWithEqualBatchesReplayExactly(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{30903611, 30928468} {
		_, first, _ := Chaos(seed, nil)
		for range 4 {
			if _, again, _ := Chaos(seed, nil); again != first {
				t.Fatalf("seed %d hashes to %v, and then to %v", seed, first, again)
			}
		}
	}
}

// A late answer to an earlier process would pass for a wrong answer to this one, and an honest peer be blamed.
func TestARestartedControllerNumbersItsRequestsAfresh(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[6]
	n.Kill()
	s.Load(100)
	s.run(3 * time.Second)
	var lives [2][]uint64
	for i := range lives {
		s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
			if r := m.GetCatchupRequest(); from == n && r != nil {
				lives[i] = append(lives[i], r.Id)
				return nil
			}
			return m
		}
		n.Start()
		s.await("it asks for what it has missed", time.Second, func() bool { return len(lives[i]) > 0 })
		n.Kill()
	}
	if slices.Contains(lives[0], lives[1][0]) {
		t.Errorf("both processes made a request number %d", lives[1][0])
	}
}
