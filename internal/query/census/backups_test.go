package census_test

import (
	"cmp"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// oneHop has a service from s0 to s1, which is laid over port a, and a census that follows it.
type oneHop struct {
	*vt.Net
	t      *testing.T
	census *census.Census
}

func wire(a, b, port string, ducts netfile.Ducts) netfile.Link {
	return netfile.Link{A: a, APort: port, B: b, BPort: port, Cost: 1, Ducts: ducts}
}

func oneHopNetwork(links ...netfile.Link) *netfile.Network {
	network := vt.Ring(4, 1)
	network.Links, network.Services = links, []netfile.Service{{Name: "x", From: "s0", To: "s1", Prefix: netip.MustParsePrefix("10.0.0.0/8")}}
	return network
}

func newOneHop(t *testing.T, links ...netfile.Link) oneHop {
	n := oneHop{forwarding(t, oneHopNetwork(links...)), t, census.New()}
	n.lay(n.hop(0, "a"))
	return n
}

func (n oneHop) lay(hops ...segment.Adjacency) {
	s, _ := n.View.Plan().Service("x")
	terms, chain := fabric.New(n.View).Terms(&s), &segment.Chain{Stops: []segment.Stop{{Switch: 0}, {Switch: 1}}}
	for sw := range chain.Stops {
		n.Commit(n.S[sw].Report(vt.Set(terms.Rule(chain, sw, hops).Entry().Flow())))
	}
}

func (n oneHop) hop(sw ident.Switch, port string) segment.Adjacency {
	id, _ := n.View.Plan().LinkAt(sw, port)
	numbers := fabric.New(n.View).Numbers(sw, id)
	return cmp.Or(numbers.Bundle, numbers.Own)
}

func (n oneHop) is(want string) {
	n.t.Helper()
	x := must.Get(n.census.Take(n.t.Context(), n.View, &pb.ServicesQuestion{Name: "x"})).Listed[0]
	if got := x.State + " " + x.Reason + " " + x.Switch + ":" + x.Port; got != want {
		n.t.Errorf("got %q, want %q", got, want)
	}
}

func TestALinkWhoseParallelInAnotherDuctIsDownIsNoSpur(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", "d1"), wire("s0", "s1", "z", "d2"))
	n.is("protected  :")
	n.Commit(n.S[0].Report(n.S[0].Down("z")))
	n.is("unprotected no_backup s0:a")
}

func TestABackupInUseNeedsAsMuchWitnessAsAPath(t *testing.T) {
	for want, befall := range map[string]func(oneHop){
		"unknown unheard s2:c": func(n oneHop) {
			for range 100 {
				n.Pass(fact.Heartbeat(0))
				n.Commit(n.S[0].Report(), n.S[1].Report())
			}
		},
		"unknown not_back s3:": func(n oneHop) { n.Rekey(n.S[3]) },
	} {
		n := newOneHop(t, wire("s0", "s1", "a", ""), wire("s0", "s2", "b", ""), wire("s2", "s3", "c", ""), wire("s3", "s1", "d", ""))
		backup := segment.Backup{Failed: n.hop(0, "a"), Hops: segment.Hops{n.hop(0, "b"), n.hop(2, "c"), n.hop(3, "d")}}
		n.Commit(n.S[0].Report(vt.Set(backup.Entry().Flow()), n.S[0].Down("a")))
		n.is("unprotected on_backup s0:a")
		befall(n)
		n.is(want)
	}
}

func TestAServiceCarriesWhileOnlyItsFirstSwitchsAgentIsDead(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", ""))
	echoes := segment.Condition{Kind: segment.NoAgent, Port: "a"}.Entry()
	n.Commit(n.S[1].Report(vt.Set(echoes.Flow()), n.S[1].Down("a")))
	n.is("unprotected no_agent s1:a")
	n.Commit(n.S[1].Report(vt.Delete(echoes.Flow())))
	n.is("down link_down s0:a")
}

// A backup is laid within what the rest of the path leaves of a max_cost.
func TestAShutHopIsNotFree(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", ""))
	n.Commit(n.S[0].Report(vt.Set(segment.Members{Adjacency: n.hop(0, "a")}.Entry().Flow())))
	if cost := fabric.New(n.View).Cost(0, n.hop(0, "a")); cost != 1 {
		t.Errorf("it costs %d", cost)
	}
}

func TestAServiceWhoseLastSwitchIsRevokedBlamesThat(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", ""))
	n.Revoke(n.S[1])
	n.is("down revoked s1:")
}
