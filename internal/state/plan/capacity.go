package plan

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Rate is in bits a second.
type Rate = netfile.Rate

// limited has the capacity of the link whose lower end is that port. Like ducts, capacities are kept apart from the wiring.
type limited struct {
	sw       ident.Switch
	port     string
	capacity Rate
}

func compareLimited(a, b limited) int {
	return cmp.Or(cmp.Compare(a.sw, b.sw), cmp.Compare(a.port, b.port))
}

func (l limited) key() []byte { return append(numbered(capacityTag, uint32(l.sw)), l.port...) }

// CapacityKey returns the key of the record that has a planned link's capacity, if it has one.
func CapacityKey(l Link) []byte { return limited{sw: l.A, port: l.APort}.key() }

// DecodeCapacity reads that record.
func DecodeCapacity(value []byte) (Rate, error) {
	if len(value) != 8 {
		return 0, errors.New("malformed capacity")
	}
	return Rate(binary.BigEndian.Uint64(value)), nil
}

func (l limited) record() []byte { return binary.BigEndian.AppendUint64(nil, uint64(l.capacity)) }

// HasCapacities reports whether any link has one.
func (p *Plan) HasCapacities() bool { return len(p.limited) > 0 }

// Capacity returns that of the link with an id, each way, or 0 for no limit.
func (p *Plan) Capacity(id uint32) Rate {
	if len(p.limited) == 0 {
		return 0
	}
	w := p.wiring
	w.limiting.Do(func() {
		w.capacities = make([]Rate, len(w.links))
		for _, l := range p.limited {
			if id, wired := p.LinkAt(l.sw, l.port); wired {
				w.capacities[id] = l.capacity
			}
		}
	})
	return w.capacities[id]
}

// CapacityOf is Capacity for a planned link.
func (p *Plan) CapacityOf(l Link) Rate {
	if i, found := slices.BinarySearchFunc(p.limited, limited{sw: l.A, port: l.APort}, compareLimited); found {
		return p.limited[i].capacity
	}
	return 0
}

// checkRate judges one that an edit states.
func (p *Plan) checkRate(edit *pb.PlanEdit, rate uint64) error {
	switch {
	case !Rate(rate).Valid():
		return fmt.Errorf("a rate is from %v to %v", netfile.MinRate, netfile.MaxRate)
	case rate != 0 && p.Rules() < evidence.Rules4 && edit.Rules < uint32(evidence.Rules4):
		return errors.New("a bandwidth or a capacity has to wait until the upgrade is finalized")
	}
	return nil
}

// editCapacities runs before the wiring is edited, which refuses whatever names no link.
func (p *Plan) editCapacities(edit *pb.PlanEdit) error {
	var edits []limited
	for _, end := range edit.Unwire {
		if id, ok := p.LinkAt(ident.Switch(end.Switch), end.Port); ok {
			edits = append(edits, limited{sw: p.Link(id).A, port: p.Link(id).APort})
		}
	}
	for _, wire := range edit.Wire {
		if err := p.checkRate(edit, wire.Capacity); err != nil {
			return fmt.Errorf("the link at port %.80q: %w", wire.APort, err)
		}
		if l := (Wire{Port: wire.APort, Peer: ident.Switch(wire.B), PeerPort: wire.BPort}).Link(ident.Switch(wire.A)); wire.Capacity != 0 {
			edits = append(edits, limited{l.A, l.APort, Rate(wire.Capacity)})
		}
	}
	p.limited = upsert(p.limited, edits, compareLimited, func(l limited) bool { return l.capacity == 0 })
	return nil
}

func (l *loader) loadCapacity(key, value []byte) error {
	if len(key) <= 5 {
		return errors.New("malformed key")
	}
	capacity, err := DecodeCapacity(value)
	l.plan.limited = append(l.plan.limited, limited{ident.Switch(binary.BigEndian.Uint32(key[1:])), string(key[5:]), capacity})
	return err
}
