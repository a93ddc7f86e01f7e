package mirror_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// unseen certifies a change of the plan, which no server is given.
func unseen(cluster *standin.Cluster) chain.Step {
	drain := &pb.PlanDrain{Target: &pb.PlanPort{Switch: 0}, Until: cluster.Head.Header.Time + time.Hour.Microseconds(), Reason: "work"}
	return cluster.Commit(must.Get(cluster.Sign(cluster.Head.View.Plan(), &pb.PlanEdit{Drains: []*pb.PlanDrain{drain}})).Entry())
}

// keepOnDisk gives the last server blocks that no feed has in memory. Only the last has a certificate, if it is certified.
func keepOnDisk(t *testing.T, cluster *standin.Cluster, certified bool, steps ...chain.Step) *blocklog.Log {
	disk := memfs.New()
	must.Pass(t, disk.MkdirAll("data"))
	log := must.Get(blocklog.Open(disk, "data", ident.Cluster{}, 1<<20))
	var blocks []*pb.Block
	for _, s := range steps {
		blocks = append(blocks, s.Block)
	}
	end := durable.Head{Header: steps[len(steps)-1].Head.Header}
	if certified {
		end = steps[len(steps)-1].Head
	}
	log.Add(catchup.Keep(end.Finals(blocks)))
	cluster.Servers[6].Older.Store(new(api.Older(log.Answer)))
	return log
}

func (m *running) mustHavePlanHistory(changes []uint64, missing int) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		h, err := m.PlanHistory(m.t.Context(), 0, 10)
		if err != nil {
			return err
		}
		var got []uint64
		for _, e := range h.Events {
			got = append(got, e.Version)
		}
		if !slices.Equal(got, changes) || len(h.Missing) != missing {
			return fmt.Errorf("the plan changed at %v, and the archive lacks %v; want %v, and %d ranges", got, h.Missing, changes, missing)
		}
		return nil
	})
}

// awaitGaps waits until the archive lacks so many ranges of versions.
func (m *running) awaitGaps(n int) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		h, err := m.PlanHistory(m.t.Context(), 0, 100)
		if err == nil && len(h.Missing) != n {
			err = fmt.Errorf("the archive lacks %v, want %d ranges", h.Missing, n)
		}
		return err
	})
}

func TestAnArchiveFollowsARecoveryThroughBlocksThatWereOnlyLocked(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	cluster.PortDown("hub", "1")
	keepOnDisk(t, cluster, false, unseen(cluster), cluster.Commit())
	cluster.RecoverFrom(cluster.Head)
	own := cluster.Head.Header.Version()
	cluster.Publish(unseen(cluster))
	cluster.Certify()
	m.start()
	m.await(own+2, false)
	m.mustHavePlanHistory([]uint64{own + 1, 3}, 0)
	if _, _, err := m.Link(t.Context(), "hub", "1", client.At(4)); err != nil {
		t.Errorf("the last version that was kept: %v", err)
	}
}

func TestKeptVersionsCanBeReadThoughTheirCertificateWasGivenUp(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	kept := unseen(cluster)
	keepOnDisk(t, cluster, true, kept, cluster.Commit(), cluster.Commit())
	cluster.Certify()
	m.start()
	m.await(5, false)
	cluster.RecoverFrom(kept.Head)
	for range 3 {
		cluster.Certify()
	}
	m.await(cluster.Head.Header.Version(), false)
	m.mustHavePlanHistory([]uint64{2}, 0)
	if _, _, err := m.Link(t.Context(), "hub", "1", client.At(2)); err != nil {
		t.Errorf("the version that was kept: %v", err)
	}
}

func TestAnArchiveTakesNoBlockThatARecoveryGaveUp(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	kept := unseen(cluster)
	keepOnDisk(t, cluster, true, kept, unseen(cluster), cluster.Commit())
	cluster.RecoverFrom(kept.Head)
	cluster.Certify()
	m.start()
	m.await(cluster.Head.Header.Version(), false)
	m.mustHavePlanHistory([]uint64{2}, 0)
}

func TestAnArchiveFollowsARecoveryThatKeptALockedViewUnderAnEarlierNumber(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	keepOnDisk(t, cluster, false, unseen(cluster), cluster.Commit(), cluster.Commit())
	locked := cluster.Head
	locked.View = locked.View.At(1, locked.View.Time())
	cluster.RecoverFrom(locked)
	own := cluster.Head.Header.Version()
	cluster.Publish(unseen(cluster))
	m.start()
	m.await(own+1, false)
	m.mustHavePlanHistory([]uint64{own + 1, own}, 0) // The recovery's own version holds what the locked blocks did.
}

func TestChangesOfThePlanOutliveALeap(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	cluster.Commit() // Nobody keeps this block.
	log := keepOnDisk(t, cluster, true, unseen(cluster), cluster.Commit(), unseen(cluster), cluster.Commit())
	onlyChanges := api.Older(func(r *pb.CatchupRequest, head durable.Place) (reply *pb.CatchupReply, err error) {
		if r.GetRun() == nil { // The other blocks have gone too, or the archive would keep them loose.
			reply, err = log.Answer(r, head)
		}
		return reply, err
	})
	cluster.Servers[6].Older.Store(&onlyChanges)
	cluster.Servers[0].Older.Store(new(api.Older(func(r *pb.CatchupRequest, head durable.Place) (*pb.CatchupReply, error) {
		reply, err := onlyChanges(r, head)
		if run := reply.GetRun(); run != nil {
			run.Blocks[0].Entries = append(run.Blocks[0].Entries, run.Blocks[0].Entries...)
		}
		return reply, err
	})))
	cluster.Certify()
	m.start()
	m.await(7, false)
	m.mustHavePlanHistory([]uint64{5, 3}, 3)
	if h, err := m.History(t.Context(), "hub", "1", 0, 10); err != nil || len(h.Missing) != 1 {
		t.Errorf("no version of the leap can be searched for a link, and it lacks %v: %v", h.Missing, err)
	}
}
