package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Three controllers run for a while on empty folders, as on bare mount points, and then get their own back, one by one.
func TestARunOnAnEmptyFolderWithNoQuorumDisownsNoDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := stage(t, Config{Seed: seed + 1}).boot()
		site, own := s.Nodes[:3], map[*Node]*memfs.FS{}
		s.save(time.Second)
		each(site, func(n *Node) { n.Kill(); own[n] = n.Disk })
		each(site, func(n *Node) { n.SwapDisk(memfs.New()); n.Start() })
		if s.run(5 * time.Second); !every(site, inPhase(replica.Rejoining)) {
			t.Fatal("they do not wait:", s.Summary())
		}
		each(site, func(n *Node) { n.SwapDisk(own[n]) })
		each(site, func(n *Node) { n.Start(); s.run(time.Second) })
		s.await("all vote again", 5*time.Second, func() bool { return every(s.Nodes, (*Node).Voting) })
		s.save(time.Second)
	}
}

// One controller is down, and another asks to rejoin from an empty folder. A third goes down while the request is at some
// stage, and the second gets its own folder back.
func TestARequestToRejoinThatOutlivesItsRunStopsNoQuorum(t *testing.T) {
	t.Parallel()
	aliases := 0
	for seed := range uint64(24) {
		s := stage(t, Config{Seed: seed + 1}).boot()
		victim, last := s.Nodes[seed%5], s.Nodes[5]
		s.save(time.Second)
		s.Nodes[6].Crash()
		remount := victim.runBare()
		s.await("it asks", 3*time.Second, func() bool { return victim.Status.Pending > 0 })
		s.Network.Impose(Rule{Kinds: Commits, From: []*Node{last}, For: time.Second})
		s.run(time.Duration(seed) * 4 * time.Millisecond)
		if last.Crash(); !remount() {
			t.Fatal("the empty folder has rejoined")
		}
		watch, aliased := victim.Watch, false
		victim.Watch = func(e *replica.Effects) {
			watch(e)
			aliased = aliased || slices.ContainsFunc(e.Store, func(r *pb.Record) bool { return r.GetMemory().GetAlias() != 0 })
		}
		if synced, _ := s.RunUntil(2*time.Second, func() bool { return aliased && !victim.process.syncing }); synced { // The world keeps the error.
			aliases++
			if seed%2 == 0 { // The second name is on the disk.
				victim.Kill()
				victim.Start()
			}
		}
		s.save(5 * time.Second)
		s.run(time.Second)
		s.save(time.Second)
	}
	if aliases < 4 {
		t.Errorf("the request was locked in only %d runs", aliases)
	}
}

func TestAnIncarnationThatHasVotedPassesToNoOtherFolder(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[2]
	remount := n.runBare()
	s.awaitVote(n, 3*time.Second)
	spent := s.named(n)
	remount()
	s.run(10 * time.Millisecond)
	if s.awaitVote(n, 3*time.Second); s.named(n) == spent {
		t.Error("the old folder votes as the incarnation of the new one")
	}
}
