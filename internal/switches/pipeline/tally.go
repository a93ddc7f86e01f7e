package pipeline

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Tally says which of a rule's flows count its packets.
type Tally struct {
	Cookie uint64
	// Taken is the count key of the flow that all of them meet, and Passed of the one that they meet if no filter drops them.
	Taken, Passed string
	// Header is how many bytes of each that Taken counts are Cairn's.
	Header uint64
}

// TallyOf is for what [Compiler.RuleFlows] has returned.
func TallyOf(r *segment.Rule, flows []openflow.Flow) Tally {
	first := flows[slices.IndexFunc(flows, func(f openflow.Flow) bool { return Stage(f.Table) != Claim })]
	t := Tally{Cookie: first.Cookie, Taken: first.CountKey(), Passed: flows[len(flows)-1].CountKey()}
	if i := slices.IndexFunc(flows, func(f openflow.Flow) bool { return slices.ContainsFunc(f.Actions, Spare.next().Equal) }); i >= 0 {
		t.Passed = flows[i].CountKey() // After it, tagged frames take flows of their own.
	}
	if r.Arrival != nil {
		if t.Header = nshSize; !r.Payload.Prefix.IsValid() {
			t.Header += ethernetSize
		}
	}
	return t
}
