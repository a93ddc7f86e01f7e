package plan_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestFindLinksEqualsLinkAt(t *testing.T) {
	for parallel := range 12 {
		p := viewtest.New(t, viewtest.Ring(3, parallel)).Plan
		var searches []plan.LinkSearch
		for sw := range ident.Switch(5) {
			for i := range 39 {
				searches = append(searches, plan.LinkSearch{Switch: sw, Port: fmt.Sprint([]string{"e", "w", ""}[i%3], i/3), Found: true})
			}
		}
		p.FindLinks(searches)
		for _, s := range searches {
			if id, found := p.LinkAt(s.Switch, s.Port); id != s.ID || found != s.Found {
				t.Errorf("%d parallel links: %+v; want %d, %t", parallel, s, id, found)
			}
		}
	}
}
