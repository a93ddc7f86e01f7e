// Package x changes a setting every second, and counts CPU and waits by setting.
package x

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	modes     = strings.Fields(os.Getenv("X_MODES"))
	mode      atomic.Pointer[string]
	sum, n, turns atomic.Int64
)

func Is(m string) bool { p := mode.Load(); return p != nil && *p == m }
func Took(d time.Duration) { sum.Add(int64(d)); n.Add(1) }
func Turn() { turns.Add(1) }

func cpu() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(0, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

func Run() {
	for len(modes) > 0 {
		at := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(at))
		m := modes[int(at.Unix())%len(modes)]
		mode.Store(&m)
		time.Sleep(150 * time.Millisecond)
		sum.Store(0); n.Store(0); turns.Store(0)
		c := cpu()
		time.Sleep(840 * time.Millisecond)
		fmt.Fprintln(os.Stderr, "XX", at.Unix(), m, (cpu()-c)/.84, float64(sum.Load())/1e6/float64(max(n.Load(), 1)), float64(turns.Load())/.84)
	}
}
