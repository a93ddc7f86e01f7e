package controller_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/volume"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAControllerStopsWhenItsFolderIsChangedFromOutside(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"a file is deleted": func(dir string) error { return os.Remove(filepath.Join(dir, "owner")) },
		"a file is written over": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "owner"), []byte("another's"), 0o600)
		},
		"a snapshot is put in": func(dir string) error { return os.WriteFile(filepath.Join(dir, "snapshot"), []byte("old"), 0o600) },
		"the folder is moved":  func(dir string) error { return os.Rename(dir, dir+".old") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.start("c2", "c3", "c4")
			conf, ended := c.config("c1"), make(chan error, 1)
			c.Go(func(ctx context.Context) error {
				ended <- controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
				return nil
			})
			c.AwaitReady(c.Names...)
			c.must(harm(conf.DataDir))
			must.Await(t, "it stops", func() bool { return len(ended) > 0 })
			if err := <-ended; !errors.Is(err, vfs.ErrChanged) {
				t.Errorf("got %v", err)
			}
			c.start("c1")
			c.AwaitReady(c.Names...)
		})
	}
}

func TestAControllerDoesNotStartOnItsBareMountPoint(t *testing.T) {
	conf := newCluster(t, 4).config("c1")
	note := volume.Note{Dir: conf.DataDir, Trust: conf.Trust}.Path()
	must.Pass(t, errors.Join(os.RemoveAll(conf.DataDir), os.Mkdir(conf.DataDir, 0o700), os.WriteFile(note, []byte(conf.DataDir+"\n"+conf.DataDir+"\n/\n"), 0o600)))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), note) {
		t.Errorf("it ends with %v", err)
	}
	if written := must.Get(os.ReadDir(conf.DataDir)); len(written) > 0 {
		t.Errorf("it wrote %v", written)
	}
}
