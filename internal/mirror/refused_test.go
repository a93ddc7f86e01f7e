package mirror_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
)

func TestAMirrorAndAReaderWhoseKeyIsNotInThePlanSaySo(t *testing.T) {
	t.Parallel()
	c := cluster{rig.New(t, 4), t, map[string]func() error{}, false}
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	conf := must.Get(config.LoadMirror(filepath.Join(c.Dir, config.ClientFile)))
	conf.Listen, conf.Key = "127.0.0.1:0", keys.FromSeed[keys.Reader]([32]byte{9})
	log := must.Get(os.Create(filepath.Join(c.Dir, "log")))
	t.Cleanup(func() { _ = log.Close() })
	c.Go(must.Get(mirror.Open(conf, slog.New(slog.NewTextHandler(log, nil)))).Run)
	reader := must.Get(client.New(string(config.KeyText(conf.Key)), must.Get(os.ReadFile(filepath.Join(c.Dir, config.TrustFile)))))
	defer reader.Close()
	c.Until(func() error {
		_, err := reader.Version(t.Context())
		if logged := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(logged, "of 4 controllers do not answer, as they deny access") || !strings.Contains(fmt.Sprint(err), "key is not in") {
			return fmt.Errorf("the mirror has logged %q, and the reader gets: %w", logged, err)
		}
		return nil
	})
}
