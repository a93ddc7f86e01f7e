package plan_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var somePorts = []string{"l", "r", "1", "10", "2", "xe-0/0/1"}

// randomEdit is often invalid.
func randomEdit(r *rand.Rand, p *plan.Plan) *pb.PlanEdit {
	sw := func() uint32 { return r.Uint32N(uint32(p.NumSwitches())) }
	port := func() string { return somePorts[r.IntN(len(somePorts))] }
	region := func() string { return []string{"west", "west coast", "east"}[r.IntN(3)] }
	e := new(pb.PlanEdit)
	for range 1 + r.IntN(2) {
		switch r.IntN(12) {
		case 0:
			s := &pb.PlanSwitchEdit{Name: fmt.Sprint("s", r.IntN(12)), Region: region(), Role: string(netfile.Roles[r.IntN(4)]), Revoke: r.IntN(4) == 0}
			if r.IntN(2) == 0 {
				s.Key, s.Position = publicKey(r.Int()), &pb.PlanPosition{Lat: r.Float64()}
			}
			e.Switches = append(e.Switches, s)
		case 1, 2, 3:
			e.Wire = append(e.Wire, &pb.PlanLink{A: sw(), APort: port(), B: sw(), BPort: port(), Floor: 1 + r.Uint32N(9)})
		case 4:
			e.Unwire = append(e.Unwire, &pb.PlanPort{Switch: sw(), Port: port()})
		case 5:
			e.Policies = append(e.Policies, &pb.PlanPolicy{FromRegion: region(), ToRegion: region(), ViaRole: []string{"", "core", "firewall"}[r.IntN(3)]})
		case 6:
			prefix := [][]byte{nil, {10, 0, 0, 0, 8}}[r.IntN(2)]
			e.Services = append(e.Services, &pb.PlanService{Name: fmt.Sprint("v", r.IntN(3)), Prefix: prefix, From: sw(), To: sw()})
		case 7:
			e.Access = append(e.Access, &pb.PlanAccess{Key: publicKey(r.IntN(3)), Role: plan.AccessRole(r.IntN(3)), Name: region()})
		case 8:
			e.Drains = append(e.Drains, drain(p, ident.Switch(sw()), []string{"", port()}[r.IntN(2)]).Drains...)
		case 9:
			e.Undrain = append(e.Undrain, &pb.PlanPort{Switch: sw()})
		case 10:
			e.Promise = plan.WirePromise(plan.DefaultLatency, r.IntN(12))
		case 11:
			e.Roster = roster(p, func(x *pb.Roster) { x.Members = append(x.Members[r.IntN(2):], member(int(p.NextMember()))) }).Roster
		}
	}
	return e
}

// A controller that restarts loads its plan from records, and must go on exactly as the others do.
func TestRandomHistoriesAgreeWithTheirRecords(t *testing.T) {
	c, applied := ring(1), 0
	for seed := range uint64(20) {
		r, p, stored := rand.New(rand.NewPCG(seed, 0)), c.Plan, collect(c.Plan)
		wires := wiresOf(p)
		for range 100 {
			edit := randomEdit(r, p)
			change, err := c.Sign(p, edit)
			if err != nil {
				continue
			}
			applied++
			restarted := must.Get(plan.FromRecords(stored.all()))
			if err := restarted.VerifyChange(change.Bytes()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			next, twin := must.Get(p.Apply(change.Bytes())), must.Get(restarted.Apply(change.Bytes()))
			for key, value := range plan.Diff(p, next) {
				if stored[string(key)] = value; value == nil {
					delete(stored, string(key))
				}
			}
			if !maps.EqualFunc(stored, collect(next), bytes.Equal) || !maps.EqualFunc(stored, collect(twin), bytes.Equal) {
				t.Fatalf("seed %d: the records differ after %v", seed, edit)
			}
			loaded := must.Get(plan.FromRecords(next.Records()))
			if !reflect.DeepEqual(loaded.Topology(), next.Topology()) || loaded.Layout() != next.Layout() || loaded.Content() != next.Content() {
				t.Fatalf("seed %d: the loaded plan differs after %v", seed, edit)
			}
			if next.Layout() == p.Layout() && !reflect.DeepEqual(next.Topology(), p.Topology()) {
				t.Fatalf("seed %d: the layout missed %v", seed, edit)
			}
			wires.apply(edit)
			if !maps.Equal(wires, wiresOf(next)) {
				t.Fatalf("seed %d: after %v the wiring is %v, not %v", seed, edit, wiresOf(next), wires)
			}
			checkIndexes(t, next, stored)
			p = next
		}
	}
	if applied < 500 {
		t.Errorf("only %d edits applied", applied)
	}
}

type end struct {
	sw   ident.Switch
	port string
}

// model is the wiring, kept the plain way.
type model map[end]plan.Wire

func (m model) apply(edit *pb.PlanEdit) {
	for _, gone := range edit.Unwire {
		at := end{ident.Switch(gone.Switch), gone.Port}
		if w, ok := m[at]; ok {
			delete(m, end{w.Peer, w.PeerPort})
			delete(m, at)
		}
	}
	for _, l := range edit.Wire {
		a, b := ident.Switch(l.A), ident.Switch(l.B)
		m[end{a, l.APort}] = plan.Wire{Port: l.APort, Peer: b, PeerPort: l.BPort, Floor: l.Floor}
		m[end{b, l.BPort}] = plan.Wire{Port: l.BPort, Peer: a, PeerPort: l.APort, Floor: l.Floor}
	}
}

func wiresOf(p *plan.Plan) model {
	m := model{}
	for sw := range ident.Switch(p.NumSwitches()) {
		for _, port := range somePorts {
			if id, ok := p.LinkAt(sw, port); ok {
				m[end{sw, port}] = p.Link(id).From(sw)
			}
		}
	}
	return m
}

func checkIndexes(t *testing.T, p *plan.Plan, stored records) {
	t.Helper()
	for sw := range ident.Switch(p.NumSwitches()) {
		var want []plan.Wire
		for _, id := range p.LinksOf(sw) {
			want = append(want, p.Link(id).From(sw))
		}
		s := must.Get(plan.DecodeSwitch(stored[string(plan.EnrolmentKey(sw))]))
		if !slices.Equal(must.Get(plan.DecodeWiring(stored[string(plan.WiringKey(sw))])), want) || must.Get(plan.DecodeName(stored[string(plan.NameKey(s.Name))])) != sw {
			t.Fatalf("the records of switch %d do not say what the plan does", sw)
		}
	}
}

func FuzzEdit(f *testing.F) {
	c, r := ring(1), rand.New(rand.NewPCG(1, 0))
	for range 40 {
		f.Add(must.Get(randomEdit(r, c.Plan).MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		edit := new(pb.PlanEdit)
		if edit.UnmarshalVT(raw) != nil {
			return
		}
		change, err := c.Plan.NewChange(edit, "")
		if err != nil {
			return
		}
		next := must.Get(c.Plan.Apply(change.Bytes()))
		if loaded, err := plan.FromRecords(next.Records()); err != nil || !maps.EqualFunc(collect(loaded), collect(next), bytes.Equal) {
			t.Fatalf("the plan does not load again: %v", err)
		}
	})
}

func FuzzSigned(f *testing.F) {
	c := ring(1)
	valid := must.Get(c.Sign(c.Plan, rekey("s0", publicKey(1))))
	f.Add(c.Genesis)
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if p, err := plan.ParseGenesis(raw); err == nil && p.Cluster() != c.Plan.Cluster() {
			t.Fatal("a founding plan that nobody signed was accepted")
		}
		if c.Plan.VerifyChange(raw) == nil && must.Get(plan.ParseChange(raw)).Digest() != valid.Digest() {
			t.Fatal("a change that nobody signed was accepted")
		}
		_, _ = c.Plan.Apply(raw)
	})
}

func FuzzRecords(f *testing.F) {
	stored := collect(ring(1).Plan)
	for key, value := range stored.all() {
		f.Add(key, value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		altered := maps.Clone(stored)
		altered[string(key)] = value
		if p, err := plan.FromRecords(altered.all()); err == nil && len(p.Topology().Links) != p.NumLinks() {
			t.Fatal("the plan is not whole")
		}
	})
}
