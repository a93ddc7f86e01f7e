package rule_test

import (
	"net/netip"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func samples() (all []rule.Rule) {
	label := rule.Waypoint(3).Label(7, false, rule.Awaiting, 256, 1)
	v4, v6 := netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("2001:db8::1/128")
	untagged, tagged := rule.Attachment{Port: "eth1"}, rule.Attachment{Port: "eth1", VLAN: rule.MaxVLAN}
	for _, match := range []rule.Match{{Prefix: v4}, {Prefix: v6}, {Label: label}, {Prefix: v4, From: untagged}, {Prefix: v6, From: tagged}} {
		for _, action := range []rule.Action{
			{}, {Deliver: true}, {Port: "xe-0/0/1", Next: label - 1}, {Filter: true, Next: label - 1},
			rule.Exit{Attachment: untagged}.Action(), rule.Exit{Attachment: tagged, MAC: rule.MAC{6, 0, 0, 0, 0, 0xab}}.Action(),
		} {
			all = append(all, rule.Rule{Service: 7, Match: match, Action: action})
		}
	}
	return all
}

func TestARuleSurvivesAsAFlow(t *testing.T) {
	for _, r := range samples() {
		if got, ok := rule.Parse(r.Flow()); !ok || got != r || evidence.CheckFlow(r.Flow()) != nil {
			t.Errorf("%+v comes back as %+v, %v", r, got, ok)
		}
	}
}

// Switches keep their rules through an upgrade, so the layout cannot change.
func TestLabelsKeepTheirLayout(t *testing.T) {
	if l := rule.NewLabel(5, true, rule.Cleared, 3, 2); l != 5<<37|1<<36|3<<11|1<<9|2 || !l.WellFormed() || (l | 1<<10).WellFormed() {
		t.Errorf("the label is %#x", l)
	}
	l := rule.NewLabel(rule.MaxService, false, rule.Cleared, rule.TopRank-1, 1<<32-1)
	if l.Service() != rule.MaxService || l.IPv6() || l.Stage() != rule.Cleared || l.Rank() != rule.TopRank-1 {
		t.Errorf("the fields of %#x run into each other", l)
	}
}

// Whatever is taken for a rule must forward as that rule does.
func FuzzParse(f *testing.F) {
	for _, r := range samples() {
		raw, _ := r.Flow().MarshalVT()
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		flow := new(pb.Flow)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(raw, flow) != nil {
			return
		}
		if r, ok := rule.Parse(flow); ok && !proto.Equal(r.Flow(), flow) {
			t.Errorf("%v is taken for %v", flow, r.Flow())
		}
	})
}
