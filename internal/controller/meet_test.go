package controller_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/watermark"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// listener stands in for c1, in a history of its own. It calls nobody by itself.
func (c *cluster) listener(history *chain.Chain, testified func(*pb.Testimony)) *mesh.Mesh {
	newest := history.Commit().Head.Certificate
	m := mesh.New(mesh.Config{
		Self: 1, Identity: transport.NewIdentity(history.Signer(1).Key), Dial: transport.TCP{}.Dial, Log: slog.New(slog.DiscardHandler),
		Offence: func(string, error) {}, Lineage: func() *cert.Lineage { return history.Lineage },
		Newest: func() *pb.Certificate { return newest }, Introduced: func(*pb.EpochChange) {}, Testified: testified,
	}, new(cert.Roster))
	m.Serve(must.Get(transport.TCP{}.Listen(history.Lineage.Roster().Member(1).PeerAddress)))
	c.t.Cleanup(m.Close)
	return m
}

func TestARemovedControllerShowsTheFirstLostVersionInItsKeptBlocks(t *testing.T) {
	c := newCluster(t, 5)
	data, old := c.config("c5").DataDir, chain.Of(c.Cluster)
	var finals []durable.Final
	for range 40 {
		step := old.Commit()
		finals = append(finals, step.Head.Finals([]*pb.Block{step.Block})...)
	}
	c.must(os.RemoveAll(data))
	c.must(store.Restore(vfs.OS{}, data, store.Owner{Cluster: c.Plan.Cluster(), Member: 5}, durable.State{Head: old.Head, Lineage: old.Lineage}))
	blocks := must.Get(blocklog.Open(vfs.OS{}, data, c.Plan.Cluster(), 1<<20))
	blocks.Add(catchup.Keep(finals))
	c.must(blocks.Close())

	var shown atomic.Pointer[pb.Certificate]
	c.listener(c.orderedHistory(), func(t *pb.Testimony) { shown.CompareAndSwap(nil, t.GetFirstLost()) })
	c.start("c5")
	c.AwaitStatus("c5", func(*pb.ServerStatus) bool { return shown.Load() != nil })
	if got := shown.Load().Header; !bytes.Equal(got, finals[0].Certificate.Header) {
		t.Errorf("it shows block %d", must.Get(cert.ParseHeader(got)).Height)
	}
}

func TestAControllerThatCanCallNobodyHearsOfAnEpochFromACaller(t *testing.T) {
	c := newCluster(t, 5)
	c.startWith("c2", func(p *controller.Parts) { p.Network = mute{p.Network} })
	history := chain.Of(c.Cluster)
	history.Remove(5)
	caller := c.listener(history, nil)
	c.AwaitStatus("c2", func(s *pb.ServerStatus) bool {
		caller.Meet(t.Context(), *c.Plan.Roster().Member(2), history.Lineage)
		return s.Epoch == 2
	})
}

// mute is a network on which no call can be made.
type mute struct{ transport.Network }

func (mute) Dial(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }

func TestAFolderFromAnotherMachineRejoins(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.without("c4")...)
	c.AwaitReady("c1")
	c.stop("c1")
	c.must(store.Vouch(vfs.OS{}, c.config("c1").DataDir))
	c.startWith("c1", func(p *controller.Parts) { p.Place = watermark.Place{Machine: "standby", Boot: "1"} })
	c.awaitWhy("comes from another machine")
	c.start("c4")
	c.AwaitReady(c.Names...)
}

func TestAWatermarkThatAFolderHasLeftPassesNoOldCopy(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c2", "c3")
	first := c.t.TempDir() + "/run"
	c.startWith("c1", func(p *controller.Parts) { p.RuntimeDir = first })
	c.AwaitReady("c1")
	c.stop("c1")
	c.boot()
	c.awaitWhy("")
	if left := must.Get(os.ReadDir(first)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
