package operate

import (
	"testing"
	"time"
)

func TestADrainIsTakenOnceTheClocksAreRightThoughBlockTimeIsHeldBehind(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan show")
	s.cluster.skew, s.cluster.clocks = -time.Hour, map[string]int64{}
	roster := s.cluster.plan.Roster()
	for _, m := range roster.Members[:roster.F()+1] {
		s.refuses("cairnctl drain w2 3"+onCallKey, "put the wrong clocks right first")
		s.cluster.clocks[m.Name] = time.Now().UnixMicro()
	}
	earliest := time.Now().Add(2*time.Hour - time.Second)
	s.says("cairnctl drain w2 3 --for 2h"+onCallKey, "certified")
	if end := s.cluster.plan.Drains()[0].End(); end.Before(earliest) {
		t.Errorf("the drain would end early, at %v, if block time caught up", end)
	}
}
