package rescue

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASurvivorIsJudgedUnderBothOfItsIncarnations(t *testing.T) {
	var (
		s Salvage
		b snapshot.Snapshot
	)
	s.View = chain.New(2, 1).Head.View
	named := s.View.Standing(1).Incarnation
	b.Member, b.Memory = 1, &pb.Memory{Incarnation: named + 1, Alias: named, Counter: 5}
	if s.isOldCopy(b, nil) {
		t.Error("a folder that holds the named incarnation is called old")
	}
	b.Memory = &pb.Memory{Incarnation: named, Alias: named + 1, Counter: 5}
	if !s.isOldCopy(b, []*pb.Vote{{Member: 1, Stamp: &pb.Stamp{Incarnation: named + 1, Counter: 6}}}) {
		t.Error("a folder that has forgotten a vote of its alias passes")
	}
}
