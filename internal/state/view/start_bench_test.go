package view_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// BenchmarkStartWithServices times the first start of a plan with 200,000 services, and the plan's part in a later one.
func BenchmarkStartWithServices(b *testing.B) {
	net := viewtest.Ring(4096, 1)
	for i := range 200_000 {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(i >> 16), byte(i >> 8), byte(i)}), 24)
		net.Services = append(net.Services, netfile.Service{Name: fmt.Sprint("v", i), Prefix: prefix, From: fmt.Sprint("s", i%4096), To: "s0"})
	}
	n := viewtest.New(b, net)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			view.Genesis(must.Get(plan.ParseGenesis(n.Genesis)))
		}
	})
	b.Run("later", func(b *testing.B) {
		for b.Loop() {
			must.Get(view.FromTree(n.View.Tree(), 0, 0, nil))
		}
	})
}
