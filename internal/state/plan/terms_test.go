package plan_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func TestTermsNeverGrantMoreThanTheySay(t *testing.T) {
	for _, terms := range []string{
		"rate=5", "hand-over", "anywhere,region=west", "region=", "switch=:3", "switch=e1:", "switch=e1:3@0", "switch=e1@", "switch=e1@9-8", "switch=e1@4095",
		"anywhere,prefix=", "anywhere,prefix=10.0.0.1/8", "anywhere,services=0", "anywhere,rate=1,rate=2", "anywhere,vlan=3",
	} {
		if g, err := plan.ParseTerms("shop", strings.Split(terms, ",")); err == nil {
			t.Errorf("%s was taken as %s", terms, plan.Terms(g))
		}
	}
}

func FuzzTerms(f *testing.F) {
	f.Add("region=North East@7,switch=e1:xe-0/0/1:2@100-199,switch=e2,prefix=2001:db8::/32,per_switch=5")
	f.Add("anywhere,hand-over")
	f.Add("hand-over,switch=e1")
	f.Fuzz(func(t *testing.T, text string) {
		g, err := plan.ParseTerms("shop", strings.Split(text, ","))
		if err != nil {
			return
		}
		if again, err := plan.ParseTerms("shop", strings.Split(plan.Terms(g), ",")); err != nil || plan.Terms(again) != plan.Terms(g) || len(again.Sites) != len(g.Sites) {
			t.Errorf("%q reads back as %v, %v", plan.Terms(g), again, err)
		}
	})
}

func FuzzServiceRow(f *testing.F) {
	f.Add("a,10.0.0.0/8,w,e,from_port=1,from_vlan=100,to_port=xe-0/1,to_vlan=7,to_mac=0200.0000.00AB,avoid_switches=y|x,avoid_links=x:1,avoid_ducts=M 4,max_cost=90,diverse_from=b")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := netfile.ParseService(strings.Split(text, ","))
		if again := plan.SpecRow(plan.WireSpec(s)); err == nil && again != s {
			t.Errorf("%+v comes back as %+v", s, again)
		}
	})
}
