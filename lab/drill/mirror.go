package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/readers"
)

// startMirror runs an archiving mirror in this process. If it fails, so does the run.
func (r *rig) startMirror(address string) (bound string, stop func(), err error) {
	conf, err := config.LoadMirror(r.folder.Dir.Path(config.MirrorFile))
	if err != nil {
		return "", nil, err
	}
	conf.Listen, conf.Archive = address, true
	if err := os.MkdirAll(r.crew.logs, 0o755); err != nil {
		return "", nil, err
	}
	log, err := os.Create(filepath.Join(r.crew.logs, "mirror.log"))
	if err != nil {
		return "", nil, err
	}
	m, err := mirror.Open(conf, slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		_ = log.Close()
		return "", nil, fmt.Errorf("the mirror: %w", err)
	}
	r.say("the console is at http://%s/", m.Address())
	r.say("its password, with any user name, is %s", token.New(conf.Key, conf.Lineage.Cluster(), conf.Key.Public().Array(), time.Now().AddDate(0, 1, 0)))
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer log.Close()
		if err := m.Run(ctx); err != nil {
			r.cancel(fmt.Errorf("the mirror: %w", err))
		}
	})
	return m.Address(), func() {
		cancel()
		running.Wait()
	}, nil
}

// readMirror starts a mirror and a recorded reader of it, which run until stop is called.
func (r *rig) readMirror() (stop func() error, err error) {
	address, stopMirror, err := r.startMirror("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	record, err := history.Create(r.crew.history, history.Readers, history.MirrorReader)
	if err != nil {
		stopMirror()
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan error, 1)
	go func() { done <- readers.RunMirror(ctx, r.folder.Dir, address, record) }()
	return func() error {
		cancel()
		defer stopMirror()
		return errors.Join(<-done, record.Close())
	}, nil
}
