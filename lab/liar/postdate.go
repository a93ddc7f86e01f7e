package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/blocktime"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// The voters' wait grows by this share of passing time, so that no gap shows, up to postdateWait.
	postdateRate, postdateWait = 3, 600 * time.Millisecond
	// Rivals come at 40,000 a second, which is about a core's worth of signatures, from a stock that is used again and again.
	rivalsEvery, rivalsCount, rivalsStock = 500 * time.Microsecond, 20, 400
)

// postdate, as leader, dates its blocks so far ahead that the voters see them at once, and may check them
// only later. While a fellow leads, it keeps f+1 voters checking signatures, so that they blame themselves
// for the delay. It sends them valid rivals for one place, of which all but one are dropped once verified:
// its own rejoins, or reports if it has a stolen key.
type postdate struct {
	deaf
	term        uint64
	began, next time.Time
	stocks      map[validity][][]byte
	sent        int
}

// validity is the incarnation that some rival rejoins replace, or the boot that some rival reports are of.
type validity struct{ incarnation, boot uint64 }

func (a *postdate) speak(s *scene) {
	status := &s.out.Status
	if a.term != status.Term {
		*a = postdate{term: status.Term, began: s.now, stocks: map[validity][][]byte{}}
	}
	every, count, stock := rivalsEvery, rivalsCount, rivalsStock
	if s.Gentle {
		every, count, stock = gentleEvery, gentleBurst, gentleCount
	}
	switch {
	case s.leading():
		s.ahead = max(s.ahead, blocktime.MaxSkew+min(s.now.Sub(a.began)/postdateRate, postdateWait))
		for _, e := range s.out.Send {
			if h, ok := s.proposal(e.Message); ok && h.Time > s.now.Add(blocktime.MaxSkew).UnixMicro() {
				s.acted(workload.Postdate, "block")
			}
		}
	case s.lies(status.Leader) && s.every(every, &a.next):
		rivals, how := a.rivals(s, stock)
		a.sent = (a.sent + count) % stock
		// The first is always the same, so that it is the one to commit.
		entries := append([][]byte{rivals[0]}, rivals[a.sent+1:a.sent+count]...)
		honest := s.honest()
		s.sendTo(honest[:min(s.roster.F()+1, len(honest))], s.signBatch(s.view, true, entries...))
		s.acted(workload.Postdate, how)
	}
}

func (a *postdate) rivals(s *scene, count int) (rivals [][]byte, how string) {
	if s.loot != nil {
		boot := max(s.view.Position(s.loot.Switch).Boot, 1)
		return a.stocked(validity{boot: boot}, func() [][]byte {
			return s.counterfeit(count, func(i uint64, r *pb.Report) {
				const outOfReach = 1 << 40
				down := &pb.PortDown{Port: "rival", N: i + 1}
				r.Boot, r.Seq, r.Observations = boot, outOfReach, []*pb.Observation{{Kind: &pb.Observation_PortDown{PortDown: down}}}
			})
		}), "report"
	}
	// Its incarnation goes back and forth between two, so two stocks serve for a whole term.
	from := s.view.Standing(s.Signer.ID).Incarnation
	return a.stocked(validity{incarnation: from}, func() (entries [][]byte) {
		for flip := uint64(1 << 40); len(entries) < count; flip++ {
			entries = append(entries, evidence.SignRejoin(s.Signer.Cluster, s.Signer.Key, &pb.Rejoin{Member: uint32(s.Signer.ID), Replaces: from, Incarnation: from ^ flip}))
		}
		return entries
	}), "rejoin"
}

func (a *postdate) stocked(key validity, sign func() [][]byte) [][]byte {
	if a.stocks[key] == nil {
		a.stocks[key] = sign()
	}
	return a.stocks[key]
}
