package mirror_test

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// recoverAfter recovers from the head, but numbers on from an earlier version, as a recovery with a loss does.
func recoverAfter(cluster *standin.Cluster, final uint64) {
	locked := cluster.Head
	locked.View = locked.View.At(final, locked.View.Time())
	cluster.RecoverFrom(locked)
}

// restartAt waits for a version, and has the mirror forget all that it holds in memory.
func (m *running) restartAt(version uint64) {
	m.t.Helper()
	m.await(version, false)
	m.awaitGaps(0)
	m.stop()
	m.start()
	m.await(version, false)
}

func (m *running) mustRead(versions ...uint64) {
	m.t.Helper()
	for _, version := range versions {
		if _, _, err := m.Link(m.t.Context(), "hub", "1", client.At(version)); err != nil {
			m.t.Errorf("version %d: %v", version, err)
		}
	}
}

func TestHistoryShowsAChangeThatARecoveryKeptUnderItsOwnNumber(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	keepOnDisk(t, cluster, false, cluster.Commit(), unseen(cluster), cluster.Commit())
	recoverAfter(cluster, 1)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	m.start()
	m.await(own+1, false)
	if p, _, err := m.Plan(t.Context()); err != nil || len(p.Drains()) != 1 {
		t.Fatalf("the recovery should have kept the drain: %v, %v", p, err)
	}
	m.mustHavePlanHistory([]uint64{own}, 0)
}

func TestARecoverysOwnVersionCanBeReadFromTheArchive(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("hub", "1")
	m.await(2, false)
	cluster.RecoverFrom(cluster.Head)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	m.await(own+1, false)
	cluster.Certify()
	m.restartAt(own + 2)
	m.mustRead(2, own, own+1)
}

func TestTwoRecoveriesInARowLeaveNoGap(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.RecoverFrom(cluster.Head)
	first := cluster.Head.Header.Version()
	cluster.RecoverFrom(cluster.Head)
	own := cluster.Head.Header.Version()
	cluster.Publish(unseen(cluster))
	cluster.Certify()
	m.restartAt(own + 2)
	m.mustRead(1, first, own, own+1)
	m.mustHavePlanHistory([]uint64{own + 1}, 0)
}

func TestAnArchiveStepsBackForAnOrderThatNamesNoBlock(t *testing.T) {
	cluster := sample(t)
	m, kept := follow(t, cluster, true), cluster.Head.View
	cluster.Publish(unseen(cluster))
	m.await(2, false)
	cluster.Recover(kept)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	cluster.Certify()
	m.restartAt(own + 2)
	m.mustRead(1, own, own+1)
	m.mustHavePlanHistory(nil, 0)
}

func TestAnArchiveTakesTheLockedBlocksInPlaceOfThoseThatItSawCertified(t *testing.T) {
	cluster := sample(t)
	m, fork := follow(t, cluster, true), cluster.Head
	cluster.Servers[6].Frozen = true // It alone survives with the locked blocks.
	cluster.PortDown("hub", "1")
	cluster.Certify()
	m.await(3, false)
	m.stop()
	cluster.Head = fork
	cluster.Servers[6].Frozen = false
	keepOnDisk(t, cluster, false, cluster.Commit(), unseen(cluster))
	recoverAfter(cluster, 1)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	cluster.Certify()
	m.start()
	m.await(own+2, false)
	m.mustHavePlanHistory([]uint64{own}, 0)
	if h, err := m.History(t.Context(), "hub", "1", 0, 10); err != nil || len(h.Events) > 0 && !h.Events[0].Link.Up {
		t.Errorf("the port went down only in a block that was given up, and its history is %v, %v", h, err)
	}
}

func TestARoutesHistoryExplainsWhatARecoveryKept(t *testing.T) {
	cluster := sample(t)
	m, since := follow(t, cluster, true), time.UnixMicro(cluster.Head.Header.Time+1)
	cluster.Certify()
	cluster.PortDown("w", "1")
	locked := cluster.Head
	cluster.LinkUp("w", "1", "hub", "1", 1) // This one is lost.
	cluster.Certify()
	m.await(5, false)
	m.stop()
	cluster.Head = locked
	recoverAfter(cluster, 1)
	own := cluster.Head.Header.Version()
	for range 4 {
		cluster.Certify()
	}
	m.start()
	m.await(own+4, false)
	m.awaitGaps(0)

	var kinds []pb.RouteEvent_Kind
	for e, err := range m.RouteHistory(t.Context(), "w", "e", since, time.UnixMicro(cluster.Head.Header.Time)) {
		must.Pass(t, err)
		if kinds = append(kinds, e.Kind); e.Kind == pb.RouteEvent_KIND_CHANGED && (e.Version != own || len(e.Evidence) != 1) {
			t.Errorf("the change is %v", e)
		}
	}
	// The time that was given up is a gap.
	if want := []pb.RouteEvent_Kind{pb.RouteEvent_KIND_FOUND, pb.RouteEvent_KIND_CHANGED, pb.RouteEvent_KIND_LAST, pb.RouteEvent_KIND_FOUND, pb.RouteEvent_KIND_LAST}; !slices.Equal(kinds, want) {
		t.Errorf("the route's history has %v, want %v", kinds, want)
	}
	h, err := m.History(t.Context(), "w", "1", 0, 10)
	if err != nil || len(h.Missing) > 0 || len(h.Events) != 2 || h.Events[0].Version != own || h.Events[0].Link.Up {
		t.Errorf("the link's history is %v, %v", h, err)
	}
}

// The mirror follows one order. Operators who know nothing of it carry out another, and then a third that ends both.
func TestAnArchiveOnARivalHistoryCrossesToTheOrderThatSupersedesIt(t *testing.T) {
	cross := func(t *testing.T, byHand bool) {
		cluster := sample(t)
		m, founding, backup := follow(t, cluster, true), cluster.Lineage, cluster.Head
		cluster.Recover(backup.View)
		cluster.Publish(unseen(cluster))
		rival, lost := cluster.Lineage, cluster.Head.Header.Version()
		m.await(lost, false)
		m.stop()

		cluster.Lineage = founding
		cluster.Recover(backup.View.At(backup.View.Version(), backup.View.Time()+time.Minute.Microseconds()))
		cluster.Commit()
		kept, next := cluster.Head, cluster.Head.View.Plan().NextRoster()
		next.RecoveredFrom, next.Terms = kept.Header.Bytes(), &pb.RecoveryTerms{LossUntil: math.MaxInt64}
		change, _ := cluster.Order(kept.View, next, rival)
		cluster.Lineage = must.Get(cluster.Lineage.Follow(change))
		cluster.Head = kept.Enter(cluster.Lineage)
		cluster.Certify()
		if byHand {
			must.Pass(t, config.SaveTrust(filepath.Join(m.dir, config.TrustFile), cluster.Lineage))
		}
		m.start()
		m.await(cluster.Head.Header.Version(), false)

		if _, _, err := m.Link(t.Context(), "hub", "1", client.At(lost)); err == nil {
			t.Error("it serves a version of the rival history")
		}
		h, unknown := must.Get(m.PlanHistory(t.Context(), 0, 10)), kept.Header.Version()
		if len(h.Events) > 0 || !slices.ContainsFunc(h.Missing, func(r *pb.VersionRange) bool { return r.First <= unknown && unknown <= r.Last }) {
			t.Errorf("it never saw version %d, and the history is %v", unknown, h)
		}
	}
	t.Run("by itself", func(t *testing.T) { cross(t, false) })
	t.Run("with a trust file", func(t *testing.T) { cross(t, true) })
}

func TestAnArchiveThatCrossesFromARivalHistoryFetchesTheOneThatWasKept(t *testing.T) {
	for name, part := range map[string]func(*standin.Cluster){
		"a rival order":       func(c *standin.Cluster) { c.Recover(c.Head.View.At(1, c.Head.View.Time()+time.Minute.Microseconds())) },
		"a change of members": func(c *standin.Cluster) { c.Remove(1) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			m, founding, backup := follow(t, cluster, true), cluster.Lineage, cluster.Head
			part(cluster)
			cluster.Certify()
			rival, lost := cluster.Lineage, cluster.Head.Header.Version()
			m.await(lost, false)
			m.stop()

			cluster.Lineage, cluster.Head = founding, backup
			cluster.Recover(backup.View)
			changed := unseen(cluster)
			keepOnDisk(t, cluster, true, changed)
			kept, next := cluster.Head, cluster.Head.View.Plan().NextRoster()
			next.RecoveredFrom, next.Terms = kept.Header.Bytes(), &pb.RecoveryTerms{LossUntil: math.MaxInt64}
			change, _ := cluster.Order(kept.View, next, rival)
			cluster.Lineage = must.Get(cluster.Lineage.Follow(change))
			cluster.Head = kept.Enter(cluster.Lineage)
			cluster.Certify()
			for range 2 {
				m.start()
				m.await(cluster.Head.Header.Version(), false)
				m.mustHavePlanHistory([]uint64{kept.Header.Version()}, 0)
				m.mustReadAll(backup.Header.Version())
				if _, _, err := m.Link(t.Context(), "hub", "1", client.At(lost)); err == nil {
					t.Error("it serves a version of the rival history")
				}
				m.stop()
			}
		})
	}
}
