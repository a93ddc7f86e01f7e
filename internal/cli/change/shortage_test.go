package change_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestRepairsOnPaperAreLawfulAndKeepWithinTheCapacities(t *testing.T) {
	const mega = 1_000_000
	many, hemmed := 0, 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 5))
		n := sparseNetwork(r)
		for i := range 60 {
			ends := r.Perm(len(n.Switches))
			n.Services = append(n.Services, netfile.Service{Name: fmt.Sprint("w", i), Prefix: netip.MustParsePrefix(fmt.Sprintf("11.%d.0.0/16", i)), From: name(ends[0]), To: name(ends[1])})
		}
		for i := range n.Services {
			n.Services[i].Bandwidth = netfile.Rate(r.IntN(10)) * mega
		}
		for i := range n.Links {
			n.Links[i].Capacity = netfile.Rate(r.IntN(5)) * 30 * mega
		}
		m, h := change.CheckRepairs(t, must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1, N: 4})).Plan)
		if many, hemmed = many+m, hemmed+h; t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if many < 100 || hemmed < 100 {
		t.Errorf("only %d failures broke many paths, and %d services were hemmed in", many, hemmed)
	}
}
