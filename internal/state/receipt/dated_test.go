package receipt_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAFullPageOfDatedRulesIsBelieved(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 1)).Boot()
	var rules []*pb.Observation
	for service := uint32(1); service < 3000; service++ {
		label := rule.NewLabel(service, false, rule.Cleared, 2, 0)
		rules = append(rules, viewtest.Set(rule.Rule{Service: service, Match: rule.Match{Label: label}, Action: rule.Action{Port: "e0", Next: label - 1}}.Flow()))
	}
	n.Commit(n.S[0].Reports(rules)...)
	scope := &pb.RecordScope{Flows: &pb.FlowSpan{}}
	proof := receipt.AppendProof(nil, n.View.Tree(), 0, scope)
	if facts, err := receipt.Verify(n.View.Root(), 0, scope, proof); err != nil || facts.Flows.Next == nil {
		t.Errorf("a page of %d rules: %v", len(facts.Flows.Items), err)
	}
}
