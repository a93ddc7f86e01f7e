package mirror

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lastClaimPatience is how long the other controllers are waited for, once more than f have told of the last claim.
const lastClaimPatience = time.Second

var errTooEarly = errors.New("the archive cannot yet tell what was kept for it")

// takeOver returns the archive's number. A new archive first inherits the backlog of the one that had its place, since
// its own claim will replace that one's. The stored name says that this is done.
func (m *Mirror) takeOver(ctx context.Context, lineage *cert.Lineage) (uint64, error) {
	if m.isNameless() {
		if err := m.inherit(ctx, lineage); err != nil {
			return 0, err
		}
	}
	return archiveNumber(m.config.DataDir)
}

// isNameless reports whether the folder is not yet the archive that the controllers keep blocks for. It may be a new
// disk or a bare mount point, and its files then say nothing of that archive's gaps.
func (m *Mirror) isNameless() bool {
	_, err := os.Stat(filepath.Join(m.config.DataDir, nameFile))
	return errors.Is(err, fs.ErrNotExist)
}

func (m *Mirror) inherit(ctx context.Context, lineage *cert.Lineage) (err error) {
	last := m.claimed.Load() // It is set if the disk was changed under this run.
	if last == nil {
		if last, err = m.lastClaim(ctx, lineage); last == nil {
			return err
		}
	}
	if lacks := backfill.Lacks(last, lineage); len(lacks) > 0 {
		err = m.archive.Inherit(lacks[0].Start())
	}
	if errors.Is(err, archive.ErrMissing) {
		return errTooEarly
	}
	return err
}

// lastClaim returns the latest claim of an archive with the mirror's key and place that the controllers hold, or nil. More
// than f must answer, so liars alone cannot hide it.
func (m *Mirror) lastClaim(ctx context.Context, lineage *cert.Lineage) (last *pb.ArchiveClaim, _ error) {
	name, err := placeName(m.config.DataDir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var (
		calls    sync.WaitGroup
		mu       sync.Mutex
		answered int
	)
	roster := lineage.Roster()
	for i := range roster.Members {
		calls.Go(func() {
			controller := remote.Controller(transport.NewIdentity(m.config.Key), transport.TCP{}.Dial, &roster.Members[i])
			defer controller.Close()
			held, err := controller.Exchange(ctx, new(pb.KeptMessage))
			// One that does not know the question will never tell, and is not waited for.
			if code := connect.CodeOf(err); err != nil && code != connect.CodeInvalidArgument && code != connect.CodeUnimplemented {
				return
			}
			claim := m.ownClaim(held, numberOf(name))
			mu.Lock()
			defer mu.Unlock()
			if claim.GetTime() > last.GetTime() {
				last = claim
			}
			if answered++; answered == roster.F()+1 {
				time.AfterFunc(lastClaimPatience, cancel)
			}
		})
	}
	if calls.Wait(); answered <= roster.F() {
		return nil, errTooEarly
	}
	return last, nil
}

// ownClaim returns a message's first claim with a number, if the mirror's key has signed it.
func (m *Mirror) ownClaim(held *pb.KeptMessage, number uint64) *pb.ArchiveClaim {
	for _, c := range held.GetClaims() {
		if c.Archive == number {
			c.Key = m.config.Key.Public().Bytes()
			c, _ = backfill.VerifyClaim(m.config.Lineage.Cluster(), c) // A false one counts as none.
			return c
		}
	}
	return nil
}
