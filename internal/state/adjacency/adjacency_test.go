package adjacency_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestBundlesAndLoneLinksGetTheLowNumbers(t *testing.T) {
	table := adjacency.Table{}.Rewire([]plan.Wire{{Port: "a", Peer: 1, Floor: 5}, {Port: "b", Peer: 2, Floor: 5}, {Port: "c", Peer: 1, Floor: 5}, {Port: "d", Peer: 1, Floor: 6}})
	for number, want := range [][]string{nil, {"a", "c"}, {"b"}, {"d"}, {"a"}, {"c"}, nil} {
		if got := table.Ports(segment.Adjacency(number)); !slices.Equal(got, want) {
			t.Errorf("%d has the ports %v", number, got)
		}
	}
	if table.Record() != nil {
		t.Error("it needs a record")
	}
}

func TestNumbersRunOutAndDoNotWrap(t *testing.T) {
	table := adjacency.Table{Last: segment.Nowhere - 2}.Rewire([]plan.Wire{{Port: "a", Peer: 1}, {Port: "b", Peer: 2}})
	if table.Wires[0].Own != segment.Nowhere-1 || table.Wires[1].Own != 0 {
		t.Error(table)
	}
}

func TestNoRewiringGivesANumberAnotherMeaning(t *testing.T) {
	rng, n := rand.New(rand.NewPCG(1, 1)), viewtest.New(t, viewtest.Ring(4, 2)).Boot()
	meanings, before := map[segment.Adjacency]string{}, map[string]adjacency.Wire{}
	for range 200 {
		proof := fact.AppendProof(nil, n.View.Tree(), fact.AdjacenciesOf(0))
		table, err := fact.Verify(n.View.Root(), proof, fact.AdjacenciesOf(0))
		if err != nil || !reflect.DeepEqual(table, n.View.Adjacencies(0)) {
			t.Fatal(err, table)
		}
		now := map[string]adjacency.Wire{}
		for _, w := range table.Wires {
			name := fmt.Sprint(w.Port, w.Peer, w.PeerPort)
			for number, meaning := range map[segment.Adjacency]string{w.Own: name, w.Bundle: fmt.Sprint("to", w.Peer)} {
				if was := meanings[number]; number != 0 && was != "" && was != meaning {
					t.Fatalf("%d was %s, and is %s", number, was, meaning)
				}
				meanings[number] = meaning
			}
			if was, stayed := before[name]; w.Own == 0 || stayed && was.Own != w.Own {
				t.Fatalf("%v has become %v", was, w)
			}
			now[name] = w
		}
		before = now
		edit, port := new(pb.PlanEdit), fmt.Sprint("p", rng.IntN(5))
		if _, wired := n.View.Plan().LinkAt(0, port); wired {
			edit.Unwire = []*pb.PlanPort{{Port: port}}
		}
		if edit.Unwire == nil || rng.IntN(3) > 0 {
			edit.Wire = []*pb.PlanLink{{APort: port, B: 1 + rng.Uint32N(2), BPort: port, Floor: 10 + rng.Uint32N(2)}}
		}
		n.Commit(n.Change(edit))
	}
	if len(meanings) < 50 {
		t.Errorf("only %d numbers were given", len(meanings))
	}
}

func TestNoRecoveryGivesALostNumberAgain(t *testing.T) {
	n, given := viewtest.New(t, viewtest.Ring(4, 1)), map[segment.Adjacency]string{}
	wire := func(links int) {
		for range links {
			port := fmt.Sprint("p", len(given))
			n.Commit(n.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{APort: port, B: 2, BPort: port, Floor: 10 + uint32(len(given))}}}))
			table := n.View.Adjacencies(0)
			if was, taken := given[table.Last]; taken {
				t.Fatalf("%s has the number of %s", port, was)
			}
			given[table.Last] = port
		}
	}
	backup, epoch := n.View, n.View.Plan().Roster().Epoch
	for i := range 6 {
		if wire(1); i%3 == 2 { // The other recoveries start from the same backup as the one before.
			backup = n.View
		}
		wire(15)
		next := backup.Plan().NextRoster()
		epoch++
		next.Epoch, next.LastRecovery = epoch, epoch
		next.Terms = &pb.RecoveryTerms{Founders: make([]byte, 32), LossUntil: 1, Follows: []*pb.Predecessor{{Roster: backup.Plan().Roster().Hash[:]}}}
		n.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
	}
}

func TestABundleKeepsItsNumberThroughANewCost(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 2)).Boot()
	was, edit := n.View.Adjacencies(0).Wires[0], new(pb.PlanEdit)
	for _, k := range []string{"0", "1"} {
		edit.Unwire = append(edit.Unwire, &pb.PlanPort{Port: "e" + k})
		edit.Wire = append(edit.Wire, &pb.PlanLink{APort: "e" + k, B: 1, BPort: "w" + k, Floor: 99, Ducts: "new"})
	}
	n.Commit(n.Change(edit))
	if is := n.View.Adjacencies(0).Wires[0]; is.Floor != 99 || is.Own != was.Own || is.Bundle != was.Bundle {
		t.Error(was, is)
	}
}

func TestTheSeedComesWithRules4AndIsInNoProofForASwitch(t *testing.T) {
	var seeds []ident.Hash
	for _, rules := range []evidence.Rules{evidence.Rules3, evidence.Rules4} {
		cluster, err := bootstrap.New(viewtest.Ring(3, 1), bootstrap.Options{Seed: 1, Rules: rules})
		if err != nil {
			t.Fatal(err)
		}
		n := viewtest.Of(t, cluster)
		if _, has := n.View.Seed(); has != (rules == evidence.Rules4) {
			t.Fatalf("under rules %d it has a seed: %v", rules, has)
		} else if !has {
			n.Commit(n.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules4)}))
		}
		seed, _ := n.View.Seed()
		for range 2 {
			tree := n.View.Tree()
			for area := range 256 {
				if key := []byte{byte(area), 0, 0, 0, 1}; area&0x40 == 0 && bytes.Contains(tree.AppendProof(nil, key), seed[:]) {
					t.Errorf("the proof of %x shows the seed", key)
				}
			}
			n.Boot().Connect()
		}
		for sw := range ident.Switch(3) {
			if bytes.Contains(fact.AppendProof(nil, n.View.Tree(), fact.FlowsOf(sw, nil, 100)), seed[:]) {
				t.Error("a survey shows the seed")
			}
		}
		n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Port: "e0"}}}))
		if later, _ := n.View.Seed(); later != seed || seed == (ident.Hash{}) || slices.Contains(seeds, seed) {
			t.Errorf("the seed was %v, and is %v", seed, later)
		}
		seeds = append(seeds, seed)
	}
}

func TestFinalizingAgainAfterARecoveryGivesNoLostNumber(t *testing.T) {
	finalize := &pb.PlanEdit{Rules: uint32(evidence.Rules5)}
	n := viewtest.Of(t, must.Get(bootstrap.New(viewtest.Ring(3, 1), bootstrap.Options{Seed: 1, Rules: evidence.Rules3}))).Boot()
	backup := n.View
	n.Commit(n.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{APort: "a", B: 1, BPort: "a", Floor: 5}}}))
	n.Commit(n.Change(finalize))
	lost := n.View.Adjacencies(0)
	next := backup.Plan().NextRoster()
	next.LastRecovery = next.Epoch
	n.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
	n.Commit(n.Change(finalize))
	for _, w := range n.View.Adjacencies(0).Wires {
		if w.Own <= lost.Last {
			t.Errorf("%s has the number %d, which %v had", w.Port, w.Own, lost.Ports(w.Own))
		}
	}
}
