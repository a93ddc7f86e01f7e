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
		err := m.archive.Flush()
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
	m.keepRoster(lineage, m.config.Trust)
	return nil
}

// rosters has the newest lineage, and the trust files that are yet to get it.
type rosters struct {
	sync.Mutex
	newest  *cert.Lineage
	unsaved map[string]bool
}

// keepRoster saves a lineage at some paths, and in the archive. A file that cannot be written waits for flush or keepTrust.
func (m *Mirror) keepRoster(lineage *cert.Lineage, paths ...string) {
	r := &m.rosters
	r.Lock()
	defer r.Unlock()
	r.newest = lineage
	for _, path := range paths {
		r.unsaved[path] = true
	}
	if m.archive != nil {
		r.unsaved[m.archivedTrust()] = true
	}
	_ = r.save() // The next try reports it.
}

// keepTrust is for a mirror with no archive, which can learn the roster again from those in an old trust file.
func (m *Mirror) keepTrust(ctx context.Context) {
	for failing := false; elapsed.Pause(ctx, flushEvery); {
		err := m.retryRosters()
		if err != nil && !failing {
			m.log.Error("the trust file is out of date; reads go on", "error", err)
		}
		failing = err != nil
	}
}

func (m *Mirror) archivedTrust() string { return filepath.Join(m.config.DataDir, config.TrustFile) }

// prepareFlush fails while the archive must take no block.
func (m *Mirror) prepareFlush() error {
	if err := m.volume.Check(); err != nil {
		return err
	}
	if err := m.followVolume(); err != nil {
		return err
	}
	return m.retryRosters()
}

// retryRosters writes the trust files that could not be written before. The archive takes no block until then, as a start
// would refuse one of an epoch that they lack. One that has stalled may be on a new disk.
func (m *Mirror) retryRosters() error {
	r := &m.rosters
	r.Lock()
	defer r.Unlock()
	if m.archive != nil && m.archive.Stalled() {
		r.unsaved[m.archivedTrust()] = true
	}
	return r.save()
}

func (r *rosters) save() (failure error) {
	for path := range r.unsaved {
		if err := config.SaveTrust(path, r.newest); err != nil {
			failure = fmt.Errorf("cannot save the new roster: %w", err)
		} else {
			delete(r.unsaved, path)
		}
	}
	return failure
}

func (m *Mirror) caught(name string, err error) {
	m.metrics.offences.WithLabelValues(name).Inc()
	m.log.Warn("a controller lied", "controller", name, "error", err)
}
