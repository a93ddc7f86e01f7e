// Package keeper keeps a controller's old blocks until the archives have them.
//
// An archive is any of the plan's readers that has signed a claim, which says what it lacks. Controllers pass the
// claims on, so one with a new disk learns of an archive that is away. No controller can forge one, and each key is sure of
// an equal share of the room, so nobody can make a controller drop what another lacks within that.
//
// A keeper also fills the gaps in its own blocks, from its peers and from the archives. That is how one archive's
// blocks reach another. It copies the changes of the plan that any peer has, so they outlast every disk. None of this passes through the replica, and no commit waits for it.
package keeper

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// reviewEvery is how often the claims are passed on, and the free disk is measured.
	reviewEvery = time.Second
	// saveEvery bounds how much longer a crash makes an archive seem to have been silent.
	saveEvery = 10 * time.Second
)

// Config is what a keeper needs.
type Config struct {
	Self   ident.Member
	Blocks *blocklog.Log
	Ring   *versions.Ring
	// Free returns the free bytes of the disk that holds the blocks.
	Free func() (int64, error)
	// Peers lists the controllers that are connected, and Send sends them a message. It may be lost.
	Peers   func() []cert.Member
	Send    func(ident.Member, *pb.KeptMessage)
	Offence func(who string, err error)
	Log     *slog.Logger
}

type key = [keys.PublicSize]byte

// Keeper is a controller's keeper. It is safe for concurrent use.
type Keeper struct {
	Config
	report  atomic.Pointer[report]
	serving sync.WaitGroup
	// claiming lets one claim be taken at a time. The loop never waits for it.
	claiming sync.Mutex

	mu       sync.Mutex
	archives map[key]map[uint64]*archive
	// news says that the claims should be saved at once, and saved when they last were.
	news  bool
	saved time.Time
	// calls counts each key's calls in progress.
	calls map[key]int
	lines map[ident.Member]*line
}

// New returns a keeper. The caller must call Run.
func New(config Config) *Keeper {
	k := &Keeper{Config: config, archives: map[key]map[uint64]*archive{}, calls: map[key]int{}, lines: map[ident.Member]*line{}}
	for _, c := range config.Blocks.Claims() {
		_, _ = k.takeAt(time.Now().Add(-max(time.Since(c.Came), 0)), c.ArchiveClaim, false) // If it is refused, the archive and the peers tell it again.
	}
	k.news = false
	k.report.Store(new(report))
	return k
}

// Run works until ctx ends or the disk fails.
func (k *Keeper) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	defer k.serving.Wait()
	group.Go(func() error { return k.fill(ctx) })
	group.Go(func() error {
		for rest := time.Duration(0); elapsed.Pause(ctx, rest); rest = reviewEvery {
			if err := k.review(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// review tells the log what to keep, and the peers who the archives are and which changes of the plan it has.
func (k *Keeper) review(ctx context.Context) error {
	plan, lineage := k.Ring.Plan(), k.Ring.Lineage()
	var claims []blocklog.Claim
	retention := blocklog.Retention{Now: time.Now()}
	next := new(report)
	k.mu.Lock()
	for _, reader := range plan.Access() {
		var lacks []backfill.Spans
		for _, a := range k.archives[reader.Key] {
			if claims = append(claims, a.claim); a.claim.Epoch != 0 {
				lacks, next.archives = append(lacks, backfill.Lacks(a.claim.ArchiveClaim, lineage)), append(next.archives, claimant{reader.Name, a.claim})
			}
		}
		if lacks != nil {
			retention.Lacks = append(retention.Lacks, lacks)
		}
	}
	news := k.news || len(next.archives) > 0 && time.Since(k.saved) >= saveEvery
	if k.news = false; news {
		k.saved = time.Now()
	}
	k.mu.Unlock()

	last := k.report.Load()
	free, err := k.Free()
	if retention.Free = free; err != nil { // A disk that fails for real stops the controller at its next write.
		retention.Free = math.MaxInt64 / 2
	}
	next.Usage = k.Blocks.Retain(retention)
	if k.report.Store(next); next.Dropped > last.Dropped {
		k.Log.Error("out of room for blocks that an archive lacks; deleting some", "limit", next.Limit)
	}
	changes, keepsChanges := k.inventory()
	for peer, l := range k.meet(ctx) {
		m := new(pb.KeptMessage)
		for _, c := range claims {
			m.Claims = append(m.Claims, c.ArchiveClaim)
		}
		if keepsChanges {
			changes.tell(l, m)
		}
		if m.SizeVT() > 0 {
			k.Send(peer, m)
		}
	}
	return k.Blocks.SetClaims(claims, news)
}
