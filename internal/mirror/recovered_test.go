package mirror_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestHistoryShowsAChangeThatARecoveryKeptUnderAnEarlierNumber(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	keepOnDisk(t, cluster, false, unseen(cluster), cluster.Commit(), cluster.Commit())
	locked := cluster.Head
	locked.View = locked.View.At(1, locked.View.Time())
	cluster.RecoverFrom(locked)
	cluster.Certify()
	m.start()
	m.await(3, false)
	if p, _, err := m.Plan(t.Context()); err != nil || len(p.Drains()) != 1 {
		t.Fatalf("the recovery should have kept the drain: %v, %v", p, err)
	}

	h, err := m.PlanHistory(t.Context(), 0, 10)
	must.Pass(t, err)
	var symptom error
	if len(h.Events) == 0 {
		if len(h.Missing) == 0 {
			t.Fatal("the history lacks the drain, and does not say that it is incomplete")
		}
		symptom = fmt.Errorf("the drain is in force and not in the history, which could not search %v", h.Missing)
	}
	known.Bug(t, "history-gap-at-recovery", symptom)
}

func TestARecoverysOwnVersionCanBeReadFromTheArchive(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("hub", "1")
	m.await(2, false)
	cluster.RecoverFrom(cluster.Head)
	cluster.Certify()
	m.await(4, false)
	cluster.Certify()
	m.await(5, false)
	m.stop() // It forgets the versions that it holds in memory.
	m.start()
	m.await(5, false)
	for _, version := range []uint64{2, 4} {
		if _, _, err := m.Link(t.Context(), "hub", "1", client.At(version)); err != nil {
			t.Fatalf("version %d, which is next to the recovery's: %v", version, err)
		}
	}

	_, _, symptom := m.Link(t.Context(), "hub", "1", client.At(3))
	known.Bug(t, "recovery-version-not-archived", symptom)
}
