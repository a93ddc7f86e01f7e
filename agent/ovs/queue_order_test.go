package ovs

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// model is a flow table that takes whole decisions.
type model map[ruleKey]*pb.Flow

func (m model) apply(d decided) {
	for _, f := range d.remove {
		delete(m, keyOf(f))
	}
	for _, f := range d.set {
		m[keyOf(f)] = f
	}
}

// randomDecision has up to one step for each of three first rules and three labels' rules.
func randomDecision(random *rand.Rand) (d decided) {
	for n := range 6 {
		r := rule.Rule{Service: 1, Match: rule.Match{Label: rule.Label(1<<40 + n)}, Action: rule.Action{Port: "east", Next: rule.Label(1 + random.IntN(3))}}
		if n < 3 {
			r.Match = rule.Match{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10}), 8+n)}
		}
		if n < 3 && random.IntN(3) == 0 {
			r.Action = rule.Action{}
		}
		if choice := random.IntN(8); choice < 3 {
			d.add(queuedStep{r.Flow(), choice == 0})
		}
	}
	return d
}

func TestAStopWaitsForNoQueuedStepAndIsUndoneByNone(t *testing.T) {
	same := func(a, b *pb.Flow) bool { return proto.Equal(a, b) }
	for seed := range uint64(500) {
		random, q, bridge, inOrder := rand.New(rand.NewPCG(seed, 0)), newQueue(), model{}, model{}
		for range 100 {
			if len(q.decisions) == 0 || random.IntN(5) < 3 {
				d := randomDecision(random)
				q.push(d)
				inOrder.apply(d)
				continue
			}
			// After any one bundle, each rule whose newest step stops packets has stopped them.
			newest := maps.Clone(q.last)
			bridge.apply(q.pop())
			for key, step := range newest {
				if step.stops() && !same(bridge[key], inOrder[key]) {
					t.Fatalf("seed %d: the bridge has %v, and the last word was %v", seed, bridge[key], inOrder[key])
				}
			}
		}
		for len(q.decisions) > 0 {
			bridge.apply(q.pop())
		}
		if !maps.EqualFunc(bridge, inOrder, same) || len(q.last)+len(q.stops)+len(q.ahead) > 0 {
			t.Fatalf("seed %d: the bridge has %v, not %v, and the queue %+v", seed, bridge, inOrder, q)
		}
	}
}

func TestASwapThatIsOvertakenStillReplacesWhatItRemoves(t *testing.T) {
	first := func(prefix, port string) *pb.Flow {
		return rule.Rule{Service: 1, Match: rule.Match{Prefix: netip.MustParsePrefix(prefix)}, Action: rule.Action{Port: port}}.Flow()
	}
	q, drop := newQueue(), first("10.0.0.0/24", "")
	q.push(decided{set: []*pb.Flow{first("10.0.0.0/24", "east")}, remove: []*pb.Flow{first("10.0.0.0/16", "")}})
	q.push(decided{set: []*pb.Flow{drop}})
	q.pop() // The bridge has no room for this one.
	if swap := q.pop(); len(swap.remove) != 1 || len(swap.set) != 1 || swap.set[0] != drop {
		t.Errorf("the swap is %v", swap)
	}
}

func TestRemovingOnePortsProtectionCancelsNoOthers(t *testing.T) {
	q, sets := newQueue(), 0
	q.push(decided{set: []*pb.Flow{rule.Protection{Port: "east"}.Flow()}})
	q.push(decided{remove: []*pb.Flow{rule.Protection{Port: "west"}.Flow()}})
	for len(q.decisions) > 0 {
		sets += len(q.pop().set)
	}
	if sets != 1 {
		t.Errorf("%d protections were set", sets)
	}
}

func TestAFirstRuleThatOpensTakesAlongThoseThatAreQueuedAlready(t *testing.T) {
	first := func(bits int, action rule.Action) *pb.Flow {
		return rule.Rule{Service: 1, Match: rule.Match{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10}), bits)}, Action: action}.Flow()
	}
	q := newQueue()
	q.push(decided{set: []*pb.Flow{first(24, rule.Action{})}})
	for range 2 {
		q.push(decided{set: []*pb.Flow{first(24, rule.Action{}), first(8, rule.Action{Deliver: true})}})
	}
	if len(q.decisions) != 2 {
		t.Errorf("the queue has %v", q.decisions)
	}
	for len(q.decisions) > 0 {
		if d := q.pop(); len(d.set) == 1 && opens(d.set[0]) {
			t.Errorf("the bridge gets %v alone", d.set)
		}
	}
}

func TestNoGuardOrExemptionGoesBeforeTheRuleThatNeedsIt(t *testing.T) {
	prefix, from := netip.MustParsePrefix("10.0.0.0/8"), rule.Attachment{Port: "red"}
	first := rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Deliver: true}}.Flow()
	for _, guard := range []*pb.Flow{rule.Bar(from, prefix).Flow(), rule.Admission(1, from, prefix, 7).Flow(), rule.Pass(1, prefix, 7).Flow(), rule.Refusal(1, false).Flow(), rule.Exemption(1).Flow()} {
		for _, later := range []int{1, maxQueuedDecisions - 1} { // The second makes the oldest give way.
			q, bridge := newQueue(), model{keyOf(first): first, keyOf(guard): guard}
			q.push(decided{remove: []*pb.Flow{first}})
			q.push(decided{remove: []*pb.Flow{guard, first}})
			for n := range later {
				q.push(decided{set: []*pb.Flow{rule.Rule{Service: 2, Match: rule.Match{Label: rule.Label(1<<40 + n)}, Action: rule.Action{Port: "east", Next: 1}}.Flow()}})
			}
			for len(q.decisions) > 0 {
				if bridge.apply(q.pop()); bridge[keyOf(first)] != nil && bridge[keyOf(guard)] == nil {
					t.Errorf("with %d later decisions, %v goes first", later, guard)
					break
				}
			}
		}
	}
}
