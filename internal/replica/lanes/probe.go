package lanes

import "fmt"

// Probe describes the lanes.
func (t *Term[P]) Probe() string {
	if t.self < 0 {
		return ""
	}
	s := fmt.Sprintf("term=%d out=%d/%d room=%d slow=%v cuts=%d/%d/%d/%d unacked=", t.config.Term, len(t.own.batches), (t.tip().End-t.lanes[t.self].final.End)/26, t.Room(BlockLength)/26,
		t.now < t.acks.slowUntil, t.cuts.applied, t.cuts.certified-t.cuts.applied, int64(t.cuts.confirmed.height()-t.cuts.applied), int64(t.cuts.newest.height()-t.cuts.applied))
	for i := range t.lanes {
		s += fmt.Sprint(len(t.lanes[i].unacked), ",")
	}
	return s
}
