package main

import (
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestABarLeavesATenantsFirstRuleAlone(t *testing.T) {
	tenant := &pb.Match{Prefix: []byte{10, 3, 1, 128, 25}, InPort: "t10"}
	first := &pb.Flow{Match: tenant, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "t1"}}}}
	bar := &pb.Flow{Table: 252, Match: tenant}
	devices = []*device{{rules: map[place]*pb.Flow{placeOf(first): first}}}
	devices[0].rules[placeOf(bar)] = bar
	if w := follow(entry{0, placeOf(first).match}); !w.Delivered {
		t.Fatalf("the packet is lost: %+v", w)
	}
}
