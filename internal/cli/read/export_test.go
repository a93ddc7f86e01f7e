package read

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/importer"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestASlowExportKeepsItsVersionFromTheLinksToTheFlows(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.AddFlows("w", 3)
		for _, s := range cluster.Servers {
			s.Behave(delaying(pbconnect.ViewServiceProveProcedure, 3*time.Second))
		}
		var committing sync.WaitGroup
		defer committing.Wait()
		committing.Go(func() {
			for range 60 {
				time.Sleep(time.Second)
				cluster.Certify()
			}
		})
		dir := t.TempDir()
		want(t, cluster, "export csv "+dir, "fresh")
		if flows := string(must.Get(os.ReadFile(filepath.Join(dir, netfile.FlowsFile)))); strings.Count(flows, "\nw,") != 3 {
			t.Errorf("the flows are:\n%s", flows)
		}
	})
}

func TestRevokingBothEndsOfAQuarantinedLinkDoesNotGetItPlanned(t *testing.T) {
	for name, link := range map[string]netfile.Link{
		"unplanned":       {A: "hub", APort: "9", B: "fw", BPort: "9"},
		"below its floor": {A: "hub", APort: "3", B: "fw", BPort: "1"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, dir := standin.New(t, standin.Sample()), t.TempDir()
			cluster.LinkUp(link.A, link.APort, link.B, link.BPort, 1)
			cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{
				{Name: "hub", Region: "west", Role: "core", Revoke: true}, {Name: "fw", Region: "west", Role: "firewall", Revoke: true},
			}})
			want(t, cluster, "export csv "+dir)
			if _, err := netfile.Read(dir); err == nil || !strings.Contains(err.Error(), "quarantined") {
				t.Errorf("reading the folder gives %v", err)
			}
			graph := must.Get(run(t, cluster, "export", "graphml", "-"))
			if links := must.Get(importer.Options{}.Import(strings.NewReader(graph), "export")).Network.Links; !slices.Equal(links, standin.Sample().Links) {
				t.Errorf("the import has the links %v", links)
			}
		})
	}
}

func TestEachExportThatCanBeReadBackMarksARevokedSwitch(t *testing.T) {
	cluster, dir := standin.New(t, standin.Sample()), t.TempDir()
	cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "fw", Region: "west", Role: "firewall", Revoke: true}}})
	check := func(format string) {
		if marked := must.Get(netfile.Read(dir)).Revoked; len(marked) != 1 || !marked["fw"] {
			t.Errorf("%s: the revoked switches are %v", format, marked)
		}
	}
	want(t, cluster, "export csv "+dir)
	check("csv")
	graph := must.Get(run(t, cluster, "export", "graphml", "-"))
	must.Pass(t, netfile.WriteTopology(dir, must.Get(importer.Options{}.Import(strings.NewReader(graph), "export")).Network))
	check("graphml")
}

func TestEachExportThatCanBeReadBackKeepsDucts(t *testing.T) {
	network := standin.Sample()
	network.Links[1].Ducts = `=bridge;north "7"`
	cluster, dir := standin.New(t, network), t.TempDir()
	want(t, cluster, "export csv "+dir)
	graph := must.Get(run(t, cluster, "export", "graphml", "-"))
	for _, n := range []*netfile.Network{must.Get(netfile.Read(dir)), must.Get(importer.Options{}.Import(strings.NewReader(graph), "export")).Network} {
		if !slices.Equal(n.Links, network.Links) {
			t.Errorf("the links are %v", n.Links)
		}
	}
}
