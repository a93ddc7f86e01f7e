package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// swampEvery is a little longer than one fine takes to pay.
const swampEvery = 1100 * time.Millisecond

// swamp fills its window with forgeries, which take far longer to refuse than true reports do to accept. They come in the
// longest batches, which cannot be shared between cores, and which it does not sign, so that they prove nothing.
type swamp struct {
	deaf
	next  time.Time
	stock [][]byte
}

func (a *swamp) speak(s *scene) {
	if len(s.lane.branch) == 0 || !s.every(swampEvery, &a.next) {
		return
	}
	if a.stock == nil {
		a.stock = s.forgeries(int(lanes.BlockLength/lanes.MinLength), 1<<40) // No stream gets that far.
	}
	s.lane.branch = slices.Clip(s.lane.branch[:1]) // What it sent while nobody listened is given up.
	b := s.signBatch(s.view, a.stock...)
	b.Signature = s.Signer.SignHeader(nil)
	for range lanes.Window / lanes.BlockLength {
		if s.extend(s.honest(), b) {
			s.acted(workload.Swamp, "batch")
		}
	}
}

// forgeries returns empty reports of random switches, at least that far ahead of their streams. Their signatures
// are well formed, so that each costs a full check.
func (s *scene) forgeries(count int, ahead uint64) (entries [][]byte) {
	p, signature := s.view.Plan(), s.Signer.SignHeader(nil)
	for i := 0; i < count && p.NumSwitches() > 0; i++ {
		sw := ident.Switch(s.rand.IntN(p.NumSwitches()))
		at := s.view.Position(sw)
		report := &pb.Report{Switch: uint32(sw), Generation: p.Switch(sw).Generation, Boot: max(at.Boot, 1), Seq: at.Seq + ahead + s.rand.Uint64N(evidence.Window)}
		body, _ := report.MarshalVT() // It never fails.
		entries = append(entries, evidence.Wrap(evidence.KindReport, signature, body))
	}
	return entries
}
