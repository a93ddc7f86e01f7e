package child

import (
	"cmp"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"strings"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// startup is the time that a child gets to call AwaitProfile.
const startup = 200 * time.Millisecond

// Profile has a child that calls AwaitProfile profile itself from one time to another.
func (p *Process) Profile(from, to time.Time) {
	toggle := func() { _ = p.Signal(syscall.SIGUSR1) }
	time.AfterFunc(max(time.Until(from), startup), toggle)
	time.AfterFunc(max(time.Until(to), 2*startup), toggle)
}

// AwaitProfile writes two CPU profiles of this process, whose names begin with prefix: one up to the
// first SIGUSR1, and one from there to the next. A heap profile follows each. Stop ends the one that
// is under way.
func AwaitProfile(prefix string) (stop func()) {
	toggle := make(chan os.Signal, 2)
	signal.Notify(toggle, syscall.SIGUSR1)
	go func() {
		for _, phase := range []string{"load", "schedule"} {
			err := os.MkdirAll(filepath.Dir(prefix), 0o755)
			file, createErr := os.Create(prefix + "-" + phase + ".pprof")
			if os.Getenv("X_TRACE") != "" {
				if phase == "schedule" && strings.Contains(prefix, "controller-") {
					_ = trace.Start(file)
				}
				<-toggle
				trace.Stop()
				continue
			}
			if err := cmp.Or(err, createErr, pprof.StartCPUProfile(file)); err != nil {
				slog.Error("no CPU profile", "err", err)
			}
			<-toggle
			pprof.StopCPUProfile()
			_ = file.Close()
			logMemory(phase)
			if err := writeHeap(prefix + "-" + phase + ".heap"); err != nil {
				slog.Error("no heap profile", "err", err)
			}
		}
	}()
	return pprof.StopCPUProfile
}

func writeHeap(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return cmp.Or(pprof.WriteHeapProfile(file), file.Close())
}

// logMemory tells what a heap profile leaves out.
func logMemory(phase string) {
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	used, mapped := arena.Usage()
	slog.Info("memory in MiB", "after", phase, "arena_used", used>>20, "arena_mapped", mapped>>20, "heap_goal", heap.NextGC>>20,
		"heap_resident", (heap.HeapSys-heap.HeapReleased)>>20, "stacks", heap.StackSys>>20, "goroutines", runtime.NumGoroutine(), "collections", heap.NumGC)
}
