package change_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func inDucts(ducts ...netfile.Ducts) *netfile.Network {
	n := line(len(ducts) + 1)
	for i := range ducts {
		n.Links[i].Ducts = ducts[i]
	}
	return n
}

func TestDuctsGoThroughAChangeAndItsRecords(t *testing.T) {
	net, want := viewtest.New(t, inDucts("a", "a;b", "", "d")).Boot().Connect(), inDucts("a", "", "c", "e")
	base := net.View.Plan()
	d := change.NewDraft(base)
	d.SetNetwork(inDucts("a", "", "c", "e"))
	p := must.Get(d.Finish(""))
	const lines = `[~ link s1:r - s2:l, duct "a;b" -> "" ~ link s2:r - s3:l, duct "" -> "c" ~ link s3:r - s4:l, duct "d" -> "e"]`
	if got := fmt.Sprint(change.Describe(p)); got != lines {
		t.Errorf("the signers are shown %s", got)
	}
	net.Commit(net.Change(must.Get(p.Change.Edit())))
	next := net.View.Plan()
	loaded := must.Get(plan.FromRecords(next.Records()))
	if got := loaded.Network().Links; !reflect.DeepEqual(got, want.Links) {
		t.Errorf("the plan has %v", got)
	}
	if next.Content() == base.Content() || loaded.Content() != next.Content() || next.Layout() != base.Layout() {
		t.Error("ducts must count for a plan's content, and not for its layout")
	}
	if slices.ContainsFunc([]uint32{0, 1, 2, 3}, func(link uint32) bool { return net.View.Costs().At(link) == costs.Unusable }) {
		t.Error("a new duct took a link down")
	}
	if change.CheckUndoing(base.Network(), next.Network(), base.Network()) == nil {
		t.Error("an old export may take the ducts back")
	}
}

func TestANewFloorKeepsALinksDucts(t *testing.T) {
	d := change.NewDraft(viewtest.New(t, inDucts("a")).View.Plan())
	d.Wire(netfile.Link{A: "s1", APort: "l", B: "s0", BPort: "r", Cost: 7})
	if got := must.Get(d.Finish("")).Next.Network().Links[0]; got.Cost != 7 || got.Ducts != "a" {
		t.Errorf("the link is %v", got)
	}
}

func TestAPlanRefusesBadDucts(t *testing.T) {
	base := viewtest.New(t, line(2)).View.Plan()
	for _, ducts := range []string{"a\nb", "b;a", strings.Repeat("a", netfile.MaxName+1), strings.Repeat("a;", netfile.MaxDucts)} {
		_, err := base.NewChange(&pb.PlanEdit{Wire: []*pb.PlanLink{{APort: "x", B: 1, BPort: "x", Floor: 1, Ducts: ducts}}}, "")
		if err == nil || !strings.Contains(err.Error(), "duct") {
			t.Errorf("%.20q: %v", ducts, err)
		}
	}
}

func TestDuctsThatMayBeOneAreRefusedUnlessThePlanHadThem(t *testing.T) {
	for cells, refused := range map[[2]string]bool{
		{"417", "0417;0520"}: true, {"417.0", "417;520"}: true, {"4.1", "4.10;x"}: true, {"1.20E+05", "12E4;x"}: true,
		{"[417]", "[417, 520]"}: true, {"['north']", "north"}: true, {"417 520", "520"}: true, {"D 1", "D1"}: true, {"D-1", "D–1"}: true,
		{"0417", "0417;0520"}: false, {"D1-12", "D11-2"}: false, {"417", "4170"}: false, {"ring 1", "ring 2"}: false, {"", "0"}: false,
	} {
		n := inDucts(must.Get(netfile.ParseDucts(cells[0])), must.Get(netfile.ParseDucts(cells[1])))
		if err := change.CheckNames(new(netfile.Network), n); change.IsObjection(err) != refused {
			t.Errorf("%q gives %v", cells, err)
		}
		must.Pass(t, change.CheckNames(n, n))
	}
}

func TestAPlaceholderIsNoDuctUnlessThePlanHadIt(t *testing.T) {
	for cell, refused := range map[string]bool{
		"n/a": true, "N/A": true, "#N/A": true, "n.a.": true, "NA": true, "-": true, "—": true, "?": true, "None": true, "(none)": true, "NULL": true, "NaN": true,
		"unknown": true, "TBD": true, "north;?": true, "[]": true,
		"": false, "0": false, "north": false, "NA-12": false, "nantes": false, "NAN": false, "no 7": false, "管路": false,
	} {
		n := inDucts(must.Get(netfile.ParseDucts(cell)), "")
		if err := change.CheckNames(new(netfile.Network), n); change.IsObjection(err) != refused {
			t.Errorf("%q gives %v", cell, err)
		}
		must.Pass(t, change.CheckNames(n, n))
	}
}

func TestAColumnOfRatesOrRisksIsNotPassedOver(t *testing.T) {
	for heading, refused := range map[string]bool{
		"speed": true, "Capacity (Gbps)": true, "Link Speed": true, "bandwidth_mbps": true, "BW": true, "line rate": true, "Gbit/s": true,
		"SRLG": true, "duct id": true, "Shared risk group": true,
		"# speed": false, "km": false, "provider": false, "product": false, "operated by": false, "generated": false,
	} {
		n := inDucts("", "")
		n.Unread = []netfile.Column{{File: netfile.LinksFile, Heading: heading}}
		if err := change.CheckColumns(n); change.IsObjection(err) != refused {
			t.Errorf("%q gives %v", heading, err)
		}
		n.Links[0].Capacity, n.Links[0].Ducts = 1e9, "north"
		must.Pass(t, change.CheckColumns(n))
	}
}
