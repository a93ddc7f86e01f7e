package controller

import (
	"os"
	rt "runtime/metrics"
	"runtime/trace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/mem/arena"
	"github.com/cairn-sdn/cairn/internal/replica"
)

var (
	probedAt    time.Time
	probeTurns  time.Duration
	probeMissed atomic.Int64
)

func (c *controller) probe(began time.Time) {
	if probeTurns += time.Since(began); time.Since(probedAt) < 250*time.Millisecond {
		return
	}
	if dir := os.Getenv("PROBE_TRACE"); probedAt.IsZero() && dir != "" && c.opened.Height > 0 {
		if f, err := os.Create(dir + "/" + c.config.Name + ".trace"); err == nil && trace.Start(f) == nil {
			time.AfterFunc(6*time.Second, func() { trace.Stop(); _ = f.Close() })
		}
	}
	probedAt = time.Now()
	state, turns, submitted := replica.Probed.Load().Probe(), probeTurns.Milliseconds(), len(c.submitted)
	probeTurns = 0
	go func() {
		raw, _ := os.ReadFile("/proc/net/snmp")
		udp := ""
		for l := range strings.Lines(string(raw)) {
			if f := strings.Fields(l); f[0] == "Udp:" {
				udp = f[5]
			}
		}
		stat, _ := os.ReadFile("/proc/self/stat")
		f := strings.Fields(string(stat))
		m := []rt.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/cycles/forced:gc-cycles"}}
		rt.Read(m)
		used, mapped := arena.Usage()
		c.log.Info("PROBE "+state+" "+delivery.Probed.Load().Probe(), "turnMs", turns, "submitted", submitted, "udpDrops", udp, "user", f[13], "sys", f[14],
			"live", m[0].Value.Uint64()>>20, "go", (m[1].Value.Uint64()-m[2].Value.Uint64())>>20, "gcs", m[3].Value.Uint64(), "forced", m[4].Value.Uint64(), "arenaUsed", used>>20, "arena", mapped>>20)
	}()
}
