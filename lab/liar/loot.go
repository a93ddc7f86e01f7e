package liar

import (
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Loot is a stolen switch key.
type Loot struct {
	Switch ident.Switch
	Key    keys.Private[keys.Switch]
	// Signed is shown the reports that are signed with it, before they are sent.
	Signed func(entries [][]byte)
}

// SetLoot gives the liar a stolen key, or with nil takes it away.
func (l *Liar) SetLoot(loot *Loot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scene.loot = loot
}

// counterfeit signs that many reports with the stolen key. Fill gives the i'th its place and content.
func (s *scene) counterfeit(count int, fill func(i uint64, r *pb.Report)) (entries [][]byte) {
	p := s.view.Plan()
	for i := range uint64(count) { //nolint:gosec // A count is not negative.
		r := &pb.Report{Switch: uint32(s.loot.Switch), Generation: p.Switch(s.loot.Switch).Generation}
		fill(i, r)
		entries = append(entries, evidence.SignReport(p.Cluster(), s.loot.Key, r))
	}
	s.loot.Signed(entries)
	return entries
}
