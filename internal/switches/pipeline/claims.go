package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// MaxClaimFlows bounds the flows of all the claims at a switch that have narrower ones within them. Such a claim needs up to
// one flow for each bit by which each of those is longer. Beyond the bound, the claims that need the most are refused.
const MaxClaimFlows = 1 << 16

var errOverlappedLine = errors.New("an Ethernet line needs its circuit to itself, and another service takes traffic there")

// claims knows what each claim at a switch must leave to narrower ones. It counts the claims of the ingress rules,
// and the nested ones that have no rule.
type claims struct {
	// holes has, for a claim, those that lie directly within it, in order.
	holes   map[segment.Claim][]span
	refused map[segment.Claim]error
}

func newClaims(t *segment.Table) claims {
	prefixes, ruled := map[segment.Circuit][]netip.Prefix{}, map[segment.Claim]bool{}
	add := func(c segment.Claim) { prefixes[c.Circuit] = append(prefixes[c.Circuit], c.Payload.Prefix) }
	for _, c := range t.Nested {
		add(c)
	}
	for i := range t.Rules {
		if r := &t.Rules[i]; r.Ingress != nil {
			add(IDOf(r).Claim)
			ruled[IDOf(r).Claim] = true
		}
	}
	circuits := map[string]int{}
	for circuit := range prefixes {
		circuits[circuit.Port]++
	}

	c := claims{holes: map[segment.Claim][]span{}, refused: map[segment.Claim]error{}}
	for circuit, all := range prefixes {
		slices.SortFunc(all, netip.Prefix.Compare)
		if all = slices.Compact(all); len(all) > 1 || circuit.VLAN == segment.WholePort && circuits[circuit.Port] > 1 {
			c.refused[segment.Claim{Circuit: circuit}] = errOverlappedLine
		}
		var around []netip.Prefix
		for _, p := range all {
			for len(around) > 0 && !around[len(around)-1].Overlaps(p) {
				around = around[:len(around)-1]
			}
			if len(around) > 0 {
				if wider := (segment.Claim{Circuit: circuit, Payload: segment.Payload{Prefix: around[len(around)-1]}}); ruled[wider] {
					c.holes[wider] = append(c.holes[wider], spanOfPrefix(p))
				}
			}
			around = append(around, p)
		}
	}
	c.bound()
	return c
}

func (c claims) bound() {
	costs := map[segment.Claim]int{}
	for claim := range c.holes {
		for range c.pieces(claim) {
			costs[claim]++
		}
	}
	total := 0
	for _, claim := range slices.SortedFunc(maps.Keys(costs), func(a, b segment.Claim) int {
		return cmp.Or(cmp.Compare(costs[a], costs[b]), cmp.Compare(a.Circuit.Port, b.Circuit.Port),
			cmp.Compare(a.Circuit.VLAN, b.Circuit.VLAN), a.Payload.Prefix.Compare(b.Payload.Prefix))
	}) {
		if total += costs[claim]; total > MaxClaimFlows {
			c.refused[claim] = fmt.Errorf("leaving out the %d narrower prefixes within %v takes %d flows, and a switch has %d for all such prefixes",
				len(c.holes[claim]), claim.Payload.Prefix, costs[claim], MaxClaimFlows)
		}
	}
}

// pieces yields the disjoint prefixes that are left to a claim of IP packets.
func (c claims) pieces(claim segment.Claim) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		whole := claim.Payload.Prefix
		for s := range spanOfPrefix(whole).less(c.holes[claim]) {
			if !yield(s.prefix(whole)) {
				return
			}
		}
	}
}
