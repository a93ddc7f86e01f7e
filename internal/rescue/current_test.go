package rescue_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAFolderThatCannotBeCurrentSaysWhy(t *testing.T) {
	c := chain.New(4, 1)
	c.Next(1, 1)
	outdated := func(m ident.Member, memory *pb.Memory) error {
		return rescue.Outdated(snapshot.Snapshot{State: durable.State{Head: c.Head, Lineage: c.Lineage, Memory: memory}, Member: m})
	}
	must.Pass(t, outdated(1, nil))
	for want, err := range map[string]error{
		"removed": outdated(99, nil), "halted": outdated(1, &pb.Memory{Fork: new(pb.Fork)}), "lost its memory": outdated(1, &pb.Memory{Lost: "empty"}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
