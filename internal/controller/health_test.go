package controller_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// freezer is the real disk, with syncs that neither fail nor return while it is locked.
type freezer struct {
	vfs.OS
	frozen sync.RWMutex
	// only ends the names of the files that are affected. If it is empty, those are all but the blocks kept for mirrors.
	only string
}

type freezerFile struct {
	vfs.File
	disk *freezer
}

func (d *freezer) Edit(path string) (vfs.File, error) {
	f, err := d.OS.Edit(path)
	if kind := filepath.Ext(path); kind == d.only || d.only == "" && kind != ".blocks" && kind != ".changes" {
		return freezerFile{f, d}, err
	}
	return f, err
}

func (f freezerFile) Sync() error {
	f.disk.frozen.RLock()
	defer f.disk.frozen.RUnlock()
	return f.File.Sync()
}

// freeze returns the function that thaws the disk.
func (d *freezer) freeze() func() {
	d.frozen.Lock()
	return sync.OnceFunc(d.frozen.Unlock)
}

func (c *cluster) startWith(name string, change func(*controller.Parts)) {
	conf, parts := c.config(name), controller.Standard()
	change(&parts)
	log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("controller", name)
	c.stops[name] = c.Go(func(ctx context.Context) error { return controller.Run(ctx, conf, parts, log) })
}

// awaitStatusText waits until cairnctl status prints each of the parts.
func (c *cluster) awaitStatusText(parts ...string) {
	c.t.Helper()
	c.Until(func() error {
		var out bytes.Buffer
		cli.Run(c.t.Context(), []string{"status", "--config", filepath.Join(c.Dir, "client.toml")}, nil, &out, &out)
		for _, part := range parts {
			if !strings.Contains(out.String(), part) {
				return fmt.Errorf("the status lacks %q:\n%s", part, &out)
			}
		}
		return nil
	})
}

func TestAControllerWhoseDiskHangsIsNotCountedWell(t *testing.T) {
	c, disk := newCluster(t, 7), new(freezer)
	c.monitored = "c7"
	c.startWith("c7", func(p *controller.Parts) { p.Disk = disk })
	c.start(c.without("c7")...)
	c.awaitStatusText("2 more may fail", "is lost: dc1\n")

	thaw := disk.freeze()
	defer thaw()
	c.awaitStatusText("1 more may fail", "is lost: dc1 or dc2\n", "stalled, stale: its disk")
	c.awaitPage("/readyz", " 503 stalled: its disk")
	c.awaitPage("/metrics", "cairn_voting 0\n")
	c.awaitPage("/metrics", "cairn_spare_controllers 1\n")

	thaw()
	c.awaitStatusText("2 more may fail", "is lost: dc1\n")
	c.awaitPage("/readyz", " 200 ")
}

func TestAStuckWriteOfTheKeptBlocksIsNoticed(t *testing.T) {
	c, disk := newCluster(t, 4), &freezer{only: ".blocks"}
	c.monitored = "c4"
	c.startWith("c4", func(p *controller.Parts) { p.Disk = disk })
	c.start(c.without("c4")...)
	c.awaitPage("/readyz", " 200 ")
	thaw := disk.freeze()
	defer thaw()
	c.awaitPage("/readyz", " 503 stalled: its disk does not finish a write")
	thaw()
	c.awaitPage("/readyz", " 200 ")
}

// firewalled takes no calls at one address.
type firewalled struct {
	transport.Network
	address string
}

func (n firewalled) Listen(address string) (net.Listener, error) {
	l, err := n.Network.Listen(address)
	if err != nil || address != n.address {
		return l, err
	}
	return deafListener{l}, nil
}

type deafListener struct{ net.Listener }

func (l deafListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		_ = conn.Close()
	}
}

// The first controller makes all its connections for votes itself, and none of those for long batches.
func TestAHalfConnectedControllerIsNoSpare(t *testing.T) {
	c := newCluster(t, 4)
	address := c.config("c1").Lineage.Roster().Named("c1").PeerAddress
	c.startWith("c1", func(p *controller.Parts) { p.Network = firewalled{p.Network, address} })
	c.start(c.without("c1")...)
	c.awaitStatusText("3 of 4 controllers", "stalled: it has only one of its two connections to c2, c3, c4")
	c.awaitPage("/readyz", " 503 stalled: it has only one")
	c.awaitPage("/metrics", "cairn_margin_controllers -")
	c.AwaitStatus("c2", func(s *pb.ServerStatus) bool { return !s.Peers[0].Voting && s.Peers[1].Voting })
}

// abstainer says that it is well and answers pings, but while told to it sends its votes only to itself.
type abstainer struct {
	replica.Machine
	abstains *atomic.Bool
}

func (a abstainer) Flush(now time.Time) replica.Effects {
	effects := a.Machine.Flush(now)
	effects.Send = slices.Clone(effects.Send)
	for i, e := range effects.Send {
		if e.Message.GetVote() != nil && a.abstains.Load() {
			effects.Send[i].To = nil
		}
	}
	return effects
}

func TestAControllerWhoseVotesDoNotArriveIsNotCountedWell(t *testing.T) {
	c := newCluster(t, 4)
	var abstains atomic.Bool
	c.startWith("c4", func(p *controller.Parts) {
		p.Machine = func(now time.Time, config replica.Config, state durable.State) replica.Machine {
			return abstainer{replica.New(now, config, state), &abstains}
		}
	})
	c.start(c.without("c4")...)
	c.awaitStatusText("1 more may fail")
	abstains.Store(true)
	c.awaitStatusText("0 more may fail", "its votes do not reach c1, c2, c3")
	c.awaitPage("/metrics", "cairn_spare_controllers 0\n")
	abstains.Store(false)
	c.awaitStatusText("1 more may fail")
}

// aloof sends nothing to one member.
type aloof struct {
	replica.Machine
	from ident.Member
}

func (a aloof) Flush(now time.Time) replica.Effects {
	effects := a.Machine.Flush(now)
	effects.Send = slices.Clone(effects.Send)
	for i, e := range effects.Send {
		effects.Send[i].To = slices.DeleteFunc(slices.Clone(e.To), func(to ident.Member) bool { return to == a.from })
	}
	return effects
}

func TestEveryControllerCountsACutBetweenTwoOthers(t *testing.T) {
	c := newCluster(t, 4)
	c.startWith("c4", func(p *controller.Parts) {
		p.Machine = func(now time.Time, config replica.Config, state durable.State) replica.Machine {
			return aloof{replica.New(now, config, state), state.Lineage.Roster().Members[2].ID}
		}
	})
	c.start(c.without("c4")...)
	c.awaitStatusText("0 more may fail")
	c.awaitPage("/metrics", "cairn_spare_controllers 1\n")
	c.awaitPage("/metrics", "cairn_margin_controllers 0\n")
}
