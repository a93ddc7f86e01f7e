package receipt_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAFullPageOfDatedRulesIsBelieved(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 1)).Boot()
	var rules []*pb.Observation
	for service := uint32(1); service < 3000; service++ {
		rules = append(rules, viewtest.Set(segment.Backup{Failed: 1, Class: segment.Class(service), Hops: segment.Hops{2, 1}}.Entry().Flow()))
	}
	n.Commit(n.S[0].Reports(rules)...)
	scope := &pb.RecordScope{Flows: &pb.FlowSpan{}}
	proof := receipt.AppendProof(nil, n.View.Tree(), 0, scope)
	if facts, err := receipt.Verify(n.View.Root(), 0, scope, proof); err != nil || facts.Flows.Next == nil {
		t.Errorf("a page of %d rules: %v", len(facts.Flows.Items), err)
	}
}
