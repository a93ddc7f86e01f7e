package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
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
