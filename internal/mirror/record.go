package mirror

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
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
	_ = m.archive.Append(archive.Step{From: step.From, To: step.To, Lineage: m.ring.Lineage(), Run: step.Run, Links: links}) // See flush.
	return nil
}

// flush writes the archive until ctx ends. While it cannot, the mirror goes on, and the controllers keep the blocks.
func (m *Mirror) flush(ctx context.Context) {
	for rest, failing := flushEvery, false; elapsed.Pause(ctx, rest); {
		began := time.Now()
		err := cmp.Or(m.saveRoster(nil), m.archive.Flush())
		switch {
		case err != nil && !failing:
			m.log.Error("the archive takes no more versions for now; reads go on", "error", err)
		case err == nil && failing:
			m.log.Info("the archive can be written again")
		}
		if rest, failing = flushEvery, err != nil; failing {
			rest += min(retryEase*time.Since(began), time.Minute)
		}
	}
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
	return m.keepRoster(lineage, m.config.Trust)
}

// unsavedRosters has the lineage that each trust file is yet to get.
type unsavedRosters struct {
	sync.Mutex
	byPath map[string]*cert.Lineage
}

// keepRoster saves a lineage in the archive, and at some other paths. If the archive has filled the disk, that waits for room.
func (m *Mirror) keepRoster(lineage *cert.Lineage, paths ...string) error {
	if m.archive != nil {
		paths = append(paths, filepath.Join(m.config.DataDir, config.TrustFile))
	}
	if err := m.saveRoster(lineage, paths...); m.archive == nil || !vfs.IsFull(err) {
		return err
	}
	return nil
}

// saveRoster writes some trust files, and those that could not be written before.
func (m *Mirror) saveRoster(lineage *cert.Lineage, paths ...string) (failure error) {
	m.unsaved.Lock()
	defer m.unsaved.Unlock()
	for _, path := range paths {
		m.unsaved.byPath[path] = lineage
	}
	for path, lineage := range m.unsaved.byPath {
		if err := config.SaveTrust(path, lineage); err != nil {
			failure = fmt.Errorf("cannot save the new roster: %w", err)
		} else {
			delete(m.unsaved.byPath, path)
		}
	}
	return failure
}

func (m *Mirror) caught(name string, err error) {
	m.metrics.offences.WithLabelValues(name).Inc()
	m.log.Warn("a controller lied", "controller", name, "error", err)
}
