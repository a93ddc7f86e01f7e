package change_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPreviewCarriesOverOnlyTheWaysThatASearchWouldGive(t *testing.T) {
	const seeds = 600
	narrower := 0
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 4))
		n := sparseNetwork(r)
		for i := range n.Services {
			n.Services[i].AvoidLinks, n.Services[i].AvoidDucts = "", ""
		}
		base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1, N: 4})).Plan
		now, next := time.UnixMicro(base.Founded()), base.Network()
		for range 1 + r.IntN(2) {
			switch i := r.IntN(len(next.Links)); r.IntN(6) {
			case 0:
				next.Links = slices.Delete(next.Links, i, i+1)
			case 1:
				next.Links = append(next.Links, netfile.Link{A: name(0), APort: fmt.Sprint("0.", r.Int32()), B: name(1 + r.IntN(3)), BPort: fmt.Sprint(r.Int32()), Cost: 1})
			case 2, 3:
				next.Links[i].Cost = 1 + r.Uint32N(5)
			case 4:
				next.Switches[1].Role = netfile.Firewall
			case 5:
				next.Policies = next.Policies[:len(next.Policies)/2]
			}
		}
		d := change.NewDraft(base)
		d.SetNetwork(next)
		p, err := d.Finish("")
		if errors.Is(err, change.ErrEmpty) {
			p, err = change.Drain(base, now, n.Links[0].Ends()[0], time.Hour, "")
		}
		must.Pass(t, err)
		if seed%2 == 0 {
			p.Cabling = weather{shut: map[uint32]bool{1: seed%4 == 0}, absent: map[ident.Switch]bool{1: true, 2: true}}.cabling(base)
		}
		if change.CheckAtlases(t, p, now) {
			narrower++
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if narrower < seeds/3 || narrower == seeds {
		t.Errorf("%d of %d changes only narrowed or widened the network", narrower, seeds)
	}
}
