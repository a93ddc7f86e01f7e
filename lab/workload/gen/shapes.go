package gen

import "github.com/cairn-sdn/cairn/internal/state/netfile"

// Shapes are the reference storm on networks of the reference size that are hard to route in, each in
// its own way.
var Shapes = []Preset{
	shape("dear-10", "real costs up to 10% over their floors", carrier, dearer(10)),
	shape("dear-50", "real costs up to 50% over their floors", carrier, dearer(50)),
	shape("dear-200", "real costs up to 200% over their floors", carrier, dearer(200)),
	shape("unpriced", "every floor is 1, as after an import without costs", carrier, (*topology).dropFloors),
	shape("hops", "every link costs 1", carrier, (*topology).equalCosts),
	shape("unlit-20", "20 planned links between regions are not yet lit", carrier, unlit(20)),
	shape("unlit-100", "100 planned links between regions are not yet lit", carrier, unlit(100)),
	shape("split", "cut in two", carrier, cutTrunks(func(a, b, regions int) bool { return a < regions/2 != (b < regions/2) })),
	shape("islands", "every region is cut off", carrier, cutTrunks(func(_, _, _ int) bool { return true })),
	shape("one-region", "a quarter of the trunks are cut, and the plan has one region", carrier,
		cutTrunks(func(a, b, _ int) bool { return (a+b)%4 == 0 }), (*topology).mergeRegions),
	shape("ruins", "30% of the links are cut", carrier, (*topology).ruin),
	shape("firewalls", "every sixth switch is a firewall", carrier, (*topology).manyFirewalls),
	shape("no-firewall", "no firewall is in reach", carrier, (*topology).cutFirewalls),
	shape("leaf-spine", "12 leaf-spine sites with equal costs", leafSpine),
	shape("grid", "a grid of bundles with equal costs", grid),
	shape("lattice", "a grid of single links with equal costs", lattice),
	shape("mesh", "a geometric mesh", mesh),
	shape("mesh-dear", "a geometric mesh with real costs up to 50% over their floors", mesh, dearer(50)),
	shape("far-firewalls", "a geometric mesh with only three firewalls", mesh, (*topology).fewFirewalls),
	shape("random", "a random graph, which has no hierarchy and no small cuts", random),
}

func shape(name, about string, steps ...func(*topology)) Preset {
	p := meridian
	p.Name, p.About, p.steps = name, about, steps
	return p
}

func dearer(percent uint32) func(*topology) {
	return func(t *topology) {
		for i, l := range t.net.Links {
			t.usual[i] = l.Cost + t.rng.Uint32N(l.Cost*percent/100+1)
		}
	}
}

func (t *topology) dropFloors() {
	for i := range t.net.Links {
		t.net.Links[i].Cost = 1
	}
}

func (t *topology) equalCosts() {
	for i := range t.net.Links {
		t.net.Links[i].Cost, t.usual[i] = 1, 1
	}
}

// unlit plans express links, which would be the best way between their regions if they worked.
func unlit(count int) func(*topology) {
	return func(t *topology) {
		for added := 0; added < count; {
			a, b := pick(t.rng, t.pops).switches[0], pick(t.rng, t.pops).switches[0]
			if t.regionOf(a) != t.regionOf(b) {
				t.link(a, b)
				t.usual[len(t.usual)-1], added = dark, added+1
			}
		}
	}
}

func (t *topology) cutWhere(cut func(a, b int) bool) {
	for i, ends := range t.ends {
		if cut(ends[0], ends[1]) {
			t.usual[i] = dark
		}
	}
}

// cutTrunks cuts the links between some pairs of regions.
func cutTrunks(between func(a, b, regions int) bool) func(*topology) {
	return func(t *topology) {
		t.cutWhere(func(a, b int) bool {
			return t.regionOf(a) != t.regionOf(b) && between(t.regionOf(a), t.regionOf(b), len(t.regions))
		})
	}
}

func (t *topology) ruin() { t.cutWhere(func(_, _ int) bool { return t.rng.IntN(100) < 30 }) }

func (t *topology) isFirewall(sw int) bool { return t.net.Switches[sw].Role == netfile.Firewall }

func (t *topology) cutFirewalls() {
	t.cutWhere(func(a, b int) bool { return t.isFirewall(a) || t.isFirewall(b) })
}

func (t *topology) mergeRegions() {
	t.regions = t.regions[:1]
	for i := range t.net.Switches {
		t.net.Switches[i].Region = t.regions[0]
	}
}

func (t *topology) manyFirewalls() {
	for sw := 5; sw < len(t.net.Switches); sw += 6 {
		t.net.Switches[sw].Role = netfile.Firewall
	}
}

func (t *topology) fewFirewalls() {
	for sw := range t.net.Switches {
		if t.isFirewall(sw) {
			t.net.Switches[sw].Role = netfile.Edge
		}
	}
	for range 3 {
		t.net.Switches[pick(t.rng, t.edges)].Role = netfile.Firewall
	}
}
