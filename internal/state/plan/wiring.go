package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Link is a planned link. A is less than B.
type Link struct {
	A, B         ident.Switch
	APort, BPort string
	// Floor is the least that the link may cost and still be used.
	Floor uint32
}

// Wire is a planned link as one of its ends sees it.
type Wire struct {
	Port     string
	Peer     ident.Switch
	PeerPort string
	Floor    uint32
}

// From returns the link as its end at sw sees it.
func (l Link) From(sw ident.Switch) Wire {
	if sw == l.A {
		return Wire{l.APort, l.B, l.BPort, l.Floor}
	}
	return Wire{l.BPort, l.A, l.APort, l.Floor}
}

// Link returns the link that w is, given whose wire it is.
func (w Wire) Link(sw ident.Switch) Link {
	if sw < w.Peer {
		return Link{sw, w.Peer, w.Port, w.PeerPort, w.Floor}
	}
	return Link{w.Peer, sw, w.PeerPort, w.Port, w.Floor}
}

// wiring holds links in flat arrays with no pointer, so the garbage collector never walks them.
type wiring struct {
	ports []string     // Every port name once, sorted.
	links []packedLink // Ordered by a, then aPort.
	// Switch s has the links adjacent[first[s]:first[s+1]], ordered by its own ports' names.
	first, adjacent []uint32
	// tags has a hash of the port's name beside each of adjacent, so that finding a port seldom reads another's link.
	tags []byte
	// ducted has the links of each duct, once that is asked for.
	ducted  map[string][]uint32
	ducting sync.Once
	// capacities has that of each link, likewise.
	capacities []Rate
	limiting   sync.Once
}

// packedLink names ports by their place in a list.
type packedLink struct {
	a, b                ident.Switch
	aPort, bPort, floor uint32
}

func (l *packedLink) portAt(sw ident.Switch) uint32 {
	if sw == l.a {
		return l.aPort
	}
	return l.bPort
}

// NumLinks returns the number of planned links.
func (p *Plan) NumLinks() int { return len(p.wiring.links) }

// Link returns the link with an id below NumLinks. Ids follow the order of A and then APort, so
// they depend on the wiring alone, and may all change when it does.
func (p *Plan) Link(id uint32) Link { return p.wiring.link(id) }

// LinksOf returns the ids of a switch's links, in the order of its ports' names.
func (p *Plan) LinksOf(sw ident.Switch) []uint32 { return p.wiring.of(sw) }

// SameWiring reports whether q shares p's wiring, so that link ids, floors, ducts and capacities mean the same in
// both. It takes no time, and may say false of equal wirings that were loaded apart.
func (p *Plan) SameWiring(q *Plan) bool { return p.wiring == q.wiring }

func (w *wiring) link(id uint32) Link {
	l := &w.links[id]
	return Link{l.a, l.b, w.ports[l.aPort], w.ports[l.bPort], l.floor}
}

func (w *wiring) of(sw ident.Switch) []uint32 {
	if int(sw)+1 >= len(w.first) {
		return nil
	}
	return slices.Clip(w.adjacent[w.first[sw]:w.first[sw+1]])
}

func (p *Plan) noLink(sw ident.Switch, port string) error {
	if s := p.Switch(sw); s != nil {
		return fmt.Errorf("the plan has no link at port %.80q of %s", port, s.Name)
	}
	return fmt.Errorf("there is no switch number %d", sw)
}

func (p *Plan) editWiring(edit *pb.PlanEdit) error {
	if len(edit.Unwire)+len(edit.Wire) == 0 {
		return nil
	}
	old := &Plan{parts: p.parts}
	if err := cmp.Or(p.editDucts(edit), p.editCapacities(edit)); err != nil {
		return err
	}
	gone := make([]bool, p.NumLinks())
	for _, end := range edit.Unwire {
		id, ok := p.LinkAt(ident.Switch(end.Switch), end.Port)
		if !ok {
			return p.noLink(ident.Switch(end.Switch), end.Port)
		}
		gone[id] = true
	}
	b := newWiringBuilder(len(gone) + len(edit.Wire))
	for id := range gone {
		if !gone[id] {
			b.add(p.Link(uint32(id)))
		}
	}
	for _, l := range edit.Wire {
		b.add(Wire{l.APort, ident.Switch(l.B), l.BPort, l.Floor}.Link(ident.Switch(l.A)))
	}
	var err error
	if p.wiring, err = b.build(p.switches.list); err == nil {
		p.keepLostNames(old, edit)
	}
	return err
}

// wiringBuilder takes links in any order.
type wiringBuilder struct {
	numbers map[string]uint32
	ports   []string
	links   []packedLink
}

func newWiringBuilder(links int) *wiringBuilder {
	return &wiringBuilder{numbers: map[string]uint32{}, links: make([]packedLink, 0, links)}
}

func (b *wiringBuilder) add(l Link) {
	if len(b.links) == cap(b.links) { // Append would grow a long list by a quarter, and so copy it five times over.
		b.links = slices.Grow(b.links, len(b.links))
	}
	b.links = append(b.links, packedLink{l.A, l.B, b.number(l.APort), b.number(l.BPort), l.Floor})
}

func (b *wiringBuilder) number(port string) uint32 {
	n, ok := b.numbers[port]
	if !ok {
		n, port = uint32(len(b.ports)), strings.Clone(port)
		b.numbers[port], b.ports = n, append(b.ports, port)
	}
	return n
}

// build checks the links and lays them out, in time linear in their number.
func (b *wiringBuilder) build(switches []*Switch) (*wiring, error) {
	if err := cmp.Or(b.check(switches), b.sortPorts()); err != nil {
		return nil, err
	}
	w := &wiring{ports: b.ports, links: make([]packedLink, 0, len(b.links))}
	// End 2i is the lower end of link i, and 2i+1 the higher. Each carries its switch, so that sorting reads memory in order.
	type end struct{ number, sw uint32 }
	byPort, sorted := make([]end, 2*len(b.links)), make([]uint32, 2*len(b.links))
	countingSort(len(byPort), len(b.ports), func(i int) uint32 {
		l := &b.links[i/2]
		return [2]uint32{l.aPort, l.bPort}[i%2]
	}, func(i int, place uint32) {
		l := &b.links[i/2]
		byPort[place] = end{uint32(i), uint32([2]ident.Switch{l.a, l.b}[i%2])}
	})
	w.first = countingSort(len(byPort), len(switches), func(i int) uint32 { return byPort[i].sw }, func(i int, place uint32) { sorted[place] = byPort[i].number })
	ids := make([]uint32, len(b.links)) // A link's lower end comes first, and gives it its id.
	for i, number := range sorted {
		if number%2 == 0 {
			ids[number/2] = uint32(len(w.links))
			w.links = append(w.links, b.links[number/2])
		}
		sorted[i] = ids[number/2]
	}
	w.adjacent = sorted
	w.tagPorts()
	return w, w.checkPorts(switches)
}

func (b *wiringBuilder) check(switches []*Switch) error {
	for _, l := range b.links {
		switch {
		case int(l.b) >= len(switches):
			return fmt.Errorf("there is no switch number %d", l.b)
		case l.a == l.b:
			return fmt.Errorf("a link joins %s to itself", switches[l.a].Name)
		case l.floor < 1 || l.floor > netfile.MaxCost:
			return fmt.Errorf("the link at port %.80q of %s has the floor %d; a floor is from 1 to %d",
				b.ports[l.aPort], switches[l.a].Name, l.floor, netfile.MaxCost)
		}
	}
	return nil
}

// sortPorts renumbers the ports in the order of their names.
func (b *wiringBuilder) sortPorts() error {
	slices.Sort(b.ports)
	rank := make([]uint32, len(b.ports))
	for i, port := range b.ports {
		if err := netfile.CheckLabel(port); err != nil {
			return about("port", err)
		}
		rank[b.numbers[port]] = uint32(i)
	}
	for i := range b.links {
		l := &b.links[i]
		l.aPort, l.bPort = rank[l.aPort], rank[l.bPort]
	}
	return nil
}

// countingSort gives each of n items its place in stable order of key, and returns where each key's run starts.
func countingSort(n, keys int, key func(i int) uint32, put func(i int, place uint32)) []uint32 {
	starts := make([]uint32, keys+2)
	for i := range n {
		starts[key(i)+2]++
	}
	for i := 2; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	for i := range n {
		next := &starts[key(i)+1]
		put(i, *next)
		*next++
	}
	return starts[:keys+1]
}

func (w *wiring) checkPorts(switches []*Switch) error {
	for i, s := range switches {
		sw, size, previous := ident.Switch(i), 0, -1
		for _, id := range w.of(sw) {
			l := &w.links[id]
			port := int(l.portAt(sw))
			if port == previous {
				return fmt.Errorf("port %q of %s would have two links", w.ports[port], s.Name)
			}
			previous, size = port, size+wireOverhead+len(w.ports[l.aPort])+len(w.ports[l.bPort])
		}
		if size > MaxRecord {
			return fmt.Errorf("%s has too many ports: their wiring takes %d bytes, and the limit is %d", s.Name, size, MaxRecord)
		}
	}
	return nil
}
