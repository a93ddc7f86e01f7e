// Package ovs runs a switch's agent on Open vSwitch, through its local sockets. No controller gets a connection to a bridge.
//
// An agent that carries services makes a bridge of Cairn's own, which has the ports that [Switch] adopts, and a bridge for each
// filter. It reports the flows of the operator's bridge, and adds only drops for a hand-over that is lost.
// One that only reports needs no bridge but the operator's.
package ovs

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/bridge"
	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
)

const (
	// DefaultKeepAlive is the time between keep-alives unless another is set.
	DefaultKeepAlive = agent.DefaultKeepAlive
	// DefaultBFD is the time between BFD packets unless another is set.
	DefaultBFD = wire.DefaultBFD
	// NoBFD leaves a silent cut to the keep-alives.
	NoBFD = wire.NoBFD
)

// ErrUnfit says that the switch is set up, or is of a release, on which the agent would give wrong results.
var ErrUnfit = bridge.ErrUnfit

// Filter has the ports ToAppliance and FromAppliance, as an earlier release's settings name them.
type Filter = move.Appliance

// Config is what Run needs.
type Config struct {
	// Agent's Driver and Installer are set by Run.
	Agent agent.Config
	// Socket is the path of the operator's bridge's management socket, BRIDGE.mgmt. Those of the other bridges, and the control
	// socket of ovs-vswitchd, are looked for beside it.
	Socket string
	// Database is the path of the OVSDB socket. The default is db.sock beside Socket.
	Database string
	// ReportOnly installs no rule, and removes any that an earlier agent left. Unless ports are adopted, the only flow written is
	// the one that traps link frames in the operator's bridge.
	ReportOnly bool
	// State is the path of the file that the agent leaves for its next run. The default is cairn-agent.state beside Socket.
	State string
	// Filter adopts nothing. If it names ports, the agent does not start until they are adopted, since it would skip the appliance.
	Filter Filter
	// BFD is the time between the BFD packets on each link, 0 for DefaultBFD, or NoBFD.
	BFD time.Duration
	// Metrics, unless nil, is where Prometheus is served the counters of the adopted ports and of the services. The caller closes it.
	Metrics net.Listener
	// Log may be nil.
	Log *slog.Logger
}

// Run speaks for a switch until ctx ends, and leaves its flows in place. It waits for an Open vSwitch that is not there yet, and for
// one that restarts. It gives ErrUnfit for one that it cannot use.
func Run(ctx context.Context, c Config) error {
	return bridge.Run(ctx, bridge.Config{
		Agent: c.Agent, Switch: c.Switch(), ReportOnly: c.ReportOnly, Appliance: c.Filter, BFD: c.BFD, Metrics: c.Metrics, Log: c.Log,
		State: cmp.Or(c.State, filepath.Join(filepath.Dir(c.Socket), "cairn-agent.state")),
	})
}
