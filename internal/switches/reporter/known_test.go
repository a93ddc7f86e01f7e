package reporter_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestARulesReportOvertakesTheOperatorsFlows(t *testing.T) {
	behind := func(flows int) time.Duration {
		w := started(t, 1, 1)
		n, tag := w.nodes[0], w.tag()
		for i := range flows {
			n.setFlow(i, "east")
		}
		detour := rule.Rule{Service: 1, Match: rule.Match{Label: rule.NewLabel(1, false, rule.Cleared, 1, 0)}, Action: rule.Action{Deliver: true}}
		n.do(func(m *reporter.Machine) { m.SetFlow(w.now, must.Get(reporter.NewFlow(detour.Flow())), tag) })
		return w.timeTo(tag)
	}
	// The reports that are already signed must go first, and take one more commit.
	if late := behind(50_000) - 2*behind(0); late > 0 {
		t.Errorf("behind 50,000 flows it waits %v longer", late)
	}
}

func TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond(t *testing.T) {
	cluster := must.Get(bootstrap.New(viewtest.Ring(3, 1), bootstrap.Options{Seed: 1}))
	start, tried := time.Unix(1, 0), map[ident.Member]bool{}
	m := reporter.New(start, reporter.Config{Key: cluster.Switches[0], Lineage: cluster.Lineage()})
	var waited time.Duration
	for ; waited < time.Minute; waited += 100 * time.Millisecond {
		for _, home := range m.Flush(start.Add(waited)).Homes {
			tried[home.ID] = true
		}
		if len(tried) == 7 {
			break
		}
	}
	known.Bug(t, "lost-homes-found-slowly", "the time beyond a second to try every controller", waited-time.Second, 19*time.Second)
}

func TestReplacingAControllerMovesOnlyItsOwnSwitches(t *testing.T) {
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
		for _, old := range reporter.Homes(before, key, nil) {
			if old.ID != gone.ID && !slices.ContainsFunc(homes, func(m *cert.Member) bool { return m.ID == old.ID }) {
				moved++
			}
		}
	}
	known.Bug(t, "eviction-slows-commits", "switches, of 600, that leave a home which stays", moved, switches/2)
}
