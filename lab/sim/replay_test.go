package sim

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const logVariable = "CAIRN_SIM_LOG"

var replayConfig = Config{Seed: 11, Controllers: 4, Switches: 12}

// describeView gives a view's root, and its route between every two switches.
func describeView(v *view.View) string {
	router, text := new(routers.Cache).At(v), fmt.Sprintln(v.Version(), v.Root())
	for src := range uint32(12) {
		for dst := range uint32(12) {
			route, ok := router.Route(src, dst)
			text += fmt.Sprintln(route, ok)
		}
	}
	return text
}

func TestOneLogGivesTheSameRootsAndRoutesInSeparateProcesses(t *testing.T) {
	t.Parallel()
	s := stage(t, replayConfig)
	var log pb.CertifiedRun
	s.Nodes[1].Watch = func(e *replica.Effects) {
		for _, c := range e.Commits {
			log.Blocks, log.Certificate = append(log.Blocks, c.Blocks...), c.Head.Certificate
		}
	}
	s.boot().Load(600)
	s.Operators.Rekey(s.Switches[2])
	s.run(time.Second)
	path, want := filepath.Join(t.TempDir(), "log"), describeView(s.Nodes[1].Head.View)
	raw, _ := log.MarshalVT()
	if err := os.WriteFile(path, raw, 0o600); err != nil {
		t.Fatal(err)
	}
	if strings.Count(want, "true") < 16 {
		t.Fatal("too few routes to compare:", want)
	}
	for _, cores := range []int{1, 2, 5} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestReplayLog$") //nolint:gosec // It is this test's own program.
		child.Env = append(os.Environ(), logVariable+"="+path, fmt.Sprint("GOMAXPROCS=", cores))
		if got, err := child.CombinedOutput(); err != nil || !strings.HasPrefix(string(got), want) {
			t.Errorf("on %d cores (%v):\n%.300s\nwant:\n%.300s", cores, err, got, want)
		}
	}
}

// TestReplayLog is the other process. It restarts and trims at places that depend on its cores.
func TestReplayLog(t *testing.T) {
	path := os.Getenv(logVariable)
	if path == "" {
		t.Skip("it runs only as a child of another test")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var log pb.CertifiedRun
	raw, err := os.ReadFile(path) //nolint:gosec // The parent test names it.
	check(err)
	check(log.UnmarshalVT(raw))
	n, cores := stage(t, replayConfig).Nodes[0], runtime.GOMAXPROCS(0)
	open := func() (*store.Store, durable.State) {
		n.Disk.Kill()
		folder, state, err := store.Open(n.Disk, dataDir, n.owner(), n.genesis)
		check(err)
		return folder, state
	}
	var state durable.State
	folder, _ := open()
	for i, b := range log.Blocks {
		// The store trusts its own records, so a header stands for its certificate.
		commit := &pb.Certificate{Kind: log.Certificate.Kind, Header: b.Header}
		check(folder.Append([]*pb.Record{{Kind: &pb.Record_Block{Block: b}}, {Kind: &pb.Record_Commit{Commit: commit}}}))
		check(folder.Sync())
		if i%(7*cores) == 0 {
			if folder, state = open(); i%2 == cores%2 {
				write, err := folder.Checkpoint(state)
				check(err)
				check(write())
			}
		}
	}
	_, state = open()
	fmt.Print(describeView(state.Head.View))
}
