package mirror_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAChangeOfMembershipLeavesNoGap(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	for _, member := range []uint8{7, 6} {
		cluster.PortDown("hub", "1")
		step, _ := cluster.Remove(cluster.Plan.Roster().Members[member-1].ID)
		cluster.Publish(step)
		cluster.LinkUp("w", "1", "hub", "1", 5)
	}
	m.start()
	m.await(cluster.Head.Header.Version(), false)
	h, err := m.History(t.Context(), "w", "1", 0, 10)
	if err != nil || len(h.Events) != 5 || len(h.Missing) > 0 {
		t.Errorf("got %+v, %v", h, err)
	}
	if lineage, err := config.ReadTrust(filepath.Join(m.dir, config.TrustFile)); err != nil || lineage.Roster().N() != 5 {
		t.Errorf("the trust file was not brought up to date: %v", err)
	}
	m.stop()
	for _, s := range cluster.Servers {
		s.Stop()
	}
	m.start()
	if link, _, err := m.Link(t.Context(), "w", "1", client.At(5)); err != nil || link.Up {
		t.Errorf("from the archive alone, version 5 has %v, %v", link, err)
	}
}

// loseVersions has a mirror archive versions 2 to 4, and stops it. A recovery then gives those up, and
// the cluster goes on to version 6.
func loseVersions(t *testing.T) (_ *standin.Cluster, _ *running, lost client.AsOf) {
	cluster := sample(t)
	m, kept := follow(t, cluster, true), cluster.Head
	for range 3 {
		cluster.PortDown("hub", "1")
	}
	lost = m.await(4, false)

	cluster.RecoverFrom(kept)
	m.stop()
	for range 4 {
		cluster.AddFlows("w", 1)
	}
	return cluster, m, lost
}

func TestAnArchiveOpensThoughARecoveryGaveUpItsNewestVersion(t *testing.T) {
	cluster, m, _ := loseVersions(t)
	must.Pass(t, config.SaveTrust(filepath.Join(m.dir, config.TrustFile), cluster.Lineage))
	m.start()
	if asOf := m.await(6, false); asOf.Root != cluster.Head.Header.Root {
		t.Fatalf("the mirror is at %+v", asOf)
	}
	if link, _, err := m.Link(t.Context(), "hub", "1", client.At(1)); err != nil || !link.Up {
		t.Errorf("the version that was kept has %v, %v", link, err)
	}
}

func TestARecoveryThatLosesVersionsEndsTheWatch(t *testing.T) {
	cluster, m, lost := loseVersions(t)
	m.start()
	if asOf := m.await(6, false); asOf.Root != cluster.Head.Header.Root {
		t.Fatalf("the mirror is at %+v", asOf)
	}
	for u, err := range m.Watch(t.Context(), lost, false) {
		if !errors.Is(err, client.ErrStartAgain) {
			t.Fatalf("a watch from a lost version gave %+v, %v", u, err)
		}
	}
	cluster.Certify()
	m.await(cluster.Head.Header.Version(), false)
	m.awaitGaps(0)
	m.stop()
	m = start(t, m.dir, true) // The old client may not yet have seen its connections close.
	for version := uint64(2); version <= lost.Version; version++ {
		if link, _, err := m.Link(t.Context(), "hub", "1", client.At(version)); err == nil {
			t.Errorf("version %d was lost, and has %v", version, link)
		}
	}
	anchor, _ := cluster.Lineage.Anchor()
	for version := anchor.Height; version <= cluster.Head.Header.Version(); version++ {
		if link, _, err := m.Link(t.Context(), "hub", "1", client.At(version)); err != nil || !link.Up {
			t.Errorf("the port was down only in the lost versions, and version %d has %v, %v", version, link, err)
		}
	}
	m.awaitGaps(0)
	h, err := m.History(t.Context(), "hub", "1", 0, 10)
	// The link came up, turned unvouched at the recovery, and was vouched for again by the first report.
	if err != nil || len(h.Events) != 3 || h.Events[2].Version != 1 || h.Events[1].Version != anchor.Height || !h.Events[1].Link.Unvouched ||
		h.Events[0].Version != anchor.Height+1 || !h.Events[0].Link.Up {
		t.Fatalf("the history is %v, %v", h, err)
	}
}
