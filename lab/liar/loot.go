package liar

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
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

// stock holds validly signed rivals for one place, which a liar sends again and again.
type stock struct {
	// place is the boot that the reports are of, or the incarnation that the rejoins replace.
	place   uint64
	entries [][]byte
	// filler is how many bytes that mean nothing are signed with each report.
	filler int
}

// reports returns reports by the stolen key, whose turn never comes.
func (k *stock) reports(s *scene, count int) [][]byte {
	if boot := max(s.view.Position(s.loot.Switch).Boot, 1); k.place != boot || len(k.entries) != count {
		k.place, k.entries = boot, s.counterfeit(count, func(i uint64, r *pb.Report) {
			const outOfReach = 1 << 40
			down := &pb.PortDown{Port: "rival", N: i + 1}
			r.Boot, r.Seq, r.Observations = boot, outOfReach, []*pb.Observation{{Kind: &pb.Observation_PortDown{PortDown: down}}}
			if k.filler > 0 {
				r.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, padField, protowire.BytesType), make([]byte, k.filler)))
			}
		})
	}
	return k.entries
}

// rejoins returns the liar's own rejoins.
func (k *stock) rejoins(s *scene, count int) [][]byte {
	if from := s.view.Standing(s.Signer.ID).Incarnation; k.place != from || len(k.entries) != count {
		k.place, k.entries = from, nil
		for flip := uint64(1 << 40); len(k.entries) < count; flip++ {
			rejoin := &pb.Rejoin{Member: uint32(s.Signer.ID), Replaces: from, Incarnation: from ^ flip}
			k.entries = append(k.entries, evidence.SignRejoin(s.Signer.Cluster, s.Signer.Key, rejoin))
		}
	}
	return k.entries
}
