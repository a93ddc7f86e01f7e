// Package controller runs a replica: it owns the clock, the disk and the network, which the
// replica, a pure state machine, never touches.
//
// The loop takes one turn at a time: it passes in whatever is ready and carries out the effects. A
// turn waits for nothing: syncs belong to the log writer, signature checks to jobs, sockets to
// the mesh and the gateway, and readers work on immutable versions in the ring.
package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/controller/dispatch"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/controller/keeper"
	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/watermark"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Gateway serves the switches.
type Gateway interface {
	Serve(context.Context, gateway.Sockets) error
	Follow(*replica.Effects)
	Remember(iter.Seq[cert.Header])
	Decide(sw ident.Switch, version uint64, prove func() *pb.Decision)
	Census() gateway.Census
	Ping(context.Context, ident.Switch, *pb.PingOrder) (*pb.PingResult, error)
}

// Parts is what a controller is put together from.
type Parts struct {
	Network transport.Network
	Disk    vfs.FS
	Machine func(time.Time, replica.Config, durable.State) replica.Machine
	Gateway func(gateway.Config) Gateway
	API     func(api.Config) http.Handler
	// RuntimeDir holds the watermark. It must outlive the process, and not the machine.
	RuntimeDir string
	// Place names the machine.
	Place watermark.Place
	// Change is a signed change of the plan to submit, or nil.
	Change []byte
}

// Standard returns the parts of a real controller.
func Standard() Parts {
	return Parts{
		Network: transport.TCP{},
		Disk:    vfs.OS{},
		Machine: func(now time.Time, c replica.Config, s durable.State) replica.Machine { return replica.New(now, c, s) },
		Gateway: func(c gateway.Config) Gateway { return gateway.New(c) },
		API:     api.New,

		RuntimeDir: watermark.Folder(),
		Place:      watermark.Here(),
	}
}

type controller struct {
	config   *config.Controller
	log      *slog.Logger
	signer   cert.Signer
	identity *transport.Identity
	chores   *chores
	// sealedUntil is the epoch of the last order that the folder was sealed for at the start, or 0.
	sealedUntil uint64
	// opened is the place of the folder's view at the start. The ring shows none that has no certificate.
	opened durable.Place

	// Only the loop touches these.
	machine replica.Machine
	pacing  pacing
	// bulkDown is what the replica was last told.
	bulkDown []ident.Member
	// effects are the present turn's. As its own variable they would be allocated in each, since the gateway is an interface.
	effects replica.Effects

	strain    strain
	loop      loop
	events    mailbox[replica.Event]
	submitted chan replica.Submitted
	disk      vfs.Timed
	watched   *vfs.Watched
	writer    *writer
	mesh      *mesh.Mesh
	lineage   atomic.Pointer[cert.Lineage] // The mesh needs it before there is a ring.
	newRoster chan struct{}
	newRound  chan struct{}
	earliest  earliest
	gateway   Gateway
	ring      *versions.Ring
	routers   routers.Cache
	feed      *api.Feed
	unfed     []replica.Commit
	blocks    *blocklog.Log
	keeper    *keeper.Keeper
	unsettled chan *pb.Certificate
	rules     *dispatch.Dispatcher
	status    atomic.Pointer[status]
	tally     *tally
	metrics   *metrics
}

// run runs a controller at one set of addresses.
func run(ctx context.Context, conf *config.Controller, parts Parts, chores *chores, log *slog.Logger) (err error) {
	began := time.Now()
	self, err := Identify(conf)
	if err != nil {
		if !passOnRemoval(ctx, conf, parts, log) {
			return nil
		}
		return err
	}
	limit, err := web.OpenFileLimit()
	if err != nil {
		return err
	}
	watched := vfs.Watch(parts.Disk, conf.DataDir, store.Vital)
	room := &blocklog.Yielding{FS: watched, Dir: conf.DataDir}
	parts.Disk = room
	c := newController(conf, parts, log, self.ID)
	c.chores, c.watched = chores, watched
	defer c.mesh.Close()
	sockets := new(listeners)
	defer sockets.close()
	// The peers and the switches connect while the folder is read. A failure here is met again below, after the folder's own.
	_ = c.meetPeers(parts.Network, sockets, conf.Lineage, self)
	_ = sockets.listenForSwitches(parts.Network, conf, self)
	early := c.headStart()
	defer early.end()
	disk, state, err := c.open(early.logged)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, disk.Close()) }()
	defer func() {
		if errors.Is(err, fs.ErrNotExist) { // A part may miss a file before the watch sees that the folder has gone.
			err = cmp.Or(watched.Verify(), err)
		}
	}()
	mark := c.openWatermark(parts.RuntimeDir, state.Memory.GetHost())
	defer func() { err = cmp.Or(err, mark.Close()) }()
	if c.blocks, err = blocklog.Open(&c.disk, conf.DataDir, conf.Lineage.Cluster(), conf.KeptBlocks); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.blocks.Close()) }()
	room.Tell(c.blocks)
	// After a recovery with a loss, no peer may know the archives either.
	if err := c.blocks.Begin(began, state.Head.Header.Height > 0 || state.Lineage.Roster().Terms.GetLossUntil() != 0); err != nil {
		return err
	}
	replayed := disk.Replayed()
	c.blocks.Add(catchup.Keep(replayed)) // A crash may have come between a block's commit and its copy.
	go state.Head.View.DeriveLinks()
	gathered := early.end()
	self = cmp.Or(state.Lineage.Roster().Member(self.ID), self)
	if err := c.meetPeers(parts.Network, sockets, state.Lineage, self); err != nil {
		return c.unlessMoved(ctx, state.Lineage, err)
	}
	if err := sockets.listen(parts.Network, conf, self); err != nil {
		return c.unlessMoved(ctx, state.Lineage, err)
	}
	files := shareFiles(limit)

	log.Info("started", "cluster", conf.Lineage.Cluster(), "epoch", state.Lineage.Roster().Epoch,
		"version", state.Head.Header.Version(), "took", time.Since(began).Round(time.Millisecond))
	if lost := state.Memory.GetLost(); lost != "" {
		log.Warn("this controller must rejoin before it votes", "why", lost)
	}
	c.assemble(parts, disk, mark, state, replayed, files)
	c.post(gathered)
	return c.serve(ctx, parts, sockets, files)
}

// newController makes the parts that need nothing from the data folder.
func newController(conf *config.Controller, parts Parts, log *slog.Logger, self ident.Member) *controller {
	c := &controller{
		config: conf, log: log, identity: transport.NewIdentity(conf.Key), metrics: newMetrics(),
		signer:    cert.Signer{Cluster: conf.Lineage.Cluster(), ID: self, Key: conf.Key},
		disk:      vfs.Timed{FS: parts.Disk},
		submitted: make(chan replica.Submitted, maxSubmitted),
		newRoster: make(chan struct{}, 1),
		newRound:  make(chan struct{}, 1),
	}
	c.status.Store(&status{at: time.Now()})
	c.tally = newTally(func(who string) bool {
		return slices.ContainsFunc(c.mesh.Links(), func(l mesh.Link) bool { return l.Name == who })
	}, c.metrics, log)
	c.mesh = mesh.New(mesh.Config{
		Self: self, Identity: c.identity, Dial: parts.Network.Dial, Offence: c.offence, Arrived: c.loop.wake, Log: log,
		Lineage: c.lineage.Load, Introduced: func(change *pb.EpochChange) { c.post(replica.Introduced{Change: change}) },
		Newest: func() *pb.Certificate { return c.status.Load().Newest }, FirstLost: c.firstLost, Testified: c.testified,
	}, new(cert.Roster))
	return c
}

func (c *controller) assemble(parts Parts, disk *store.Store, mark *watermark.File, state durable.State, replayed []durable.Final, files fileBudget) {
	c.ring = versions.NewRing(state.Head.View.Plan(), state.Lineage)
	c.showInterim(state)
	c.feed = api.NewFeed(c.blocks.Answer)
	c.writer = newWriter(disk, mark, c.blocks.Settle, c.post, c.events.post, c.metrics, c.log)
	c.gateway = parts.Gateway(gateway.Config{
		Self: c.signer.ID, Key: c.config.Key, Plan: state.Head.View.Plan(), Lineage: state.Lineage, Disk: parts.Disk, DataDir: c.config.DataDir,
		Submit: c.submit, Post: c.post, Offence: c.tally.record, Count: c.countDelivery, Log: c.log, Connections: files.switches,
	})

	settings := replica.Config{Signer: c.signer, Workers: workers(), Watermark: mark.Held(), Replayed: replayed, Held: c.held(), HeldUntil: c.sealedUntil}
	settings.Host, settings.Meets = hostOf(parts.Place, c.config.DataDir, mark), true
	_, _ = rand.Read(settings.Seed[:]) // It never fails.
	c.machine = parts.Machine(time.Now(), settings, state)
	c.rules = c.newDispatcher()
	c.keeper, c.unsettled = c.newKeeper(), make(chan *pb.Certificate, maxUnsettled)
	c.metrics.registry.MustRegister(collector{c}, c.keeper)
}

func (c *controller) serve(ctx context.Context, parts Parts, sockets *listeners, files fileBudget) error {
	defer c.mesh.Close() // The peers hear of the end before the disk is closed.
	services := census.New()
	handler := parts.API(api.Config{
		Ring: c.ring, Routers: &c.routers, Feed: c.feed, Signer: &c.signer, Status: c.serverStatus, Submit: c.submitChange, Offer: c.submitCall, Witnessed: c.witnessed, Pressed: c.strain.pressedUntil.ahead,
		Late: c.strain.lateUntil.ahead, Census: services, Ping: c.gateway.Ping,
	})

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return c.runLoop(running, group, parts.Network, sockets.peers.Addr()) })
	group.Go(func() error { return c.blocks.Run(running) })
	group.Go(func() error { return c.keeper.Run(running) })
	group.Go(func() error { return c.recall(running) })
	group.Go(func() error { c.gateway.Remember(c.keptHeaders(running)); return nil })
	group.Go(func() error { return c.watchFolder(running, parts.Disk) })
	group.Go(func() error { return c.chores.await(running) })
	group.Go(func() error { return c.meetOthers(running) })
	group.Go(func() error { return c.keepTrust(running) })
	group.Go(func() error { return c.rules.Run(running) })
	group.Go(func() error { c.metrics.watchServices(running, services, c.ring); return nil })
	group.Go(func() error { return c.gateway.Serve(running, sockets.switches) })
	group.Go(func() error { return c.serveAPI(running, sockets.api, files.readers, handler) })
	go c.warm(running) // It holds nothing that a stop must wait for.
	if parts.Change != nil {
		go c.offer(running, parts.Change) // It holds nothing that a stop must wait for.
	}
	if sockets.monitoring != nil {
		group.Go(func() error { return c.serveMonitoring(running, sockets.monitoring) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
