package plan

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An application's service names the links and ducts that it avoids, and the operators may rename those without it. So from rules 5 on,
// a name that leaves the plan goes on standing for what lies where its links did, until the plan has that name again.

// KeepsLostNames reports whether the plan's rules have that.
func (p *Plan) KeepsLostNames() bool { return p.Rules() >= evidence.Rules5 }

// lostName says that a name had links between two switches. It stands for all between them, but those that lay beside its own.
type lostName struct {
	// name is a nameKind, and then the name as a service has it.
	name string
	a, b ident.Switch
	// beside has the ports at a of those others, each after its length.
	beside string
}

type nameKind string

const (
	ductName nameKind = "d"
	linkName nameKind = "l"
)

func (k nameKind) of(name string) string { return string(k) + name }

func compareLost(x, y lostName) int {
	return cmp.Or(cmp.Compare(x.name, y.name), cmp.Compare(x.a, y.a), cmp.Compare(x.b, y.b))
}

func (n lostName) key() []byte {
	key := append(append([]byte{lostTag}, n.name...), 0)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, uint32(n.a)), uint32(n.b))
}

// record ends with a zero, since no value is empty.
func (n lostName) record() []byte { return append([]byte(n.beside), 0) }

func (l *loader) loadLost(key, value []byte) error {
	ends := len(key) - 8
	if ends < 3 || len(value) == 0 {
		return errors.New("malformed name")
	}
	at := func(i int) ident.Switch { return ident.Switch(binary.BigEndian.Uint32(key[i:])) }
	l.plan.lost = append(l.plan.lost, lostName{string(key[1 : ends-1]), at(ends), at(ends + 4), string(value[:len(value)-1])})
	return nil
}

func (n lostName) spares(port string) bool {
	for rest := n.beside; rest != ""; {
		end := min(len(rest), 1+int(rest[0]))
		if rest[1:end] == port {
			return true
		}
		rest = rest[end:]
	}
	return false
}

// linksOnceNamed returns those that a lost name stands for.
func (p *Plan) linksOnceNamed(name string) (links []uint32) {
	first, _ := slices.BinarySearchFunc(p.lost, lostName{name: name}, compareLost)
	for _, n := range p.lost[first:] {
		if n.name != name {
			break
		}
		for _, id := range p.LinksOf(n.a) {
			if p.Across(id, n.a) == n.b && !n.spares(p.Link(id).APort) {
				links = append(links, id)
			}
		}
	}
	return links
}

// namesOf returns those by which a service may avoid a link.
func (p *Plan) namesOf(l Link) []string {
	names := []string{linkName.of(p.Switch(l.A).Name + ":" + l.APort), linkName.of(p.Switch(l.B).Name + ":" + l.BPort)}
	for duct := range strings.FieldsFuncSeq(string(p.Ducts(l)), func(c rune) bool { return c == ';' }) {
		names = append(names, ductName.of(duct))
	}
	return names
}

func (p *Plan) hasName(name string) bool {
	if duct, is := strings.CutPrefix(name, string(ductName)); is {
		return len(p.LinksIn(duct)) > 0
	}
	_, wired := p.linkNamed(name[len(linkName):])
	return wired
}

// keepLostNames follows an edit of an old plan's wiring.
func (p *Plan) keepLostNames(old *Plan, edit *pb.PlanEdit) {
	if !old.KeepsLostNames() {
		return
	}
	fresh := map[lostName]bool{}
	for _, end := range edit.Unwire {
		id, _ := old.LinkAt(ident.Switch(end.Switch), end.Port)
		l := old.Link(id)
		for _, name := range slices.DeleteFunc(old.namesOf(l), p.hasName) {
			var beside []byte
			for _, other := range old.LinksOf(l.A) {
				if other != id && old.Across(other, l.A) == l.B && !slices.Contains(old.namesOf(old.Link(other)), name) {
					beside = appendText(beside, old.Link(other).APort)
				}
			}
			fresh[lostName{name, l.A, l.B, string(beside)}] = true
		}
	}
	p.lost = slices.AppendSeq(slices.DeleteFunc(slices.Clone(old.lost), func(n lostName) bool { return p.hasName(n.name) }), maps.Keys(fresh))
	slices.SortFunc(p.lost, compareLost)
}
