package census_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// newSquare has a backup for the service's link, by s2 and s3.
func newSquare(t *testing.T) oneHop {
	n := newOneHop(t, wire("s0", "s1", "a", ""), wire("s0", "s2", "b", ""), wire("s2", "s3", "c", ""), wire("s3", "s1", "d", ""))
	backup := segment.Backup{Failed: n.hop(0, "a"), Hops: segment.Hops{n.hop(0, "b"), n.hop(2, "c"), n.hop(3, "d")}}
	n.Commit(n.S[0].Report(vt.Set(backup.Entry().Flow())))
	n.is("protected  :")
	return n
}

// wait lets some time pass, after which some switches report.
func (n oneHop) wait(d time.Duration, heard ...ident.Switch) {
	n.Pass(d)
	n.Commit()
	for _, sw := range heard {
		n.Commit(n.S[sw].Report())
	}
}

// findNoAgent has a switch report that only the bridge answers at the far end of a port.
func (n oneHop) findNoAgent(sw ident.Switch, port string) {
	n.Commit(n.S[sw].Report(vt.Set(segment.Condition{Kind: segment.NoAgent, Port: port}.Entry().Flow()), n.S[sw].Down(port)))
}

func TestALinkCarriesOnlyWhileItHasAWitness(t *testing.T) {
	const unknown, doubted = "unknown unheard s0:a", "unprotected unheard_backup s0:a"
	for name, c := range map[string]struct {
		befall func(oneHop)
		want   string
	}{
		"a neighbour has time to notice": {func(n oneHop) { n.findNoAgent(3, "d"); n.wait(2 * time.Second) }, "protected  :"},
		"it does not notice":             {func(n oneHop) { n.findNoAgent(3, "d"); n.wait(4 * time.Second) }, unknown},
		"it notices":                     {func(n oneHop) { n.findNoAgent(3, "d"); n.findNoAgent(0, "a"); n.wait(4 * time.Second) }, "unprotected no_agent s0:a"},
		"it notices, and dies too":       {func(n oneHop) { n.findNoAgent(0, "a"); n.findNoAgent(2, "b"); n.wait(4 * time.Second) }, unknown},
		"both ends lose their power": {func(n oneHop) {
			n.Commit(n.S[2].Report(n.S[2].Down("b")), n.S[3].Report(n.S[3].Down("d")))
			n.wait(4 * time.Second)
		}, unknown},
		"all agents die":                    {func(n oneHop) { n.wait(30 * time.Second) }, unknown},
		"all agents die, and two come back": {func(n oneHop) { n.wait(30*time.Second, 0, 3) }, "protected  :"},
		"those of the backup are late":      {func(n oneHop) { n.wait(30*time.Second, 0, 1) }, doubted},
		"those of the backup are dead":      {func(n oneHop) { n.findNoAgent(0, "b"); n.findNoAgent(1, "d"); n.wait(4 * time.Second) }, doubted},
		"one of the backup is dead":         {func(n oneHop) { n.findNoAgent(0, "b"); n.findNoAgent(3, "c"); n.wait(4 * time.Second) }, "protected  :"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSquare(t)
			c.befall(n)
			n.is(c.want)
		})
	}
}

func TestASilenceIsJudgedAlikeFromAnyEarlierVersion(t *testing.T) {
	states := map[string]bool{}
	for seed := range uint64(20) {
		n, rng, q := newSquare(t), rand.New(rand.NewPCG(seed, 0)), &pb.ServicesQuestion{Name: "x"}
		follower := census.Follower{Name: "x"}
		for range 12 {
			sw := ident.Switch(rng.IntN(4))
			switch port := [4][2]string{{"a", "b"}, {"a", "d"}, {"b", "c"}, {"c", "d"}}[sw][rng.IntN(2)]; rng.IntN(6) {
			case 0:
				n.findNoAgent(sw, port)
			case 1:
				n.Commit(n.S[sw].Report(n.S[sw].Down(port)))
			case 2, 3:
				n.wait(time.Duration(rng.IntN(9000)) * time.Millisecond)
			default:
				n.wait(0, sw)
			}
			got, want := follower.At(n.View).Info, must.Get(census.New().Take(t.Context(), n.View, q)).Listed[0]
			if states[got.State] = true; !proto.Equal(got, want) {
				t.Fatalf("seed %d: a follower says %v, and a new census %v", seed, got, want)
			}
		}
	}
	if len(states) < 4 {
		t.Errorf("only these came about: %v", states)
	}
}

func TestAHeldServiceIsDown(t *testing.T) {
	n := newSquare(t)
	held := func(prefix string) *pb.Flow {
		return segment.Condition{Kind: segment.Held, Port: prefix}.Entry().Flow()
	}
	n.Commit(n.S[0].Report(vt.Set(held("11.0.0.0/8"))))
	n.is("protected  :")
	n.Commit(n.S[0].Report(vt.Set(held("10.0.0.0/8"))))
	n.is("down held s0:")
	n.Commit(n.S[0].Report(vt.Delete(held("10.0.0.0/8"))))
	n.is("protected  :")
}

func TestAServiceIsNotCalledDownWhileABackupSkipsALinkThatHasLeftThePlan(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", ""), wire("s0", "s2", "b", ""), wire("s2", "s1", "c", ""))
	n.lay(n.hop(0, "b"), n.hop(2, "c"))
	backup := segment.Backup{Failed: n.hop(0, "b"), Next: n.hop(2, "c"), Hops: segment.Hops{n.hop(0, "a")}}.Entry().Flow()
	n.Commit(n.S[0].Report(vt.Set(backup), n.S[0].Down("b")))
	n.is("unprotected on_backup s0:b")
	n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 2, Port: "c"}}}))
	n.is("unknown untraced s0:b")
	n.Commit(n.S[0].Report(vt.Delete(backup)))
	n.is("down rewired s0:")
}

func TestAnOldAgentsLostFilterStopsTheServicesThatStartThere(t *testing.T) {
	for rules, want := range map[evidence.Rules]string{evidence.Rules4: "down filter_lost s0:", evidence.Rules5: "spur spur s0:a"} {
		n := oneHop{vt.New(t, oneHopNetwork(wire("s0", "s1", "a", ""))), t, census.New()}
		n.Rules = rules
		for _, sw := range n.Boot().Connect().S {
			n.Commit(sw.Report(vt.Set(entries.Forwards())))
		}
		n.lay(n.hop(0, "a"))
		n.Commit(n.S[0].Report(vt.Set(segment.Condition{Kind: segment.FilterLost}.Entry().Flow())))
		n.is(want)
	}
}
