package census_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The controllers sign one answer, so it must not depend on the versions that each has passed.
func TestWhatIsInAServicesWayDoesNotDependOnThePast(t *testing.T) {
	const switches = 12
	rng, network := rand.New(rand.NewPCG(3, 12)), vt.Ring(switches, 1)
	for i := range switches {
		name, far := network.Switches[i].Name, network.Switches[(i+2+rng.IntN(switches-3))%switches].Name
		network.Switches[i].Region, network.Switches[i].Role = fmt.Sprint("r", i%2), netfile.Core
		network.Services = append(network.Services, netfile.Service{Name: name, From: name, To: far, Prefix: netip.MustParsePrefix("10.0.0.0/8")})
		if i%2 == 0 {
			network.Links = append(network.Links, netfile.Link{A: name, APort: "to-" + far, B: far, BPort: "from-" + name, Cost: 1})
		}
	}
	network.Switches[3].Role, network.Switches[8].Role = netfile.Firewall, netfile.Firewall
	network.Policies = []netfile.Policy{{FromRegion: "r0", ToRegion: "r1", Via: netfile.Firewall}}
	n, lost := forwarding(t, network), vt.Set(segment.Condition{Kind: segment.FilterLost}.Entry().Flow())
	n.Commit(n.S[3].Report(lost), n.S[8].Report(lost))

	moving, q, reasons := census.New(), &pb.ServicesQuestion{All: true, Limit: switches}, map[string]int{}
	for range 400 {
		var reports []*evidence.Entry
		for _, id := range rng.Perm(n.Plan.NumLinks())[:1+rng.IntN(3)] {
			l := n.Plan.Link(uint32(id))
			up, _ := vt.Handshake(n.S[l.A], l.APort, n.S[l.B], l.BPort, l.Floor)
			reports = append(reports, n.S[l.A].Report([...]*pb.Observation{n.S[l.A].Down(l.APort), up, up}[rng.IntN(3)]))
		}
		n.Commit(reports...)
		got, want := must.Get(moving.Take(t.Context(), n.View, q)), must.Get(census.New().Take(t.Context(), n.View, q))
		if !proto.Equal(got, want) {
			t.Fatalf("version %d has %v, and by way of the earlier ones %v", n.View.Version(), want, got)
		}
		for _, s := range got.Listed {
			reasons[s.Reason]++
		}
	}
	if min(reasons["link_down"], reasons["filter_lost"], reasons["not_laid"]) < 100 {
		t.Errorf("the reasons were only %v", reasons)
	}
}

func TestObstaclesOutlastACutThatPartsNoSwitches(t *testing.T) {
	n := forwarding(t, vt.Ring(8, 1))
	f := fabric.New(n.View)
	f.Load(cores.Spread, nil)
	o := f.Obstacles()
	for id, want := range []bool{true, false} {
		l := n.Plan.Link(uint32(id))
		n.Commit(n.S[l.A].Report(n.S[l.A].Down(l.APort)))
		if f.Advance(n.View, cores.Spread); o.Outlasts(uint32(id)) != want {
			t.Errorf("with %d cuts in a ring, Outlasts is %v", id+1, !want)
		}
	}
}
