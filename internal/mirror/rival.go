package mirror

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// A mirror that has followed a rival history crosses straight to the order that supersedes it. To check the blocks that the order keeps, its
// archive needs that history's rosters in place of the rival's. So the mirror fetches those, sets the rival's files aside, and starts again.

// seekEvery is how often a mirror that has crossed asks for them.
const seekEvery = time.Minute

// seekStraighter returns a restart if any controller shows a straighter way.
func (m *Mirror) seekStraighter(ctx context.Context, taken *cert.Lineage) (found error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var first sync.Once
	for _, controller := range m.follower.Controllers() {
		calls.Go(func() {
			if way := controller.Straighter(ctx, taken); way != nil {
				first.Do(func() { found = restart{way} })
				cancel()
			}
		})
	}
	calls.Wait()
	return found
}

// archivedLineage returns the way that the archive's blocks are of, to the newest roster in its copy or in the trust file. If the trust
// file's own is straighter, it first makes the archive fit that.
func (m *Mirror) archivedLineage() (*cert.Lineage, error) {
	trusted := m.config.Lineage
	taken, err := config.ReadTrust(m.archivedTrust())
	if err == nil {
		taken, err = taken.Join(trusted)
	}
	switch usable := err == nil && m.config.Archive && taken.Founders() == trusted.Founders(); {
	case !usable:
		return trusted, nil // A missing or damaged copy is written afresh.
	case !trusted.Straightens(taken):
		return taken, nil
	}
	m.log.Warn("the archive has followed a rival history; setting those files aside, to fetch the history that was kept")
	if err := archive.SetAside(vfs.OS{}, m.config.DataDir, func(epoch uint64) bool { return taken.Strays(trusted, epoch) }); err != nil {
		return nil, err
	}
	return trusted, nil // The archive takes no block until its copy has been written afresh.
}
