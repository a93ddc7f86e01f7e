// Package mirror follows a cluster without a vote, and serves its own copy of the view to programs
// and people who cannot check proofs themselves.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/mirror/bgpls"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/volume"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// flushEvery is how much of the archive a crash may lose. The controllers still hold that much.
	flushEvery = time.Second
	// After a failed flush the mirror rests for so many times as long as that took. It may have written most of a view.
	retryEase = 20
	// archivePatience is how long an archive waits for the controllers that may hold the blocks that others lack. It then
	// leaps, and goes on asking for them.
	archivePatience = time.Second
	// feedBytes is the bytes of differences kept for watchers: a minute of a storm, or six of an ordinary day.
	feedBytes = 48 << 20
)

// Mirror is a mirror that is ready to run.
type Mirror struct {
	config   *config.Mirror
	log      *slog.Logger
	ring     *versions.Ring
	routers  routers.Cache
	census   *census.Census
	archive  *archive.Archive // nil unless it is configured
	follower *follow.Follower
	metrics  *metrics
	rosters  rosters
	volume   volume.Point
	// awaited, unless 0, is the epoch that the lineage must reach before the archive can be opened.
	awaited uint64
	// claimed is what the archive last said that it lacks.
	claimed atomic.Pointer[pb.ArchiveClaim]
	// leapt wakes the filler.
	leapt chan struct{}

	listener, monitoring net.Listener
	connections          int
}

// Open reads the archive, if there is one, and takes the mirror's addresses. The caller must call Run.
func Open(conf *config.Mirror, log *slog.Logger) (_ *Mirror, err error) {
	m := &Mirror{config: conf, log: log, census: census.New(), leapt: make(chan struct{}, 1)}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.close())
		}
	}()
	files, err := web.OpenFileLimit()
	if err != nil {
		return nil, err
	}
	m.connections = min(maxConnections, files/2)
	if m.listener, err = (transport.TCP{}).Listen(conf.Listen); err != nil {
		return nil, fmt.Errorf("cannot listen for readers: %w", err)
	}
	if conf.Metrics != "" {
		if m.monitoring, err = (transport.TCP{}).Listen(conf.Metrics); err != nil {
			return nil, fmt.Errorf("cannot serve metrics: %w", err)
		}
	}
	if conf.Archive {
		if err := m.volumeNote().Check(); err != nil {
			return nil, err
		}
	}
	lineage, err := m.archivedLineage()
	if err != nil {
		return nil, err
	}
	head, lineage, err := m.firstHead(lineage)
	if err != nil {
		return nil, err
	}
	m.keepRoster(lineage, lineage.Roster().Hash != conf.Lineage.Roster().Hash)
	following := follow.Config{
		Identity: transport.NewIdentity(conf.Key), Dial: transport.TCP{}.Dial, Lineage: lineage, Head: head,
		Routes: true, Flows: true, FeedBytes: feedBytes, Log: log, Advanced: m.advanced, Entered: m.entered, Caught: m.caught,
	}
	if m.archive != nil {
		following.Patience, m.archive.Prepare = archivePatience, m.prepareFlush
		if err := m.followVolume(); err != nil {
			return nil, err
		}
	}
	m.follower = follow.New(following)
	m.ring, m.metrics = m.follower.Ring, newMetrics(m.follower.Ring)
	return m, nil
}

// firstHead opens the archive, and returns the version and the lineage to start from. If the trust files are older than the archive,
// it takes the rosters that the archive's view has. If those do not do either, the archive stays shut until the controllers have told the rest.
func (m *Mirror) firstHead(lineage *cert.Lineage) (head durable.Head, _ *cert.Lineage, err error) {
	if m.config.Archive {
		m.archive, head, err = archive.Open(vfs.OS{}, m.config.DataDir, lineage, archive.DefaultStretch)
	}
	if ahead, is := errors.AsType[archive.Ahead](err); is {
		if longer, err := lineage.Join(ahead.Stored); err == nil && longer != lineage {
			return m.firstHead(longer)
		}
		m.awaited = ahead.Epoch
		m.log.Warn(m.awaiting().Error())
	} else if err != nil || head.View != nil {
		return head, lineage, err
	}
	head, err = m.founding()
	return head, lineage, err
}

func (m *Mirror) awaiting() error {
	return fmt.Errorf("the trust file is older than the archive, which stays shut until a controller in that file tells of epoch %d; if none is left, give the mirror a reader's present trust file", m.awaited)
}

func (m *Mirror) founding() (head durable.Head, _ error) {
	founding, err := config.ReadGenesis(m.config.Genesis, m.config.Lineage)
	if err != nil {
		return head, err
	}
	head, _ = durable.Founding(founding)
	return head, nil
}

// Address returns where the API and the console are served.
func (m *Mirror) Address() string { return m.listener.Addr().String() }

// restart ends a run of the mirror, which must open its archive again by another way to the newest roster.
type restart struct{ way *cert.Lineage }

func (restart) Error() string { return "the archive must be opened again" }

// Run follows the cluster and serves until ctx ends, when it returns nil.
func (m *Mirror) Run(ctx context.Context) error {
	err := m.run(ctx)
	found, ok := errors.AsType[restart](err)
	if !ok {
		return err
	}
	conf := *m.config
	conf.Listen, conf.Lineage = m.Address(), found.way
	next, err := Open(&conf, m.log)
	if err != nil {
		return err
	}
	next.keepRoster(found.way, true)
	return next.Run(ctx)
}

func (m *Mirror) run(ctx context.Context) error {
	m.log.Info("started", "cluster", m.config.Lineage.Cluster(), "console", "http://"+m.Address()+"/", "archive", m.config.Archive)
	if address, ok := m.listener.Addr().(*net.TCPAddr); ok && !address.IP.IsLoopback() {
		m.log.Warn("the view and the tokens cross the network in plain HTTP; put a proxy with TLS in front", "listen", m.Address())
	}
	group, running := errgroup.WithContext(ctx)
	go m.routers.KeepReady(running, m.ring) // These hold nothing that a stop must wait for.
	go m.census.Watch(running, m.ring)
	group.Go(func() error { return m.follower.Run(running) })
	readers := transport.NewIdentity(m.config.Key).OptionalTLS(m.listener)
	group.Go(func() error { return m.serve(running, readers, m.connections, m.handler()) })
	for _, peer := range m.config.BGPPeers {
		group.Go(func() error {
			bgpls.New(peer, m.ring, m.metrics.registry, m.log).Run(running)
			return nil
		})
	}
	if m.monitoring != nil {
		group.Go(func() error { return m.serve(running, m.monitoring, web.MonitoringConnections, m.monitor()) })
	}
	chores := []func(context.Context){m.keepTrust}
	if m.archive != nil {
		group.Go(func() error { return m.claim(running) })
		group.Go(func() error { return m.flush(running) })
		chores = append(chores, m.fill, m.scrub)
	}
	for _, tend := range chores {
		group.Go(func() error {
			tend(running)
			return nil
		})
	}
	return cmp.Or(group.Wait(), m.close())
}

func (m *Mirror) scrub(ctx context.Context) {
	m.archive.Scrub(ctx, func(err error) { m.log.Warn("a file of the archive cannot be read or mended", "error", err) })
}

func (m *Mirror) close() error {
	for _, l := range []net.Listener{m.listener, m.monitoring} {
		if l != nil {
			_ = l.Close()
		}
	}
	if m.archive == nil {
		return nil
	}
	if err := m.archive.Close(); !vfs.IsFull(err) { // The next start fetches what did not fit.
		return err
	}
	return nil
}
