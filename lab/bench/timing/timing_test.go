package timing

import (
	"bytes"
	"context"
	"encoding/csv"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
)

func TestSpreadIsByNearestRank(t *testing.T) {
	var times []time.Duration
	for ms := 200; ms > 0; ms-- {
		times = append(times, time.Duration(ms)*time.Millisecond)
	}
	if got, want := spread(times), []string{"100.00", "198.00", "200.00"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRoutesAreCounted(t *testing.T) {
	r, names := rig.New(t, 4), []string{"c1", "c2", "c3", "c4"}
	for _, name := range names {
		conf, err := config.LoadController(r.Config(name))
		if err != nil {
			t.Fatal(err)
		}
		r.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
		})
	}
	r.AwaitReady(names...)
	for _, from := range []string{"", "c2"} {
		var out bytes.Buffer
		cmd := Command()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"routes", "--config", filepath.Join(r.Dir, config.ClientFile), "--from", from, "--callers", "2", "--batch", "100", "--for", "0s"})
		if err := cmd.ExecuteContext(t.Context()); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(&out).ReadAll()
		if err != nil || len(rows) != 2 {
			t.Fatalf("got %v, %v", rows, err)
		}
		if rate, _ := strconv.Atoi(rows[1][1]); rate <= 0 {
			t.Errorf("from %q: got %v", from, rows)
		}
	}
}
