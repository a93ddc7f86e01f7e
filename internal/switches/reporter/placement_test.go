package reporter_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestHomesAreSpreadOverSitesAndControllers(t *testing.T) {
	switches := make([]keys.Public[keys.Switch], 6000)
	for i := range switches {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], uint32(i))
		switches[i] = keys.FromSeed[keys.Switch](seed).Public()
	}
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
	for _, n := range []int{4, 7, 13, 31} {
		roster := must.Get(bootstrap.New(network, bootstrap.Options{N: n, Seed: 1})).Plan.Roster()
		for _, convicted := range [][]ident.Member{nil, {2}} {
			load := map[ident.Member]int{}
			for _, key := range switches {
				homes, sites, ids := reporter.Homes(roster, key, convicted), map[string]bool{}, map[ident.Member]bool{}
				for _, m := range homes {
					load[m.ID]++
					sites[m.Site], ids[m.ID] = true, true
				}
				if len(ids) != roster.F()+1 || n > 4 && convicted == nil && len(sites) < 3 {
					t.Fatalf("n=%d: %d homes in %d sites", n, len(ids), len(sites))
				}
				for _, m := range reporter.Homes(roster, key, nil) {
					if slices.Contains(convicted, m.ID) == ids[m.ID] {
						t.Fatalf("n=%d: with %v convicted, controller %d is wrongly kept or left", n, convicted, m.ID)
					}
				}
			}
			// With a home in each site, a site of two among seven takes 7/6 of an equal share.
			fair := len(switches) * (roster.F() + 1) / (n - len(convicted))
			siteLoad, siteSize := map[string]int{}, map[string]int{}
			for _, m := range roster.Members {
				if load[m.ID] > 0 {
					siteLoad[m.Site], siteSize[m.Site] = siteLoad[m.Site]+load[m.ID], siteSize[m.Site]+1
				}
			}
			for _, m := range roster.Members {
				id, got := m.ID, load[m.ID]
				if got > fair*122/100 || got*siteSize[m.Site] > siteLoad[m.Site]*115/100 {
					t.Errorf("n=%d, convicted %v: controller %d is home to %d, and a fair share is %d", n, convicted, id, got, fair)
				}
			}
		}
	}
}

func TestASwitchWithNoHomeInReachTriesEveryControllerInTurn(t *testing.T) {
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
	cluster := must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1}))
	for seed := range byte(20) {
		now, tried := time.Unix(1, 0), map[ident.Member]bool{}
		m := reporter.New(now, reporter.Config{Key: cluster.Switches[0], Lineage: cluster.Lineage(), Seed: [32]byte{seed}})
		for range 5 {
			for _, home := range m.Flush(now).Homes {
				tried[home.ID] = true
			}
			now = now.Add(5 * time.Second)
		}
		if len(tried) != 7 {
			t.Errorf("seed %d: in 20 s it tried only %v", seed, tried)
		}
	}
}
