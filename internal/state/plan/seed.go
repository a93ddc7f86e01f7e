package plan

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// SeedOf derives a secret from what no switch is sent: the body of the founding plan, which has a nonce, or a change with its signatures.
func SeedOf(signed []byte) ident.Hash {
	return ident.Sum(slices.Concat([]byte("cairn tag seed\x00"), signed))
}

// FoundingSeed returns SeedOf the founding plan's body. It is zero in a plan that was not read from that.
func (p *Plan) FoundingSeed() ident.Hash { return p.foundingSeed }
