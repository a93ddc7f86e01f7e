package view

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// savedLinksFormat starts saved links. Each planned link's cost follows as a varint, and then the keys of
// each quarantined link's two ports, and
// each hold's key with an empty one. It should change whenever the rule for a link's status does, or a start uses wrong ones until it has checked them.
const savedLinksFormat = 3

// SaveLinks encodes what DeriveLinks works out, or returns nil if that has not been done.
func (v *View) SaveLinks() []byte {
	l := v.linksAtHand()
	if l == nil {
		return nil
	}
	saved := append(make([]byte, 0, 1+2*l.costs.Len()), savedLinksFormat)
	for link := range uint32(l.costs.Len()) {
		saved = binary.AppendUvarint(saved, uint64(l.costs.At(link)))
	}
	for _, list := range [...]merkle.Tree{l.quarantine, l.holdDowns} {
		for key, value := range list.Scan(merkle.Range{}) {
			saved = protowire.AppendBytes(protowire.AppendBytes(saved, key), value)
		}
	}
	return saved
}

// RestoreLinks gives a view from FromTree what SaveLinks returned at the same version, which spares it
// reading both ends of every link until DeriveLinks checks them. What it cannot decode it ignores,
// and the links are derived as usual.
func (v *View) RestoreLinks(saved []byte) {
	if len(saved) == 0 || saved[0] != savedLinksFormat {
		return
	}
	saved = saved[1:]
	table, list, holdDowns := costs.New(v.plan.NumLinks()).Edit(), merkle.Tree{}.Edit(), merkle.Tree{}.Edit()
	for link := range uint32(v.plan.NumLinks()) {
		cost, n := binary.Uvarint(saved)
		if n <= 0 {
			return
		}
		table.Set(link, uint32(cost))
		saved = saved[n:]
	}
	for len(saved) > 0 {
		var ports [2][]byte
		for i := range ports {
			var n int
			if ports[i], n = protowire.ConsumeBytes(saved); n < 0 {
				return
			}
			saved = saved[n:]
		}
		if len(ports[1]) == 0 {
			holdDowns.Put(ports[0], ports[1])
		} else {
			list.Put(ports[0], ports[1])
		}
	}
	v.noteUnvouched(table)
	v.links.Store(&links{table.Table(), list.Commit(), holdDowns.Commit(), new(verdict)})
}

// verdict is shared by all the views whose links go back to the same saved ones.
type verdict struct {
	checking sync.Once
	wrong    atomic.Bool
}

// linksAtHand returns nil if the links have yet to be derived, or have been found wrong.
func (v *View) linksAtHand() *links {
	l := v.links.Load()
	if l != nil && l.saved != nil && l.saved.wrong.Load() {
		return nil
	}
	return l
}

// checkLinks compares links that go back to saved ones with the tree. It takes one core, since nothing waits for it.
func (v *View) checkLinks(l *links) {
	truth := v.deriveLinks(1)
	wrong := truth.quarantine.Root() != l.quarantine.Root() || truth.holdDowns.Root() != l.holdDowns.Root()
	for range costs.Diff(truth.costs, l.costs) {
		wrong = true
	}
	l.saved.wrong.Store(wrong)
}
