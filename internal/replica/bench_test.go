package replica

import (
	"runtime"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// BenchmarkLoop gives the time that one of seven controllers spends in Step and Flush, which nothing else can
// share. The jobs are left out. The rates are by the test's clock.
func BenchmarkLoop(b *testing.B) {
	for name, perMs := range map[string]int{"1k": 1, "5k": 5, "100k": 100} {
		b.Run(name, func(b *testing.B) {
			const n, switches = 7, 2000
			c := newCluster(b, n, switches)
			reports := make([]*evidence.Entry, b.N)
			for i := range reports {
				reports[i] = c.S[i%switches].Report(viewtest.Set(viewtest.Flow(uint32(i), "e0")))
			}
			for _, m := range c.members {
				m.inLoop = 0
			}
			height := c.member(1).head.Header.Height
			runtime.GC()
			b.ResetTimer()
			for i, e := range reports {
				if c.submit(ident.Member(i%switches%n+1), e); i%perMs == 0 {
					c.run(ms)
				}
			}
			c.run(100 * ms)
			var inLoop time.Duration
			for _, m := range c.members {
				inLoop += m.inLoop / n
			}
			if !c.saved() {
				b.Fatal("not all reports were saved")
			}
			b.ReportMetric(float64(inLoop)/float64(b.N), "loop-ns/report")
			b.ReportMetric(float64(inLoop.Microseconds())/float64(c.member(1).head.Header.Height-height), "loop-µs/block")
		})
	}
}
