package placement

import (
	"fmt"
	"testing"
)

func from(counts []int) Placement {
	p := Placement{}
	for i, count := range counts {
		p[fmt.Sprint("dc", i+1)] = count
	}
	return p
}

func TestSevenInThreeSites(t *testing.T) {
	want := "Losing dc1 would stop writes. Controllers placed 2+2+2+1 or 3+3+3 would survive the loss of any site. For 3 sites, 3+3+3 is recommended."
	if got := from([]int{3, 2, 2}).String(); got != want {
		t.Fatal(got)
	}
}

func TestAdviceIsSafe(t *testing.T) {
	for n := 4; n <= 31; n++ {
		for sites := 1; sites <= n; sites++ {
			for _, counts := range from(Spread(n, sites)).Safe() {
				advised := from(counts)
				if len(advised.Fatal()) > 0 || sized(advised.size()).F() < sized(n).F() {
					t.Errorf("%d in %d sites: advised %v", n, sites, counts)
				}
			}
		}
	}
}
