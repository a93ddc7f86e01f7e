package ovs

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type Driver = driver

// Attach runs a driver with no agent until stop is called.
func Attach(c Config, to sink) (d *Driver, stop func(), err error) {
	if c.Database == "" {
		c.Database = filepath.Join(filepath.Dir(c.Socket), "db.sock")
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	s, err := connect(context.Background(), &c, true, c.Log)
	if err != nil {
		return nil, nil, err
	}
	d = &driver{installs: !c.ReportOnly, database: ovsdb.Database(c.Database)}
	d.adopt(s, to)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.Log.Info("ended", "error", s.serve(ctx, d, &c))
	}()
	return d, func() { cancel(); <-done }, nil
}

// Translators returns encode and describe for a bridge whose port 1 is "east".
func Translators() (func(*pb.Flow) (openflow.Flow, error), func(openflow.Flow) *pb.Flow) {
	ports := newPortTable()
	ports.put(openflow.Port{Number: 1, Name: "east"})
	return ports.encode, ports.describe
}

const SweepAgain = vswitchd.SweepAgain

var MissesEntries = vswitchd.MissesEntries

func Wrap(from [6]byte, payload []byte) []byte {
	return frame.Frame{Payload: payload}.Wrap(frame.NearestBridge, from)
}

func Unwrap(b []byte) ([]byte, bool) {
	f, ok := frame.Unwrap(b)
	return f.Payload, ok
}

// The tokens of each gate that Fence opens.
const TokenIn, TokenOut = "06:11:11:11:11:11", "06:22:22:22:22:22"

// Fence opens gates at just these ports.
func (d *driver) Fence(ports []string) {
	gates := []agent.Gate{}
	for _, port := range ports {
		gates = append(gates, agent.Gate{Port: port, In: tokenOf(0x061111111111), Out: tokenOf(0x062222222222), Neighbour: "of " + port + "\x00"})
	}
	d.SetGates(gates)
}

func (d *driver) RenewedGates() []agent.Gate { return renewing{d}.Gates() }
