package reporter_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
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

func TestReplacingAControllerMovesNoSwitchBetweenThoseThatStay(t *testing.T) {
	const switches = 600
	before := must.Get(bootstrap.New(viewtest.Ring(3, 1), bootstrap.Options{Seed: 1})).Plan.Roster()
	gone := before.Members[3]
	successor := gone
	successor.ID = 8
	after := &cert.Roster{Members: append(slices.Delete(slices.Clone(before.Members), 3, 4), successor)}
	moved := 0
	for i := range uint32(switches) {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], i)
		key := keys.FromSeed[keys.Switch](seed).Public()
		homes := reporter.Homes(after, key, nil)
		has := func(id ident.Member) bool {
			return slices.ContainsFunc(homes, func(m *cert.Member) bool { return m.ID == id })
		}
		for _, old := range reporter.Homes(before, key, nil) {
			if old.ID != gone.ID && !has(old.ID) && (old.Site != gone.Site || !has(successor.ID)) {
				moved++
			}
		}
	}
	if moved > 0 {
		t.Errorf("%d switches, of %d, leave a home which stays for another", moved, switches)
	}
}
