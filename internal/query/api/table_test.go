package api_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestATableOfNextHopsFitsAMessageOfGRPC(t *testing.T) {
	const switches = 18_000
	long := func(i int) string { return fmt.Sprintf("s%062d", i) }
	tree := new(netfile.Network)
	for i := range switches {
		if tree.Switches = append(tree.Switches, netfile.Switch{Name: long(i), Region: "r", Role: netfile.Core}); i > 0 {
			tree.Links = append(tree.Links, netfile.Link{A: long(i / 8), APort: fmt.Sprintf("p%014d", i%8), B: long(i), BPort: "up", Cost: 1})
		}
	}
	cluster := standin.New(t, tree)
	plain := pbconnect.NewViewServiceClient(firstServer(t, cluster).Plain, cluster.Servers[0].URL())
	table := must.Get(plain.NextHopTable(t.Context(), &pb.NextHopTableRequest{Switch: long(0)}))
	if len(table.Entries) != switches {
		t.Fatalf("the table has %d entries", len(table.Entries))
	}
	known.Bug(t, "table-over-grpc-limit", "bytes over 4 MiB", table.SizeVT()-4<<20, 1_300_000)
}
