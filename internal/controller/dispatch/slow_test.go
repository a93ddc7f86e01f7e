package dispatch

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ticking returns a dispatcher, and a function that gives it the version of the next tick.
func ticking(t *testing.T, pending int) (*Dispatcher, func()) {
	network := viewtest.Ring(3, 1)
	network.Services = []netfile.Service{{Name: "v", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "s0", To: "s1"}}
	n := viewtest.New(t, network)
	ring := versions.NewRing(n.Plan, n.Lineage())
	v := n.View
	return New(Config{Ring: ring, Pending: func() int { return pending }}), func() {
		v = v.At(v.Version()+1, v.Time()+forwarding.Tick.Microseconds())
		var header cert.Header
		header.Height = v.Version()
		ring.Add(time.UnixMicro(v.Time()), &versions.Version{View: v, Header: header, Block: new(pb.Block)})
	}
}

func TestACongestedControllerDecidesOneRoundInEight(t *testing.T) {
	for pending, want := range map[int]int{100: 64, 1000: 8} {
		d, tick := ticking(t, pending)
		decided, done := 0, uint64(0)
		tick()
		for range 64 {
			tick()
			_, seen, ok := d.next(done)
			if done = seen; ok {
				decided++
			}
		}
		if decided != want {
			t.Errorf("with %d reports waiting it decides %d rounds; want %d", pending, decided, want)
		}
	}
}

// Only three controllers are left, and each round takes each of them between 10 and 30 ticks.
func TestSlowControllersDecideTheSameRounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	d, tick := ticking(t, 0)
	var done, busyUntil [3]uint64
	signers, sealed := map[uint64]int{}, uint64(0)
	for version := uint64(1); version < 5000; version++ {
		tick()
		for c := range done {
			if version < busyUntil[c] {
				continue
			}
			r, seen, ok := d.next(done[c])
			if done[c] = seen; !ok {
				continue
			}
			busyUntil[c] = version + 10 + rng.Uint64N(21)
			if signers[r.Tick]++; signers[r.Tick] == len(done) {
				sealed = version
			}
		}
		if version-sealed > 128 {
			t.Fatalf("no round has had all three signatures from tick %d to %d", sealed, version)
		}
	}
}
