package gateway_test

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// BenchmarkBurstOfReceipts has one commit owe a record to 1,700 switches. Meanwhile a byte goes back
// and forth on another socket, as votes would, and its slowest round trip is what they would lose.
func BenchmarkBurstOfReceipts(b *testing.B) {
	homes, callers := callAll(b, 1700)
	slowest := pingPong(b)
	var bursts, trips []time.Duration
	for b.Loop() {
		homes.Stale.Store(true)
		time.Sleep(20 * time.Millisecond)
		next := query(&pb.RecordQuery{MinVersion: homes.View().Version() + 1})
		for _, c := range callers {
			c.send(next)
		}
		time.Sleep(50 * time.Millisecond)
		committed := homes.Ring.Changed()
		slowest.Store(0)
		homes.Stale.Store(false)
		<-committed
		start := time.Now()
		for _, c := range callers {
			c.next()
		}
		bursts, trips = append(bursts, time.Since(start)), append(trips, time.Duration(slowest.Load()))
	}
	for unit, times := range map[string][]time.Duration{"burst-ms": bursts, "slowest-trip-ms": trips} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, unit)
	}
}

func pingPong(b *testing.B) (slowest *atomic.Int64) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _, _ = near.Close(), far.Close() })
	go func() { _, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) }()
	slowest = new(atomic.Int64)
	go func() {
		for ball := []byte{0}; ; {
			start := time.Now()
			time.Sleep(200 * time.Microsecond)
			_, _ = near.Write(ball) // If it fails, so does the read.
			if _, err := near.Read(ball); err != nil {
				return
			}
			slowest.Store(max(slowest.Load(), int64(time.Since(start))))
		}
	}()
	return slowest
}

// BenchmarkCollectIdleSessions is one garbage collection of a process that holds both ends of 4,000
// idle connections. The callers' ends have no goroutines.
func BenchmarkCollectIdleSessions(b *testing.B) {
	const sessions = 4000
	_, callers := callAll(b, sessions)
	for _, c := range callers {
		c.report(0)
	}
	for _, c := range callers {
		c.expectReceipt(0)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64(memory.StackInuse)/sessions, "stack-B/session")
	runtime.KeepAlive(callers)
}

func callAll(b *testing.B, switches int) (*notary.Homes, []*caller) {
	network := new(netfile.Network)
	for i := range switches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
	}
	homes := notary.Serve(b, network)
	var callers []*caller
	for sw := range network.Switches {
		callers = append(callers, call(b, homes, ident.Switch(sw)))
	}
	return homes, callers
}

// BenchmarkSessionMemory is the heap that a home keeps for each idle switch.
func BenchmarkSessionMemory(b *testing.B) {
	const sessions = 2000
	heap := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	homes, callers := callAll(b, sessions)
	var sockets []net.Conn
	for _, c := range callers {
		sockets = append(sockets, c.conn.NetConn())
	}
	with := heap()
	for _, socket := range sockets {
		_ = socket.Close()
	}
	must.Await(b, "the sessions have ended", func() bool { return homes.Gateways[0].Connections() == 0 })
	b.ReportMetric((with-heap())/sessions, "B/session")
	runtime.KeepAlive(callers)
}
