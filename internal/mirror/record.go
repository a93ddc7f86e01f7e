package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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

// flush writes the archive until ctx ends, or another mirror has its folder. While it cannot write, the mirror goes on, and the controllers keep the blocks.
func (m *Mirror) flush(ctx context.Context) error {
	for rest, failing := flushEvery, false; elapsed.Pause(ctx, rest); {
		began := time.Now()
		err := m.archive.Flush()
		switch {
		case errors.Is(err, vfs.ErrLocked):
			return err
		case err != nil && !failing:
			m.log.Error("the archive takes no more versions for now; reads go on", "error", err)
		case err == nil && failing:
			m.log.Info("the archive can be written again")
		}
		if rest, failing = flushEvery, err != nil; failing {
			rest += min(retryEase*time.Since(began), time.Minute)
		}
	}
	return nil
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
	m.keepRoster(lineage, true)
	if m.awaited != 0 && lineage.Roster().Epoch >= m.awaited {
		return restart{lineage}
	}
	return nil
}

// rosters has the newest lineage.
type rosters struct {
	sync.Mutex
	newest *cert.Lineage
	// unsaved says that the mirror's own trust file is yet to get it.
	unsaved bool
}

// keepRoster saves a lineage in the archive, and in the trust file if it is news to that. What cannot be written waits for flush or keepTrust.
func (m *Mirror) keepRoster(lineage *cert.Lineage, news bool) {
	m.rosters.Lock()
	m.rosters.newest, m.rosters.unsaved = lineage, news
	m.rosters.Unlock()
	_ = m.saveTrust() // The next try reports a failure.
	if m.archive != nil {
		_ = m.saveArchivedTrust()
	}
}

// keepTrust holds nothing up: a start learns the roster again from the archive, or from the controllers in an old trust file.
func (m *Mirror) keepTrust(ctx context.Context) {
	for failing := false; elapsed.Pause(ctx, flushEvery); {
		err := m.saveTrust()
		if err != nil && !failing {
			m.log.Error("the trust file is out of date; reads go on", "error", err)
		}
		failing = err != nil
	}
}

func (m *Mirror) saveTrust() (err error) {
	r := &m.rosters
	r.Lock()
	defer r.Unlock()
	if r.unsaved {
		err = config.SaveTrust(m.config.Trust, r.newest)
		r.unsaved = err != nil
	}
	return err
}

func (m *Mirror) archivedTrust() string { return filepath.Join(m.config.DataDir, config.TrustFile) }

// saveArchivedTrust goes by what the file holds, since it may be on a new disk, or have been put back from an old copy.
func (m *Mirror) saveArchivedTrust() error {
	r := &m.rosters
	r.Lock()
	defer r.Unlock()
	if held, _ := os.ReadFile(m.archivedTrust()); bytes.Equal(held, r.newest.Bytes()) {
		return nil
	}
	if err := config.SaveTrust(m.archivedTrust(), r.newest); err != nil {
		return fmt.Errorf("cannot save the membership: %w", err)
	}
	return nil
}

// prepareFlush fails while the archive must take no block. A start would have to wait for the controllers after one of an epoch that it has no roster for.
func (m *Mirror) prepareFlush() error {
	if err := m.volume.Check(); err != nil {
		return err
	}
	if err := m.followVolume(); err != nil {
		return err
	}
	return m.saveArchivedTrust()
}

func (m *Mirror) caught(name string, err error) {
	m.metrics.offences.WithLabelValues(name).Inc()
	m.log.Warn("a controller lied", "controller", name, "error", err)
}
