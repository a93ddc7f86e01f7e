package api_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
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
	limited := pbconnect.NewViewServiceClient(firstServer(t, cluster).Plain, cluster.Servers[0].URL(), connect.WithReadMaxBytes(4<<20))
	var entries []*pb.TableEntry
	for next, more := (&pb.NextHopTableRequest{Switch: long(0), Paged: true}), true; more; more = next.Page > 0 {
		page := must.Get(limited.NextHopTable(t.Context(), next))
		entries, next.Version, next.Page = append(entries, page.Entries...), page.AsOf.Version, page.NextPage
	}
	if table.SizeVT() < 4<<20 || !slices.EqualFunc(entries, table.Entries, func(a, b *pb.TableEntry) bool { return proto.Equal(a, b) }) {
		t.Errorf("the pages of a table of %d bytes have %d entries", table.SizeVT(), len(entries))
	}
	if _, err := limited.NextHopTable(t.Context(), &pb.NextHopTableRequest{Switch: long(0), Page: 1}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a later page of any version gives %v", err)
	}
}
