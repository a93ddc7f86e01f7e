package reconcile_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/reconcile"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const tables = 3

// bridge is one whose tables have limits. It fails the test if a flow comes while an unwanted one stays.
type bridge struct {
	*testing.T
	flows  map[string]openflow.Flow
	meters map[openflow.MeterID]openflow.Meter
	// fastest, unless 0, is the highest rate that a meter may have.
	fastest uint32
	limits  [tables]int
	wanted  map[string]openflow.Flow
	// bundles counts those that were offered.
	bundles int
	// batches has the size of each change of meters.
	batches []int
}

// A flow with this cookie is never taken.
const malformed = 99

func (b *bridge) Apply(changes []openflow.Change, _ ...openflow.Group) error {
	b.bundles++
	next, adds := maps.Clone(b.flows), false
	for _, c := range changes {
		_, replaces := next[c.Key()]
		switch {
		case c.Remove:
			delete(next, c.Key())
		case c.Cookie == malformed || len(c.Others) > 0 && b.meters[1].ID == 0:
			return openflow.Error{Type: 2}
		case !replaces && count(next, c.Table) >= b.limits[c.Table]:
			return openflow.Error{Type: 5, Code: 1}
		default:
			next[c.Key()], adds = c.Flow, true
		}
	}
	if b.flows = next; adds {
		b.wantOnlyWanted()
	}
	return nil
}

func (b *bridge) wantOnlyWanted() {
	for key, f := range b.flows {
		if !f.Equal(b.wanted[key]) {
			b.Fatalf("the bridge keeps %v", f)
		}
	}
}

func (b *bridge) Meters() ([]openflow.Meter, error) {
	return slices.Collect(maps.Values(b.meters)), nil
}

func (b *bridge) ChangeMeters(changes ...openflow.MeterChange) (refusal error) {
	b.batches = append(b.batches, len(changes))
	for _, c := range changes {
		switch _, has := b.meters[c.ID]; {
		case c.Command == openflow.DeleteMeter:
			delete(b.meters, c.ID)
		case has != (c.Command == openflow.ModifyMeter), b.fastest != 0 && c.Rate > b.fastest:
			refusal = openflow.Error{Type: 12}
		default:
			b.meters[c.ID] = c.Meter
		}
	}
	return refusal
}

func count(flows map[string]openflow.Flow, table uint8) (n int) {
	for _, f := range flows {
		if f.Table == table {
			n++
		}
	}
	return n
}

func flow(table, port int, cookie uint64) openflow.Flow {
	return openflow.Flow{Table: uint8(table), Cookie: cookie, Match: openflow.Match{openflow.Exactly(openflow.InPort, uint32(port))}}
}

func newBridge(t *testing.T, limit int) (*bridge, *reconcile.Wanted, *reconcile.Reconciler) {
	b := &bridge{T: t, flows: map[string]openflow.Flow{}, meters: map[openflow.MeterID]openflow.Meter{}, wanted: map[string]openflow.Flow{}, limits: [tables]int{limit, limit, limit}}
	w := reconcile.NewWanted()
	return b, w, reconcile.New(b, w)
}

func TestWhateverIsRefusedNothingUnwantedStaysAndAllThatFitsComes(t *testing.T) {
	const parts = 12
	rng := rand.New(rand.NewPCG(1, 1))
	b, w, r := newBridge(t, parts)
	all, full := map[string][]openflow.Flow{}, 0
	for range 2000 {
		part := rng.IntN(parts)
		name, f := strconv.Itoa(part), flow(rng.IntN(tables), rng.IntN(2*parts), 7)
		switch rng.IntN(6) {
		case 0:
			b.flows[f.Key()] = f
			r.Saw(openflow.Change{Flow: f})
		case 1:
			delete(b.flows, f.Key())
			r.Saw(openflow.Change{Flow: f, Remove: true})
		case 2:
			b.limits[f.Table] = rng.IntN(2 * parts)
		default:
			all[name] = nil
			for table := range rng.IntN(tables + 1) {
				all[name] = append(all[name], flow(table, part+parts*rng.IntN(2), []uint64{1, 2, 3, 4, 5, malformed}[rng.IntN(6)]))
			}
			w.Set(name, all[name])
		}
		clear(b.wanted)
		for _, f := range slices.Concat(slices.Collect(maps.Values(all))...) {
			b.wanted[f.Key()] = f
		}
		r.Retry()
		must.Get(r.Pass())
		b.wantOnlyWanted()
		lacking := map[string]bool{}
		for name, flows := range all {
			for _, f := range flows {
				if _, has := b.flows[f.Key()]; has {
					continue
				}
				if lacking[name] = true; f.Cookie != malformed {
					if full++; count(b.flows, f.Table) < b.limits[f.Table] {
						t.Fatalf("there is room for %v", f)
					}
				}
			}
		}
		if !maps.Equal(r.Lacking(), lacking) {
			t.Fatalf("it says that the bridge lacks %v, and not %v", r.Lacking(), lacking)
		}
	}
	if full == 0 {
		t.Error("no table was ever full")
	}
}

func TestAFullTableCostsFewBundlesAndHoldsUpNoReplacement(t *testing.T) {
	b, w, r := newBridge(t, 100)
	set := func(i int, cookie uint64) {
		f := flow(0, i, cookie)
		b.wanted[f.Key()] = f
		w.Set(fmt.Sprintf("%04d", i), []openflow.Flow{f})
	}
	for i := range 1000 {
		set(i, 1)
	}
	if must.Get(r.Pass()); len(b.flows) != 100 || b.bundles > 25 {
		t.Fatalf("%d bundles laid %d flows", b.bundles, len(b.flows))
	}
	b.bundles = 0
	if set(5, 2); must.Get(r.Pass()).Written != 1 || b.bundles != 1 {
		t.Errorf("a replacement took %d bundles", b.bundles)
	}
}

func TestAMeterComesBackBeforeItsFlowAndGoesAfterIt(t *testing.T) {
	b, w, r := newBridge(t, 1)
	f := flow(0, 1, 1)
	f.Others = []openflow.Instruction{openflow.Metered(1)}
	b.wanted[f.Key()], w.Meters = f, []openflow.Meter{{ID: 1}}
	w.Set("", []openflow.Flow{f})
	for range 2 {
		if result := must.Get(r.Pass()); result.Written != 1 || result.Refusal != nil {
			t.Fatal(result)
		}
		clear(b.meters)
		clear(b.flows)
		r.Saw(openflow.Change{Flow: f, Remove: true})
	}
	must.Get(r.Pass())
	w.Meters = nil
	if w.Set("", nil); must.Get(r.Pass()).Written != 1 || len(b.meters) > 0 {
		t.Error("the meter stays")
	}
}

func TestAPolicerThatTheBridgeWillNotChangeGoes(t *testing.T) {
	b, w, r := newBridge(t, 1)
	f := flow(0, 1, 1)
	f.Others = []openflow.Instruction{openflow.Metered(1)}
	b.wanted[f.Key()], b.fastest = f, 10
	w.Set("rule", []openflow.Flow{f})
	w.Police("rule", openflow.Meter{ID: 1, Rate: 10})
	if result := must.Get(r.Pass()); result.Written != 1 || b.meters[1].ID == 0 {
		t.Fatal(result)
	}
	w.Police("rule", openflow.Meter{ID: 1, Rate: 11})
	if result := must.Get(r.Pass()); result.Refusal == nil || len(b.meters) > 0 {
		t.Fatal("the meter keeps its former rate")
	}
	clear(b.flows)
	r.Saw(openflow.Change{Flow: f, Remove: true})
	if must.Get(r.Pass()); !r.Lacking()["rule"] || len(b.flows) > 0 {
		t.Error("the rule does without its meter")
	}
}

func TestOnlyMetersThatDifferAreWrittenAndThoseAtOnce(t *testing.T) {
	const many = 1000
	b, w, r := newBridge(t, 1)
	for i := range many {
		w.Police(strconv.Itoa(i), openflow.Meter{ID: openflow.MeterID(i + 1), Rate: 10})
	}
	must.Get(r.Pass())
	right := maps.Clone(b.meters)
	r = reconcile.New(b, w)
	must.Get(r.Pass())
	for _, id := range []openflow.MeterID{7, many + 1} {
		b.meters[id] = openflow.Meter{ID: id, Rate: 99}
		r.Saw(openflow.MeterChange{Meter: openflow.Meter{ID: id}})
		must.Get(r.Pass())
	}
	if len(right) != many || !maps.Equal(b.meters, right) || !slices.Equal(b.batches, []int{many, 1, 1}) {
		t.Errorf("batches of %v have left %d meters, and %v", b.batches, len(b.meters), b.meters[7])
	}
}
