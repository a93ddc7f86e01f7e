package controller_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAControllerStopsWhenItLosesAFileThatAStartWouldNeed(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c2", "c3", "c4")
	conf, ended := c.config("c1"), make(chan error, 1)
	c.Go(func(ctx context.Context) error {
		ended <- controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
		return nil
	})
	c.AwaitReady(c.Names...)
	c.must(os.Remove(filepath.Join(conf.DataDir, "owner")))
	must.Await(t, "it stops", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
	c.start("c1")
	c.AwaitReady(c.Names...)
}
