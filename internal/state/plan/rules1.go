package plan

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// This file holds what only evidence.Rules1 did. It serves to replay stored blocks to the roots that they were certified with.

// Pardon is the nonce of a controller's latest pardon under the first rules, when a pardon left it its key.
// A conviction stands only under the nonce that it was recorded with.
type Pardon struct {
	Member ident.Member
	Nonce  uint64
}

// Pardon returns a controller's nonce, or 0 if it has none.
func (h *Head) Pardon(m ident.Member) uint64 {
	for _, p := range h.Pardons {
		if p.Member == m {
			return p.Nonce
		}
	}
	return 0
}

// ApplyUnderRules1 is Apply for a change that may pardon by a nonce, and may move a service under its old number.
func (p *Plan) ApplyUnderRules1(body []byte) (*Plan, error) {
	c, err := ParseChange(body)
	if err != nil {
		return nil, err
	}
	edit, err := c.Edit()
	if err := cmp.Or(p.screen(c), err); err != nil {
		return nil, err
	}
	next, err := p.edited(c, edit)
	if err != nil {
		return nil, err
	}
	var pardons []Pardon
	for _, id := range edit.Pardons {
		if next.Roster().Member(ident.Member(id)) == nil {
			return nil, fmt.Errorf("there is no controller number %d to pardon", id)
		}
		pardons = append(pardons, Pardon{ident.Member(id), binary.BigEndian.Uint64(next.head.Base.Hash[:]) | 1})
	}
	next.head.Pardons = upsert(next.head.Pardons, pardons,
		func(a, b Pardon) int { return cmp.Compare(a.Member, b.Member) }, func(Pardon) bool { return false })
	return next, nil
}
