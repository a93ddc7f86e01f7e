package plan_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestPortsFindTheirOwnLinks(t *testing.T) {
	for _, parallel := range []int{0, 1, 2, 11, 400} { // Among so many, names share their tags.
		p := viewtest.New(t, viewtest.Ring(3, parallel)).Plan
		var searches []plan.LinkSearch
		for sw := range ident.Switch(5) {
			for i := range 3*parallel + 6 {
				searches = append(searches, plan.LinkSearch{Switch: sw, Port: fmt.Sprint([]string{"e", "w", ""}[i%3], i/3), Found: true})
			}
		}
		p.FindLinks(searches)
		for _, s := range searches {
			at := slices.IndexFunc(p.LinksOf(s.Switch), func(id uint32) bool { return p.Link(id).From(s.Switch).Port == s.Port })
			var want uint32
			if at >= 0 {
				want = p.LinksOf(s.Switch)[at]
			}
			if id, found := p.LinkAt(s.Switch, s.Port); id != want || s.ID != want || found != (at >= 0) || s.Found != found {
				t.Errorf("%d parallel links: %+v, and alone %d, %t; want %d, %t", parallel, s, id, found, want, at >= 0)
			}
		}
	}
}
