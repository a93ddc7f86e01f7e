package change_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// sparseNetwork has spurs, rings, parallel links, ducts and policies, and services of every kind.
func sparseNetwork(r *rand.Rand) *netfile.Network {
	n, size := new(netfile.Network), 4+r.IntN(8)
	roles := []netfile.Role{netfile.Edge, netfile.Edge, netfile.Firewall, netfile.NAT}
	for i := range size {
		n.Switches = append(n.Switches, netfile.Switch{Name: name(i), Region: fmt.Sprint("r", i%2), Role: roles[r.IntN(len(roles))]})
	}
	n.Switches[0].Role, n.Switches[size-1].Role = netfile.Firewall, netfile.NAT
	for i := range 4 {
		if via := []netfile.Role{"", "", "", "firewall", "nat", "firewall;nat"}[r.IntN(6)]; via != "" {
			n.Policies = append(n.Policies, netfile.Policy{FromRegion: fmt.Sprint("r", i/2), ToRegion: fmt.Sprint("r", i%2), Via: via})
		}
	}
	for i := range size + r.IntN(2*size) {
		ends, port := r.Perm(size), fmt.Sprint(i)
		ducts := []netfile.Ducts{"", "", "", "", "a", "b", "c", "a;c"}[r.IntN(8)]
		n.Links = append(n.Links, netfile.Link{A: name(ends[0]), APort: port, B: name(ends[1]), BPort: port, Cost: 1 + r.Uint32N(4), Ducts: ducts})
	}
	for i := range 12 {
		ends := r.Perm(size)
		s := netfile.Service{Name: fmt.Sprint("v", i), Prefix: netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", i)), From: name(ends[0]), To: name(ends[min(1, r.IntN(8))])}
		switch l := n.Links[r.IntN(len(n.Links))]; r.IntN(8) {
		case 0, 1:
			s.MaxCost = 1 + r.Uint64N(12)
		case 2:
			s.AvoidSwitches = netfile.List(name(ends[2]))
		case 3:
			s.AvoidLinks, s.AvoidDucts = netfile.List(l.A+":"+l.APort), netfile.List(l.Ducts)
		case 4:
			s.Line, s.Prefix, s.To, s.FromPort, s.ToPort = true, netip.Prefix{}, name(ends[1]), s.Name, s.Name
		}
		if i%4 == 1 && !s.Line && !n.Services[i-1].Line {
			other := &n.Services[i-1]
			if s.DiverseFrom, other.DiverseFrom = other.Name, s.Name; r.IntN(2) == 0 {
				s.From, s.To, s.AvoidSwitches = other.From, other.To, ""
			}
		}
		n.Services = append(n.Services, s)
	}
	return n
}

// weather is what has befallen a network.
type weather struct {
	down, shut map[uint32]bool
	absent     map[ident.Switch]bool
}

func (w weather) cabling(p *plan.Plan) *change.Cabling {
	var live client.Network
	conditions := map[string]client.Conditions{}
	for sw := range ident.Switch(p.NumSwitches()) {
		c := client.Conditions{Forwards: true}
		for _, id := range p.LinksOf(sw) {
			if l := p.Link(id); w.shut[id] && sw == [...]ident.Switch{l.A, l.B}[id%2] { // One end shuts it both ways.
				c.Faults = append(c.Faults, client.Fault{Kind: "no_room", Port: p.Link(id).From(sw).Port})
			}
		}
		conditions[p.Switch(sw).Name], live.Switches = c, append(live.Switches, &client.Switch{Name: p.Switch(sw).Name, Absent: w.absent[sw]})
	}
	for id := range uint32(p.NumLinks()) {
		l := p.Link(id)
		live.Links = append(live.Links, &client.Link{A: p.Switch(l.A).Name, APort: l.APort, B: p.Switch(l.B).Name, BPort: l.BPort, Up: !w.down[id], PlanCost: true})
	}
	return change.CablingOf(p, live, conditions, client.AsOf{})
}

// ways searches for every service, on a network that is built anew without some links and switches.
func (w weather) ways(p *plan.Plan, failed []uint32, dead ...ident.Switch) map[string]lawful.Way {
	table := costs.New(p.NumLinks()).Edit()
	for id := range uint32(p.NumLinks()) {
		if l := p.Link(id); !w.down[id] && !w.shut[id] && !slices.Contains(failed, id) && !lawful.IsDrained(p, id, p.Founded()) {
			table.Set(id, l.Floor)
			table.SetUnvouched(id, w.absent[l.A] && w.absent[l.B])
		}
	}
	n := lawful.Network{Plan: p, Router: must.Get(route.New(p.Topology())).At(table.Table())}
	alive := slices.DeleteFunc(slices.Clone(p.Services()), func(s plan.Service) bool { return slices.Contains(dead, s.From) })
	ways := map[string]lawful.Way{}
	for i, way := range n.Routes(alive) {
		ways[alive[i].Name] = way
	}
	return ways
}

// byBruteForce returns what each failure loses and unpairs, by its kind and name, and who has no route.
func (w weather) byBruteForce(p *plan.Plan) (all map[string][2][]string, unrouted []string) {
	all, unrouted = map[string][2][]string{}, []string{}
	were := w.ways(p, nil)
	try := func(failure string, links []uint32, dead ...ident.Switch) {
		var lost, unpaired []string
		are := w.ways(p, links, dead...)
		for name, was := range were {
			if was.Found && !are[name].Found {
				lost = append(lost, name)
			}
			if s, _ := p.Service(name); are[name].Unpaired && was.Found && were[s.DiverseFrom()].Found {
				unpaired = append(unpaired, name)
			}
		}
		if len(lost) > 0 {
			all[failure] = [2][]string{slices.Sorted(slices.Values(lost)), slices.Sorted(slices.Values(unpaired))}
		}
	}
	for id := range uint32(p.NumLinks()) {
		l, risk := p.Link(id), p.Risk(id)
		try("link "+p.LinkText(l), []uint32{id})
		if sharing := slices.DeleteFunc(slices.Clone(p.LinksOf(l.A)), func(other uint32) bool { return !risk.Shares(new(p.Risk(other))) }); risk.Ducts == "" && len(sharing) > 1 {
			try("duct "+p.Switch(l.A).Name+" - "+p.Switch(l.B).Name, sharing)
		}
	}
	for _, duct := range []string{"a", "b", "c"} {
		try("duct "+duct, p.LinksIn(duct))
	}
	for sw := range ident.Switch(p.NumSwitches()) {
		try("switch "+p.Switch(sw).Name, p.LinksOf(sw), sw)
	}
	for name, was := range were {
		if !was.Found {
			unrouted = append(unrouted, name)
		}
	}
	slices.Sort(unrouted)
	return all, unrouted
}

func TestSimulationAgreesWithASearchForEveryServiceAfterEveryFailure(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 3))
		n := sparseNetwork(r)
		p := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1, N: 4})).Plan
		now := time.UnixMicro(p.Founded())
		if target := n.Links[0].Ends()[0]; seed%3 == 0 {
			p = must.Get(change.Drain(p, now, netfile.Port{Switch: target.Switch, Name: target.Name[:seed%2]}, time.Hour, "")).Next
		}
		w := weather{map[uint32]bool{}, map[uint32]bool{}, map[ident.Switch]bool{}}
		for id := range uint32(p.NumLinks()) {
			w.down[id], w.shut[id], w.absent[p.Link(id).A] = r.IntN(12) == 0, r.IntN(12) == 0, seed%4 == 0 && r.IntN(2) == 0
		}
		want, unrouted := w.byBruteForce(p)
		kinds := change.FailureKinds
		if seed%5 == 0 {
			kinds = kinds[seed%3:][:1]
		}
		result := must.Get(change.Simulate(t.Context(), p, w.cabling(p), nil, now, kinds))
		for i, f := range result.Failures {
			failure := fmt.Sprint(f.Kind, " ", f.Name)
			if got := [2][]string{f.Lost, f.Unpaired}; !reflect.DeepEqual(got, want[failure]) || !slices.Contains(kinds, f.Kind) {
				t.Errorf("seed %d: %s loses and unpairs %v, and by search %v", seed, failure, got, want[failure])
			}
			if i > 0 && len(f.Lost) > len(result.Failures[i-1].Lost) {
				t.Errorf("seed %d: %s is out of order", seed, failure)
			}
			delete(want, failure)
			seen[string(f.Kind)]++
			seen["unpaired"] += len(f.Unpaired)
		}
		for failure, lost := range want {
			if slices.ContainsFunc(kinds, func(kind change.FailureKind) bool { return failure[:len(kind)] == string(kind) }) {
				t.Errorf("seed %d: %s is left out, and loses %v", seed, failure, lost[0])
			}
		}
		if seen["unrouted"] += len(unrouted); !slices.Equal(result.Unrouted, unrouted) {
			t.Errorf("seed %d: %v have no route, and by search %v", seed, result.Unrouted, unrouted)
		}
	}
	for _, what := range []string{"link", "duct", "switch", "unpaired", "unrouted"} {
		if seen[what] < 100 {
			t.Errorf("only %d cases were %s", seen[what], what)
		}
	}
}
