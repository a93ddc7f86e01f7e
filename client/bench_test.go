package client_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// BenchmarkReads runs a client and all seven controllers' APIs in one process, on the reference network.
func BenchmarkReads(b *testing.B) {
	w, err := gen.Generate("meridian", 1, gen.Overrides{Seconds: new(1)})
	if err != nil {
		b.Fatal(err)
	}
	c := open(b, standin.New(b, w.Network))
	time.Sleep(3 * time.Second) // The servers prepare their route bounds.
	anySwitch := func() string { return w.Network.Switches[rand.IntN(len(w.Network.Switches))].Name }
	concurrently := func(name string, readers int, read func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetParallelism(max(1, readers/runtime.GOMAXPROCS(0)))
			b.RunParallel(func(more *testing.PB) {
				for more.Next() {
					if err := read(); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
		})
	}
	alone := func(name string, read func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := read(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	route := func(options ...client.ReadOption) func() error {
		return func() error {
			_, err := c.Route(b.Context(), anySwitch(), anySwitch(), options...)
			return err
		}
	}
	alone("route", route())
	concurrently("route/32-readers", 32, route())
	concurrently("route/512-readers", 512, route())
	alone("2048-routes-from-one-controller", func() error {
		pairs := make([]client.Pair, 2048)
		for i := range pairs {
			pairs[i] = client.Pair{Src: anySwitch(), Dst: anySwitch()}
		}
		_, err := c.Routes(b.Context(), pairs, client.From("c1"))
		return err
	})
	alone("switch", func() error {
		_, _, err := c.Switch(b.Context(), anySwitch())
		return err
	})
	alone("link", func() error {
		l := w.Network.Links[rand.IntN(len(w.Network.Links))]
		_, _, err := c.Link(b.Context(), l.A, l.APort)
		return err
	})
	alone("plan", func() error {
		_, _, err := c.Plan(b.Context())
		return err
	})
	alone("network", func() error {
		_, _, err := c.Network(b.Context())
		return err
	})
}

// BenchmarkFirstRouteFromTwoControllers times a new client's first route, for which it must load the network. A proof takes a round trip of 30 ms.
func BenchmarkFirstRouteFromTwoControllers(b *testing.B) {
	for _, preset := range []string{"meridian", "national"} {
		b.Run(preset, func(b *testing.B) {
			network := must.Get(gen.Generate(preset, 1, gen.Overrides{Seconds: new(1)})).Network
			cluster := standin.New(b, network)
			leaveInReach(cluster, 2)
			slowAt(cluster, pbconnect.ViewServiceProveProcedure, 30*time.Millisecond)
			for b.Loop() {
				c := open(b, cluster)
				must.Get(c.Route(b.Context(), network.Switches[0].Name, network.Switches[len(network.Switches)-1].Name))
				c.Close()
			}
		})
	}
}
