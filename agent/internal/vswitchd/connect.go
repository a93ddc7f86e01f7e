package vswitchd

import (
	"context"
	"net"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Connect opens an OpenFlow connection to a bridge, and makes its first request.
func (d Daemon) Connect(ctx context.Context, bridge string, handle func(openflow.Event), first func(*openflow.Conn) error) (*openflow.Conn, error) {
	return Dial(ctx, filepath.Join(string(d), bridge+".mgmt"), handle, first)
}

// Dial is Connect for the path of a bridge's socket.
func Dial(ctx context.Context, path string, handle func(openflow.Event), first func(*openflow.Conn) error) (*openflow.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn, err := openflow.Open(socket, handle)
	if err != nil {
		return nil, err
	}
	if err := first(conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// Muffled returns what [openflow.ReadMuffled] does of a bridge.
func (d Daemon) Muffled(ctx context.Context, bridge string) ([]openflow.PortNumber, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(string(d), bridge+".mgmt"))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	return openflow.ReadMuffled(socket)
}

// Monitor follows a bridge's flows, as [openflow.NewMonitor] does.
func (d Daemon) Monitor(ctx context.Context, bridge string, handle func(openflow.Change)) (*openflow.Monitor, error) {
	return openflow.NewMonitor(ctx, func(handle func(openflow.Event)) (*openflow.Conn, error) {
		return d.Connect(ctx, bridge, handle, (*openflow.Conn).Sync)
	}, handle)
}

// Stall returns how long a bridge may hold up frames while it lists or rewrites so many flows, or sweeps a cache that has grown
// since the last sweep.
func Stall(flows int, lastSweep time.Duration) time.Duration {
	// perFlow is more than a bridge was seen to take.
	const perFlow, growth, longestSweep = 5 * time.Microsecond, 4, 2 * time.Second
	return time.Duration(flows)*perFlow + min(growth*lastSweep, longestSweep)
}
