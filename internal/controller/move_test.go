package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// moveLast gives the last controller new ports, and returns its old one for peers.
func (c *cluster) moveLast() (old string) {
	host, port, err := wan.FreePorts(3)
	c.must(err)
	at := func(i int) string { return net.JoinHostPort(host, strconv.Itoa(port+i)) }
	roster := c.Plan.NextRoster()
	m := roster.Members[len(roster.Members)-1]
	old, m.PeerAddress, m.SwitchAddress, m.ApiAddress = m.PeerAddress, at(0), at(1), at(2)
	c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
	return old
}

// wantNeeded checks that c4 is in reach at its new addresses, by stopping another.
func (c *cluster) wantNeeded() {
	c.AwaitReady(c.Names...)
	c.AwaitStatus("c4", func(s *pb.ServerStatus) bool { return s.Epoch == 2 && !s.Stale })
	c.stop("c1")
	c.StartSwitches()
	c.AwaitSaved()
	c.stop("c4")
	if got := c.config("c4").Lineage.Roster().Epoch; got != 2 {
		c.t.Errorf("the trust file is of epoch %d", got)
	}
}

func TestARunningControllerMoves(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	c.moveLast()
	c.wantNeeded()
}

func TestAControllerMovesWhileItIsDown(t *testing.T) {
	for _, oldAddressGone := range []bool{false, true} {
		t.Run(fmt.Sprint(oldAddressGone), func(t *testing.T) {
			c := newCluster(t, 4)
			c.start(c.without("c4")...)
			old := c.moveLast()
			for _, name := range c.without("c4") {
				c.AwaitStatus(name, func(s *pb.ServerStatus) bool { return s.Epoch == 2 })
			}
			if oldAddressGone {
				defer must.Get(transport.TCP{}.Listen(old)).Close()
			}
			c.start("c4")
			c.wantNeeded()
		})
	}
}

// The peers do not call it, and those that it calls take it for a stranger. If it was given up with a quorum
// of others, they would go on as a second cluster.
func TestAControllerLearnsThatItWasRemovedWhileItWasDown(t *testing.T) {
	c := newCluster(t, 5)
	c.start(c.without("c5")...)
	roster := c.Plan.NextRoster()
	roster.Members = roster.Members[:4]
	c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
	for _, name := range c.without("c5") {
		c.AwaitStatus(name, func(s *pb.ServerStatus) bool { return s.Epoch == 2 })
	}
	c.start("c5")
	c.Until(func() error {
		if got := c.config("c5").Lineage.Roster().Epoch; got != 2 {
			return fmt.Errorf("its trust file is of epoch %d", got)
		}
		return nil
	})
}

func TestAnUnwritableTrustFileEndsNoController(t *testing.T) {
	c := newCluster(t, 5)
	folder := filepath.Join(t.TempDir(), "missing")
	start := func(name string) {
		conf := c.config(name)
		conf.Trust = filepath.Join(folder, name)
		c.stops[name] = c.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
		})
	}
	for _, name := range c.Names {
		start(name)
	}
	roster := c.Plan.NextRoster()
	roster.Members = roster.Members[1:]
	c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
	moved := func(s *pb.ServerStatus) bool { return s.Epoch == 2 && !s.Stale }
	c.AwaitStatus("c2", moved)
	c.stop("c2")
	start("c2")
	c.AwaitStatus("c2", moved)
	c.must(os.Mkdir(folder, 0o700))
	c.stop("c2")
	if got := must.Get(config.ReadTrust(filepath.Join(folder, "c2"))).Roster().Epoch; got != 2 {
		t.Errorf("the trust file is of epoch %d", got)
	}
}

// The one that a change removes may be the only one in reach that has seen the change certified.
func TestARemovedControllerPassesItsRemovalOnBeforeItRefusesToStart(t *testing.T) {
	c := newCluster(t, 5)
	c.start(c.without("c4")...)
	roster := c.Plan.NextRoster()
	roster.Members = roster.Members[:4]
	c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
	inNewEpoch := func(s *pb.ServerStatus) bool { return s.Epoch == 2 }
	c.AwaitStatus("c1", inNewEpoch)
	c.Until(func() error {
		if got := c.config("c5").Lineage.Roster().Epoch; got != 2 {
			return fmt.Errorf("its trust file is of epoch %d", got)
		}
		return nil
	})
	c.stop(c.without("c4")...)

	c.start("c4")
	removed, ended := c.server("c5"), make(chan error, 1)
	go func() { ended <- removed(t.Context()) }()
	c.AwaitStatus("c4", inNewEpoch)
	c.start("c1")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "does not list") {
		t.Errorf("it ends with %v", err)
	}
}
