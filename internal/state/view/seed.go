package view

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Seed returns the secret from which new legs get their tags. A view has one from rules 4 on.
func (s *state) Seed() (seed ident.Hash, ok bool) { return s.SeedAfter(s.Renewals()) }

// Renewals counts the seeds that have followed the first.
func (s *state) Renewals() uint32 { return uint32(s.tree.Count(merkle.Prefix(fact.LaterSeeds()))) }

// SeedAfter returns the seed that so many renewals gave.
func (s *state) SeedAfter(renewals uint32) (seed ident.Hash, ok bool) {
	record := s.seedRecord(renewals)
	seed, _ = fact.DecodeSeed(record)
	return seed, record != nil
}

func (s *state) seedRecord(renewals uint32) []byte {
	key := fact.SeedKey()
	if renewals > 0 {
		key = fact.LaterSeedKey(renewals)
	}
	if record, has := s.tree.Get(key); has {
		return record
	}
	return nil
}

// keepSeed follows a change, with that body, of an old plan. The one that brings rules 4 gives the first seed.
//
// Whoever has lost a key may have read the seed, or some tags. So from rules 5 on a change renews it if any key has ended since it was made:
// by this change, by a recovery, or under earlier rules. That key's holder is not sent the change's signatures.
func (ed *Editor) keepSeed(old *plan.Plan, body []byte) {
	var ended uint64
	if ed.plan.Rules() >= evidence.Rules5 {
		ended = ed.plan.KeysEnded()
	}
	switch {
	case ed.plan.Rules() < evidence.Rules4:
	case old.Rules() < evidence.Rules4:
		ed.store(fact.SeedKey(), fact.SeedRecord(plan.SeedOf(body), ended))
	default:
		renewals := ed.Renewals()
		if seed, known := fact.DecodeSeed(ed.seedRecord(renewals)); known != ended {
			ed.store(fact.LaterSeedKey(renewals+1), fact.SeedRecord(plan.SeedOf(slices.Concat(seed[:], body)), ended))
		}
	}
}
