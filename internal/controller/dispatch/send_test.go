package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAChangeThatEveryRoundRepeatsIsSentEverLessOften(t *testing.T) {
	n, recent, now := viewtest.New(t, viewtest.Ring(3, 1)).Boot(), sent{}, time.Duration(0)
	var times []int64
	d := New(Config{
		Ring: versions.NewRing(n.Plan, n.Lineage()), Signer: n.Signer(1), Share: func(*pb.DecisionSeal) {},
		Decide: func(ident.Switch, uint64, func() *pb.Decision) { times = append(times, now.Milliseconds()) },
	})
	for ; now <= 6*time.Second; now += paths.Tick {
		n.Pass(paths.Tick)
		change := &pb.RuleChange{Boot: 1 + uint64(now/(6*time.Second))} // The last is another.
		d.sign(paths.Round{View: n.View}, map[ident.Switch]*pb.RuleChange{0: change})
		r := d.open[len(d.open)-1]
		r.trip = 50 * time.Millisecond
		d.send(slowAt.Add(now), r, r.own, recent)
	}
	if want := []int64{0, 320, 960, 2200, 3840, 5480, 6000}; !slices.Equal(times, want) {
		t.Errorf("it is sent at %v ms, and not at %v", times, want)
	}
}
