package rule_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func FuzzParseGuard(f *testing.F) {
	all := rule.Everywhere(false)
	for _, g := range []rule.Guard{rule.Bar(rule.Attachment{Port: "p", VLAN: 7}, all), rule.Pass(9, all, 3), rule.Refusal(9, true)} {
		if got, ok := rule.ParseGuard(g.Flow()); !ok || got != g {
			f.Errorf("%+v became %+v", g, got)
		}
		wire, _ := g.Flow().MarshalVT()
		f.Add(wire)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		flow := new(pb.Flow)
		if flow.UnmarshalVT(wire) != nil {
			return
		}
		if g, ok := rule.ParseGuard(flow); ok && (g.Service > rule.MaxService || g.From.VLAN > rule.MaxVLAN) {
			t.Errorf("%v is taken for %+v", flow, g)
		}
	})
}
