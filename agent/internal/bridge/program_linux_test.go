package bridge

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/reconcile"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// table is a bridge that takes everything.
type table map[string]openflow.Flow

func (t table) Apply(changes []openflow.Change, _ ...openflow.Group) error {
	for _, c := range changes {
		if t[c.Key()] = c.Flow; c.Remove {
			delete(t, c.Key())
		}
	}
	return nil
}

func (table) Meters() ([]openflow.Meter, error)          { return nil, nil }
func (table) ChangeMeters(...openflow.MeterChange) error { return nil }

func somePorts(screened, blue bool, token byte) pipeline.Switch {
	sw := pipeline.Switch{
		Links:    map[string]pipeline.Link{"east": {Number: 40000, Admit: []pipeline.Token{{2, token}}}, "west": {Number: 40001, Admit: []pipeline.Token{{2}}}},
		Ports:    map[string]pipeline.Port{"red": {Number: 40002}},
		Waypoint: pipeline.Waypoint{Filter: pipeline.Filter{Port: layout.WaypointNumber}},
	}
	if screened {
		sw.Ports["red"] = pipeline.Port{Number: 40002, Screen: pipeline.Filter{Port: layout.IngressNumber}}
	}
	if blue {
		sw.Ports["blue"] = pipeline.Port{Number: 40003}
	}
	return sw
}

func ingress(service uint32, port string, prefix netip.Prefix, hop segment.Adjacency) segment.Rule {
	return segment.Rule{
		Service: service, Payload: segment.Payload{Prefix: prefix}, Ingress: &segment.Circuit{Port: port}, Screen: &segment.Inspection{Tenant: [16]byte{byte(service), byte(service >> 8)}},
		Send: &segment.Send{Leg: segment.Leg{Service: service, Tag: 5}, Hops: segment.Hops{hop}},
	}
}

func setting(items ...segment.Item) update {
	u := newUpdate()
	for _, item := range items {
		u.Set[item.Entry().Key] = item.Entry().Value
	}
	return u
}

func randomItem(rng *rand.Rand) segment.Item {
	port, hop := []string{"red", "blue"}[rng.IntN(2)], segment.Adjacency(1+rng.IntN(2))
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(rng.IntN(3)), byte(rng.IntN(2))}), 8*(1+rng.IntN(3))).Masked()
	r := ingress(uint32(1+rng.IntN(3)), port, prefix, hop)
	switch rng.IntN(8) {
	case 0:
		return pipeline.IDOf(&r).Claim
	case 1:
		return segment.Backup{Failed: hop, Hops: segment.Hops{3, hop + segment.Adjacency(rng.IntN(2))}}
	case 2:
		return segment.Members{Adjacency: 1, Ports: []string{[]string{"east", "west"}[rng.IntN(2)]}}
	case 3:
		r.Payload = segment.Payload{}
	case 4, 5:
		r.Arrival, r.Deliver = &r.Send.Leg, &segment.Delivery{Circuit: *r.Ingress}
		if r.Filter, r.Ingress, r.Screen, r.Send = r.Screen, nil, nil, nil; hop == 1 {
			r.Filter = nil
		}
	}
	return r
}

func TestChangesInPartsGiveWhatAWholeCompilationDoesAndOutliveTheAgent(t *testing.T) {
	rng, path := rand.New(rand.NewPCG(1, 1)), filepath.Join(t.TempDir(), "state")
	log := slog.New(slog.DiscardHandler)
	file, _, err := openState(path, 0, log)
	must.Pass(t, err)
	defer func() { file.close() }()
	p, decided, held, ports := newProgram(pipeline.Tickets{}), segment.Decided{}, table{}, somePorts(true, true, 0)
	r := reconcile.New(held, p.wanted)
	adjacencies := map[segment.Adjacency][]string{}
	for step := range 400 {
		u := newUpdate()
		for range rng.IntN(3) {
			e := randomItem(rng).Entry()
			delete(u.Removed, e.Key)
			if decided[e.Key], u.Set[e.Key] = e.Value, e.Value; rng.IntN(2) == 0 {
				delete(decided, e.Key)
				delete(u.Set, e.Key)
				u.Removed[e.Key] = true
			}
		}
		switch rng.IntN(20) {
		case 0, 1:
			ports = somePorts(rng.IntN(4) > 0, rng.IntN(4) > 0, byte(rng.IntN(2)))
		case 2:
			adjacencies = map[segment.Adjacency][]string{1: {"east", "west"}, segment.Adjacency(2 + rng.IntN(2)): {"east"}}
			u.Adjacencies = adjacencies
		}
		change := state{Update: u}
		if must.Get(p.update(u, ports)) {
			change.Tickets = &p.sw.Tickets
		}
		file.write(change, false, p.state)
		must.Get(r.Pass())

		whole := ports
		whole.Table, whole.Adjacencies, whole.Tickets = decided.Table(), adjacencies, p.sw.Tickets
		want := must.Get(pipeline.Compile(whole))
		if len(held) != len(want.Flows) || len(p.refused) != len(want.Refused) || slices.ContainsFunc(want.Flows, func(f openflow.Flow) bool { return !f.Equal(held[f.Key()]) }) {
			t.Fatalf("step %d: %d flows and %d refusals differ from the %d and %d of %+v", step, len(held), len(p.refused), len(want.Flows), len(want.Refused), whole.Table)
		}
		if step%20 == 19 {
			var kept state
			file.close()
			file, kept, err = openState(path, 0, log)
			must.Pass(t, err)
			p = newProgram(*kept.Tickets)
			must.Get(p.update(kept.Update, ports))
			r = reconcile.New(held, p.wanted)
			r.Reload(func() []openflow.Flow { return slices.Collect(maps.Values(held)) })
			if written := must.Get(r.Pass()).Written; written > 0 || len(p.fresh) > 0 {
				t.Fatalf("step %d: a restart writes %d flows, and flushes the zones %v", step, written, p.fresh)
			}
		}
	}
}

func prefixOf(i int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i)}), 24)
}

// loaded returns a switch with so many rules, and a function that decides one rule and says how many flows that wrote.
func loaded(rules int) (*program, func(segment.Rule) int) {
	p, ports := newProgram(pipeline.Tickets{}), somePorts(true, true, 0)
	r := reconcile.New(table{}, p.wanted)
	decide := func(items ...segment.Item) int {
		must.Get(p.update(setting(items...), ports))
		return must.Get(r.Pass()).Written
	}
	var all []segment.Item
	for i := range rules {
		all = append(all, ingress(uint32(1+i), "red", prefixOf(i), 1))
	}
	decide(all...)
	return p, func(r segment.Rule) int { return decide(r) }
}

func TestARepairReplacesOneFlowAndCompilesNoOtherRule(t *testing.T) {
	p, decide := loaded(50)
	compiler := p.compiler
	if written := decide(ingress(8, "red", prefixOf(7), 2)); written != 1 || p.compiler != compiler {
		t.Errorf("it wrote %d flows", written)
	}
}

func BenchmarkChangeAmong5000Rules(b *testing.B) {
	_, decide := loaded(5000)
	b.Run("repair", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			decide(ingress(8, "red", prefixOf(7), segment.Adjacency(2+i%2)))
		}
	})
	b.Run("another service", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			decide(ingress(uint32(6000+i), "red", prefixOf(7), 1))
		}
	})
	b.Run("all", func(b *testing.B) {
		for b.Loop() {
			loaded(5000)
		}
	})
}

func TestAStateFileGivesOnlyWholeChangesOfThisBoot(t *testing.T) {
	path, log := filepath.Join(t.TempDir(), "state"), slog.New(slog.DiscardHandler)
	file, _, err := openState(path, 0, log)
	must.Pass(t, err)
	if _, _, err := openState(path, 0, log); err == nil {
		t.Error("two agents share the file")
	}
	first := func() state { return state{Update: setting(ingress(1, "red", prefixOf(1), 1))} }
	file.write(state{}, true, first)
	start := file.size()
	file.write(state{Update: setting(ingress(2, "red", prefixOf(2), 1), ingress(3, "red", prefixOf(3), 1))}, false, nil)
	raw := must.Get(os.ReadFile(path))
	file.boot = "another"
	file.write(state{}, true, first)
	file.close()
	want := func(entries int) {
		t.Helper()
		file, kept, err := openState(path, 0, log)
		must.Pass(t, err)
		if file.close(); len(kept.Update.Set) != entries {
			t.Fatalf("it has %d entries, and not %d", len(kept.Update.Set), entries)
		}
	}
	want(0)
	for size := range len(raw) + 1 {
		must.Pass(t, os.WriteFile(path, raw[:size], 0o600))
		switch {
		case size == len(raw):
			want(3)
		case size >= int(start):
			want(1)
		default:
			want(0)
		}
	}
}

func TestAnEntryThatTheBridgeCannotHoldIsReplacedAsIfGoneAndInTheEndGivenUp(t *testing.T) {
	old, next := ingress(1, "red", prefixOf(1), 1).Entry(), ingress(1, "red", prefixOf(1), 2).Entry()
	b := newBook(state{Update: newUpdate()}, nil)
	b.Install([]*pb.Flow{old.Flow()}, nil)
	b.take()
	takes := func(expect uint32) bool {
		set, _ := b.Choose(segment.Change(1, []segment.Step{{Entry: next, Expect: expect}}))
		return len(set) == 1
	}
	if takes(0) || !takes(old.Fingerprint()) {
		t.Error("it heeds no expectation")
	}
	now, unlaid := time.Unix(1, 0), map[string]bool{old.Key: true}
	if b.setUnlaid(now, unlaid); !takes(0) || !takes(old.Fingerprint()) || len(b.take().Removed) > 0 {
		t.Error("an entry that is reported gone cannot be replaced")
	}
	if b.setUnlaid(now.Add(keepUnlaid), unlaid); !b.take().Removed[old.Key] {
		t.Error("it is kept for ever")
	}
	// The room that a newer decision makes must not go to a rule which that no longer wants.
	b.Install([]*pb.Flow{old.Flow()}, nil)
	b.take()
	if b.setUnlaid(now, unlaid); takes(1) || !b.take().Removed[old.Key] {
		t.Error("a step for another state is taken, or the entry outlasts a decision that does not set it")
	}
}

func TestRunRefusesBadSettingsAndWaitsForASwitch(t *testing.T) {
	c := Config{Switch: layout.At(t.TempDir(), "br0"), State: filepath.Join(t.TempDir(), "state")}
	c.Agent.Key, c.Agent.Trust = keys.Generate[keys.Switch](), cert.NewLineage(new(cert.Roster))
	for name, spoil := range map[string]func(*Config){
		"no file":   func(c *Config) { c.State = "" },
		"no folder": func(c *Config) { c.State = filepath.Join(os.DevNull, "state") },
		"slow BFD":  func(c *Config) { c.BFD = time.Hour },
		"no trust":  func(c *Config) { c.Agent.Trust = nil },
	} {
		bad := c
		if spoil(&bad); Run(t.Context(), bad) == nil {
			t.Errorf("it runs with %s", name)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*redial)
	defer cancel()
	if err := Run(ctx, c); err != nil || ctx.Err() == nil {
		t.Errorf("with no Open vSwitch it ends by itself: %v", err)
	}
}
