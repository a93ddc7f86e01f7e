package forwarding_test

import (
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAFirstRuleWithNoRoomIsRemovedOnlyIfNoServiceHasIt(t *testing.T) {
	t.Parallel()
	stale := netip.MustParsePrefix("192.0.2.0/24")
	w := newWorld(t, diamond(netfile.Service{Name: "v", Prefix: prefix, From: "w", To: "e"}))
	w.settle()
	standIns := []*pb.Flow{rule.PortTrait{Trait: rule.NoRoom, Prefix: stale}.Flow(), rule.PortTrait{Trait: rule.NoRoom, Prefix: prefix}.Flow()}
	w.write("w", &pb.RuleChange{Set: standIns})
	removals := w.decide()[w.id("w")].GetRemove()
	if len(removals) != 1 {
		t.Fatalf("the removals are %v", removals)
	}
	if m, _ := rule.MatchOf(removals[0]); m != (rule.Match{Prefix: stale}) {
		t.Errorf("%v is removed", m)
	}
	if w.write("w", &pb.RuleChange{Remove: standIns[:1]}); len(w.decide()[w.id("w")].GetRemove()) > 0 {
		t.Error("a removal outlasts its stand-in")
	}
}
