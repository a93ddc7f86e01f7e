package controller_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestABackupIsCurrentOnlyOnTheWordOfItsFreshController(t *testing.T) {
	c := newCluster(t, 4)
	conf, old := c.config("c1"), t.TempDir()
	c.must(os.CopyFS(old, os.DirFS(conf.DataDir)))
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	self := conf.Lineage.Roster().WithKey(conf.Key.Public().Array())
	own := rescue.Reach(transport.NewIdentity(conf.Key), transport.TCP{}.Dial, self)
	defer own.Close()
	doubt := func(dir string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		owner := store.Owner{Cluster: conf.Lineage.Cluster(), Member: self.ID}
		_, doubt, err := rescue.Folder{Disk: vfs.OS{}, Dir: dir, Owner: owner, Genesis: install.Genesis(conf.Genesis, conf.Lineage)}.CurrentBackup(ctx, own)
		c.must(err)
		return doubt
	}
	c.must(doubt(conf.DataDir, time.Minute))
	if err := doubt(old, time.Second); !errors.Is(err, rescue.ErrNotCurrent) {
		t.Errorf("an old copy of the folder: %v", err)
	}
	api := remote.Controller(transport.NewIdentity(conf.Key), transport.TCP{}.Dial, self)
	defer api.Close()
	if _, err := api.Status(t.Context(), new(pb.StatusRequest)); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("its own key asks for more: %v", err)
	}
	c.must(errors.Join(c.stops["c2"](), c.stops["c3"]()))
	must.Await(t, "it has no quorum", func() bool { return errors.Is(doubt(conf.DataDir, time.Second), rescue.ErrNotCurrent) })
}
