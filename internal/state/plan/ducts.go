package plan

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ducted has the ducts of the link whose lower end is that port. They are kept apart from the wiring, since
// no switch needs them, and a plan with none has the records and hashes that it always had.
type ducted struct {
	sw    ident.Switch
	port  string
	ducts netfile.Ducts
}

func compareDucted(a, b ducted) int {
	return cmp.Or(cmp.Compare(a.sw, b.sw), cmp.Compare(a.port, b.port))
}

func (d ducted) key() []byte { return append(numbered(ductsTag, uint32(d.sw)), d.port...) }

// DuctsKey returns the key of the record that has a planned link's ducts, if it has any.
func DuctsKey(l Link) []byte { return ducted{sw: l.A, port: l.APort}.key() }

func (d ducted) record() []byte { return []byte(d.ducts) }

// Ducts returns those of a planned link.
func (p *Plan) Ducts(l Link) netfile.Ducts {
	if i, found := slices.BinarySearchFunc(p.ducts, ducted{sw: l.A, port: l.APort}, compareDucted); found {
		return p.ducts[i].ducts
	}
	return ""
}

// Risk is what a link can have in common with another, so that the two fail together.
type Risk struct {
	A, B  ident.Switch
	Ducts netfile.Ducts
}

// Risk returns that of the link with an id.
func (p *Plan) Risk(id uint32) Risk {
	l := p.Link(id)
	return Risk{l.A, l.B, p.Ducts(l)}
}

// Shares reports whether two links have a duct in common. Parallel links do, unless both name theirs.
func (r *Risk) Shares(other *Risk) bool {
	if r.Ducts == "" || other.Ducts == "" {
		return r.A == other.A && r.B == other.B
	}
	return r.Ducts.Meets(other.Ducts)
}

// editDucts runs before the wiring is edited, which refuses whatever names no link.
func (p *Plan) editDucts(edit *pb.PlanEdit) error {
	var edits []ducted
	for _, end := range edit.Unwire {
		if id, ok := p.LinkAt(ident.Switch(end.Switch), end.Port); ok {
			edits = append(edits, ducted{sw: p.Link(id).A, port: p.Link(id).APort})
		}
	}
	for _, wire := range edit.Wire {
		if wire.Ducts == "" {
			continue
		}
		ducts, err := netfile.ParseDucts(wire.Ducts)
		if err == nil && string(ducts) != wire.Ducts {
			err = errors.New("its names must be in order, each once, with no spaces round them")
		}
		if err != nil {
			return fmt.Errorf("the duct of the link at port %.80q: %w", wire.APort, err)
		}
		l := Wire{Port: wire.APort, Peer: ident.Switch(wire.B), PeerPort: wire.BPort}.Link(ident.Switch(wire.A))
		edits = append(edits, ducted{l.A, l.APort, ducts})
	}
	p.ducts = upsert(p.ducts, edits, compareDucted, func(d ducted) bool { return d.ducts == "" })
	return nil
}

func (l *loader) loadDucts(key, value []byte) error {
	if len(key) <= 5 {
		return errors.New("malformed key")
	}
	l.plan.ducts = append(l.plan.ducts, ducted{ident.Switch(binary.BigEndian.Uint32(key[1:])), string(key[5:]), netfile.Ducts(value)})
	return nil
}
