package dispatch

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var slowAt = time.Unix(1, 0)

// ticking returns a dispatcher, and a function that gives it the version of the next tick, or the one after a pause.
func ticking(t *testing.T, rules evidence.Rules) (*Dispatcher, func(pause ...time.Duration)) {
	network := viewtest.Ring(3, 1)
	network.Services = []netfile.Service{{Name: "v", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "s0", To: "s1"}}
	n := viewtest.Of(t, must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1, Rules: rules}))).Boot()
	ring := versions.NewRing(n.Plan, n.Lineage())
	v := n.View
	return New(Config{Ring: ring, Slow: func() time.Time { return slowAt }}), func(pause ...time.Duration) {
		v = v.At(v.Version()+1, v.Time()+slices.Max(append(pause, paths.Tick)).Microseconds())
		var header cert.Header
		header.Height = v.Version()
		ring.Add(time.UnixMicro(v.Time()), &versions.Version{View: v, Header: header, Block: new(pb.Block)})
	}
}

func TestUntilAnUpgradeIsFinalNothingIsDecidedAndNoOldSignatureOffends(t *testing.T) {
	d, tick := ticking(t, evidence.Rules3)
	for range 64 {
		tick()
		if _, _, ok := d.next(slowAt, 0); ok {
			t.Fatal("there is a round")
		}
	}
	d.config.Offence = func(_ ident.Member, err error) { t.Error(err) }
	if d.Receive(2, &pb.DecisionSeal{Signatures: []*pb.DecisionSignature{{Member: 2}}}); len(d.shares) > 0 {
		t.Error("it is kept")
	}
}

func TestRoundsKnowOfAnOutageForThreeSeconds(t *testing.T) {
	d, tick := ticking(t, evidence.Rules4)
	tick()
	for pause, want := range map[time.Duration]int{250 * time.Millisecond: 0, 5 * time.Second: 75} {
		tick(pause)
		resumed := 0
		for range 100 {
			if r, _, _ := d.next(slowAt.Add(time.Hour), d.config.Ring.Latest().View.Version()-1); r.Resumed {
				resumed++
			}
			tick()
		}
		if resumed != want {
			t.Errorf("after a pause of %v, %d rounds know of it", pause, resumed)
		}
	}
}

func TestDearRoundsAreSparedAndMoreSoWhileReportsAreSlow(t *testing.T) {
	for _, c := range []struct {
		sinceSlow, slowFor, took time.Duration
		want                     int
	}{
		{slowFor, 0, time.Second, 16}, {0, 0, time.Millisecond, 64}, {0, 0, 30 * time.Millisecond, 32}, {0, 0, 70 * time.Millisecond, 16}, {0, burstTakes, time.Second, 16}, {0, 2 * burstTakes, time.Second, 8},
		{0, time.Minute, 70 * time.Millisecond, 16}, {0, time.Minute, 200 * time.Millisecond, 4}, {0, time.Minute, time.Second, 2},
	} {
		d, tick := ticking(t, evidence.Rules4)
		decided, done := 0, uint64(0)
		d.took, d.briskAt = c.took, slowAt.Add(-c.slowFor)
		tick()
		for range 64 {
			tick()
			_, seen, ok := d.next(slowAt.Add(c.sinceSlow), done)
			if done = seen; ok {
				decided++
			}
		}
		if decided != c.want {
			t.Errorf("%+v: it decides %d rounds", c, decided)
		}
	}
}

// Only three controllers are left, and each round takes each of them between 10 and 30 ticks.
func TestSlowControllersDecideTheSameRounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	d, tick := ticking(t, evidence.Rules4)
	var done, busyUntil [3]uint64
	signers, certified := map[uint64]int{}, uint64(0)
	for version := uint64(1); version < 5000; version++ {
		tick()
		for c := range done {
			if version < busyUntil[c] {
				continue
			}
			r, seen, ok := d.next(slowAt.Add(time.Hour), done[c])
			if done[c] = seen; !ok {
				continue
			}
			busyUntil[c] = version + 10 + rng.Uint64N(21)
			if signers[r.Tick]++; signers[r.Tick] == len(done) {
				certified = version
			}
		}
		if version-certified > 128 {
			t.Fatalf("no round has had all three signatures from tick %d to %d", certified, version)
		}
	}
}
