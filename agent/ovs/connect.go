package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// connect returns once the session holds the bridge's whole state.
func connect(ctx context.Context, c *Config, userspace bool, log *slog.Logger) (*session, error) {
	path := c.Socket
	s := &session{
		log: log, frames: make(chan openflow.Frame, maxQueuedFrames), wake: make(chan struct{}, 1), retrusted: make(chan struct{}, 1),
		ports: newPortTable(), rules: map[string]openflow.Flow{}, fences: map[string]openflow.Flow{}, owed: orphanChore | filterChore | sentryChore | ledgerChore,
		waypoint: newWaypoint(c.Filter), links: map[openflow.PortNumber]link{}, vacated: map[openflow.PortNumber]bool{},
		groups: map[openflow.GroupID]openflow.Group{}, bfd: cmp.Or(c.BFD, DefaultBFD), bulkDue: make(chan struct{}, 1), alarm: make(chan struct{}, 1),
		unnamed: map[openflow.PortNumber]*openflow.Port{}, sentries: newSentries(), traits: map[string][]rule.Trait{},
		ledger: newLedger(), refused: map[string]*pb.Flow{}, asked: map[rule.Match]asked{}, inFlows: map[openflow.PortNumber]bool{}, priorities: map[uint16]bool{},
		missing: map[string]time.Time{}, queue: newQueue(), cache: cache{stale: make(chan struct{}, 1), aged: make(chan struct{}, 1)},
	}
	if s.waypoint.userspace = userspace; c.ReportOnly {
		s.bfd = NoBFD
	}
	var err error
	if s.control, err = dial(ctx, path, s.groupChanged, takeControl); err != nil {
		return nil, err
	}
	if s.conn, err = dial(ctx, path, s.handle, func(c *openflow.Conn) error { return c.Watch(listener) }); err != nil {
		_ = s.control.Close()
		return nil, err
	}
	if err = s.namePorts(ctx, c); err == nil {
		s.monitor, err = monitor(ctx, path, s.flowChanged)
	}
	if err != nil {
		_, _ = s.control.Close(), s.conn.Close()
		return nil, err
	}
	if s.readNameplates(); userspace {
		if err = s.checkCache(ctx, c); err == nil {
			err = s.stopHoldingFragments(ctx, c)
		}
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func takeControl(c *openflow.Conn) error {
	return cmp.Or(c.WatchGroups(), c.Apply([]openflow.Change{{Flow: trap}}))
}

func monitor(ctx context.Context, path string, handle func(openflow.Change)) (*openflow.Monitor, error) {
	m, err := openflow.NewMonitor(ctx, func(handle func(openflow.Event)) (*openflow.Conn, error) {
		return dial(ctx, path, handle, (*openflow.Conn).Sync)
	}, handle)
	if _, refused := errors.AsType[openflow.Error](err); refused {
		return nil, fmt.Errorf("%w: %w; the flow monitor of OpenFlow 1.4 needs Open vSwitch 3.0 or later", ErrUnfit, err)
	}
	return m, err
}

// dial opens a connection, and makes its first request.
func dial(ctx context.Context, path string, handle func(openflow.Event), first func(*openflow.Conn) error) (*openflow.Conn, error) {
	conn, err := vswitchd.Dial(ctx, path, handle, first)
	if errors.Is(err, openflow.ErrVersion) {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	return conn, err
}
