package layout

import (
	"strings"
	"testing"
)

func TestReadersReachNoneOfAControllersPackages(t *testing.T) {
	under := func(pkg, dir string) bool { return strings.HasPrefix(pkg+"/", dir+"/") }
	s := readSource(t)
	for pkg := range s {
		if !under(pkg, "client") && !under(pkg, "internal/query") && !under(pkg, "internal/mirror") {
			continue
		}
		for reached, chain := range s.reach(t, pkg) {
			if under(reached, "internal/controller") {
				t.Error(chain)
			}
		}
	}
}
