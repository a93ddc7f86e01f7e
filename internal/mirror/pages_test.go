package mirror_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const grpcLimit = 4 << 20

func TestTheHistoryOfALargeChangeFitsAMessageOfGRPC(t *testing.T) {
	t.Parallel()
	const switches, linksEach = 20, 3000
	network := new(netfile.Network)
	for i := range switches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint(strings.Repeat("s", 60), i), Region: "r", Role: netfile.Core})
	}
	cluster, edit := standin.New(t, network), new(pb.PlanEdit)
	m := follow(t, cluster, true)
	for a := uint32(0); a < switches; a += 2 {
		for port := range linksEach {
			edit.Wire = append(edit.Wire, &pb.PlanLink{A: a, APort: fmt.Sprint(port), B: a + 1, BPort: fmt.Sprint(port), Floor: 1})
		}
	}
	cluster.Change(edit)
	m.await(2, false)

	server := remote.Mirror(m.address, cluster.Lineage.Cluster(), cluster.Reader)
	defer server.Close()
	page := must.Get(server.History(t.Context(), &pb.HistoryRequest{Plan: true}))
	if len(page.Events) != 1 || page.SizeVT() > grpcLimit {
		t.Fatalf("the page has %d events, and %d bytes", len(page.Events), page.SizeVT())
	}
	edits := page.Events[0].Evidence[0].Change.Edits
	if n := len(edits) - 1; edits[n] != fmt.Sprintf("and %d more", len(edit.Wire)-n) {
		t.Errorf("after %d edits comes %q", n, edits[n])
	}
	if all := must.Get(m.PlanHistory(t.Context(), 0, 1)).Events[0].Evidence[0].Change.Edits; len(all) != len(edit.Wire) {
		t.Errorf("the client gets %d of %d edits", len(all), len(edit.Wire))
	}
}

// fill gives a switch as many of the longest flows as the view has room for.
func fill(cluster *standin.Cluster, sw string) (flows int) {
	long := slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: strings.Repeat("x", evidence.MaxText)}}}, evidence.MaxActions)
	for ; ; flows++ {
		id, _ := cluster.Head.View.Plan().Named(sw)
		if stream := fact.Read(cluster.Head.View.Tree(), fact.StreamOf(id)); stream.FlowsFull() {
			return flows
		}
		cluster.SetFlow(sw, &pb.Flow{Priority: uint32(flows), Match: &pb.Match{}, Actions: long})
	}
}

func TestPagesOfLongFlowsFitAMessageOfGRPC(t *testing.T) {
	cluster := sample(t)
	flows, next := fill(cluster, "hub"), 0
	server := remote.Mirror(follow(t, cluster, false).address, cluster.Lineage.Cluster(), cluster.Reader)
	defer server.Close()
	for request := (&pb.FlowsRequest{Switch: "hub"}); next == 0 || len(request.Page) > 0; {
		page := must.Get(server.Flows(t.Context(), request))
		if len(page.Flows) == 0 || page.SizeVT() > grpcLimit {
			t.Fatalf("a page has %d flows, and %d bytes", len(page.Flows), page.SizeVT())
		}
		for _, f := range page.Flows {
			if f.Priority != uint32(next) {
				t.Fatalf("flow %d comes in the place of %d", f.Priority, next)
			}
			next++
		}
		request.Page = page.NextPage
	}
	if next != flows {
		t.Errorf("the pages have %d of %d flows", next, flows)
	}
}

func TestAWatchSaysWhenASwitchsFlowsAreFull(t *testing.T) {
	cluster := sample(t)
	fill(cluster, "hub")
	m := follow(t, cluster, false)
	full := cluster.Head.Header.Version()
	for _, priority := range []uint32{0, 1} {
		cluster.SetFlow("hub", &pb.Flow{Priority: priority, Match: &pb.Match{}})
	}
	last := m.await(cluster.Head.Header.Version(), false).Version
	var told []*pb.SwitchDifference
	for u, err := range m.Watch(t.Context(), client.AsOf{Version: full}, false) {
		must.Pass(t, err)
		for _, d := range u.Differences {
			told = append(told, d.GetSwitch())
		}
		if u.Version == last {
			break
		}
	}
	if len(told) != 1 || !told[0].GetBefore().GetFlowsFull() || told[0].After.FlowsFull {
		t.Errorf("hub has room again, and the watch says %v", told)
	}
}
