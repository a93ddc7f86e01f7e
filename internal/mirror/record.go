package mirror

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// advanced counts what the follower has checked, and gives it to the archive.
func (m *Mirror) advanced(step follow.Step) error {
	if step.Run == nil {
		m.metrics.leaps.Inc()
		m.log.Info("fetched the view without the blocks that led to it", "from", step.From.Header.Version(), "to", step.To.Header.Version())
		if m.archive != nil {
			m.archive.Leap(step.To, m.ring.Lineage())
			wake.Signal(m.leapt)
		}
		return nil
	}
	for _, b := range step.Run.Blocks {
		m.metrics.blocks.Inc()
		m.metrics.entries.Add(float64(len(b.Entries)))
	}
	if m.archive == nil {
		return nil
	}
	var links []*pb.ArchivedLink
	for i, differences := range step.Differences {
		links = append(links, linksIn(step.From.Header.Version()+1+uint64(i), differences)...)
	}
	return m.archive.Append(archive.Step{From: step.From, To: step.To, Lineage: m.ring.Lineage(), Run: step.Run, Links: links})
}

// linksIn returns the links among a version's differences.
func linksIn(version uint64, differences []*pb.Difference) (links []*pb.ArchivedLink) {
	for _, d := range differences {
		if l := d.GetLink(); l != nil {
			links = append(links, &pb.ArchivedLink{Version: version, Link: linkAfter(l)})
		}
	}
	return links
}

func linkAfter(l *pb.LinkDifference) *pb.LinkInfo {
	return cmp.Or(l.After, &pb.LinkInfo{A: l.Before.GetA(), APort: l.Before.GetAPort(), B: l.Before.GetB(), BPort: l.Before.GetBPort(), Why: "neither planned nor up"})
}

func (m *Mirror) entered(lineage *cert.Lineage) error {
	m.log.Info("entered a new epoch", "epoch", lineage.Roster().Epoch, "controllers", lineage.Roster().N())
	if err := cmp.Or(m.archiveLineage(lineage), config.SaveTrust(m.config.Trust, lineage)); err != nil {
		return fmt.Errorf("cannot save the new roster: %w", err)
	}
	return nil
}

func (m *Mirror) archiveLineage(lineage *cert.Lineage) error {
	if m.archive == nil {
		return nil
	}
	return config.SaveTrust(filepath.Join(m.config.DataDir, config.TrustFile), lineage)
}

// archivedLineage returns the way to the trust file's newest roster that the archive has taken. That is not the trust
// file's own if the archive has followed a rival history, and was then given the order that supersedes it by hand.
func (m *Mirror) archivedLineage() *cert.Lineage {
	trusted := m.config.Lineage
	taken, err := config.ReadTrust(filepath.Join(m.config.DataDir, config.TrustFile))
	if err == nil && m.config.Archive {
		taken, err = taken.Join(trusted)
		if err == nil && taken.Founders() == trusted.Founders() && taken.Roster().Hash == trusted.Roster().Hash {
			return taken
		}
	}
	return trusted // A missing or damaged copy is written afresh.
}

func (m *Mirror) caught(name string, err error) {
	m.metrics.offences.WithLabelValues(name).Inc()
	m.log.Warn("a controller lied", "controller", name, "error", err)
}
