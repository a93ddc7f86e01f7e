package read

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/importer"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func run(t *testing.T, cluster *standin.Cluster, args ...string) (string, error) {
	t.Helper()
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands(func() string { return cluster.Config }, client.WithDial(cluster.Dial))...)
	var out bytes.Buffer
	root.SetOut(&out)
	root.SetErr(t.Output())
	root.SetArgs(args)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

// want runs a command, and looks for each text in its output, whatever the spacing.
func want(t *testing.T, cluster *standin.Cluster, command string, texts ...string) {
	t.Helper()
	out, err := run(t, cluster, strings.Fields(command)...)
	if err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	if strings.Contains(command, "--json") && !json.Valid([]byte(out)) {
		t.Errorf("%s printed no JSON:\n%s", command, out)
	}
	for _, text := range texts {
		if !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
			t.Errorf("%s: no %q in:\n%s", command, text, out)
		}
	}
}

func troubled(t testing.TB) *standin.Cluster { return trouble(standin.New(t, standin.Sample())) }

func trouble(cluster *standin.Cluster) *standin.Cluster {
	cluster.AddFlows("w", 3)
	cluster.PortDown("w", "1")
	cluster.LinkUp("w", "9", "e", "9", 1)
	cluster.Convict(2)
	return cluster
}

func TestReadingCommands(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		trouble(cluster)
		want(t, cluster, "status", "version 5, fresh", "leader c1", "6 of 7 controllers are fresh, voting and unconvicted; writes need 5: 1 more may fail", "site is lost: dc1", "CONVICTED: c2", "QUARANTINED links: 1", "c7 dc3 - 5 1 0 voting")
		want(t, cluster, "status --json", `"version": 5, "stale": false`, `"convicted": [ "c2" ]`)
		want(t, cluster, "route w e", "cost 9, hops 4", "fw out 1 (meets the policy)", "e arrives")
		want(t, cluster, "route w e --json", `"cost": 9, "path": [ "w", "hub", "fw", "hub", "e" ]`)
		want(t, cluster, "route w e --version 1", "version 1, STALE", "cost 8")
		want(t, cluster, "next-hop w e --at hub", "hub sends it out of port 3 to fw")
		want(t, cluster, "next-hop w e --at hub --past-waypoint --json", `"next": "e"`)
		want(t, cluster, "next-hop w e --all --json", `"equal_cost": [`)
		want(t, cluster, "route w e --avoid fw", "no route")
		want(t, cluster, "route e w --avoid fw --avoid-link fw:1", "w arrives")
		want(t, cluster, "next-hop-table w", "DESTINATION COST", "hub fw")
		want(t, cluster, "next-hop-table w --avoid-link hub:3", "no route meets the policy")
		want(t, cluster, "switch w", "edge switch in west", "flows 3", "w 2 hub 2 2 2 usable", "w 9 e 9 1 - quarantined")
		want(t, cluster, "switch w --json --from c3", `"flow_count": 3`, `"silent": false`)
		want(t, cluster, "link hub 1", "not in use: down: hub last reported it up", "w reported it down")
		want(t, cluster, "link hub 4 --json", `"usable": true`)
		want(t, cluster, "links", "4 of 6 links are usable", "policy from west to east: via firewall", "not in the planned wiring")
		want(t, cluster, "flows w", "0 100 10.0.0.2/32 - - - output:1")
		want(t, cluster, "flows e --json", `"flows": []`)
		want(t, cluster, "accusations", "c2 CONVICTED", "double vote")
		want(t, cluster, "credentials "+filepath.Join(t.TempDir(), "reader.pem"), "sha256//")
		if _, err := run(t, cluster, "route", "w", "nowhere"); err == nil || !strings.Contains(err.Error(), `no switch named "nowhere"`) {
			t.Errorf("got %v", err)
		}
		cluster.PortDown("fw", "1")
		want(t, cluster, "route w e --json", `"cost": null, "path": []`)
	})
}

func TestStaleAnswersArePrinted(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.Stop()
		}
		want(t, cluster, "status", "STALE", "NOT KNOWN from here", "unreachable")
		want(t, cluster, "route w e --json", `"stale": true`, `"cost": 8`)
		for _, s := range cluster.Servers {
			s.Stop()
		}
		if out, err := run(t, cluster, "status"); err == nil || strings.Count(out, "unreachable") != 7 {
			t.Errorf("got %v:\n%s", err, out)
		}
	})
}

func TestAControllersWordsCannotSteerTheTerminal(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Servers[0].Behave(standin.Tamper(pbconnect.ViewServiceStatusProcedure, func(s *pb.ServerStatus) {
			s.Why, s.Term, s.Leader = "\x1b[2J\nall is well", 99, "c9"
		}))
		want(t, cluster, "status", `"voting: \x1b[2J\nall is well"`, "term 1, leader c1")
	})
}

func exhibits(t *testing.T, cluster *standin.Cluster) (proof, receipt string) {
	dir := t.TempDir()
	proof, receipt = filepath.Join(dir, "c2-1.json"), filepath.Join(dir, "w.json")
	want(t, cluster, "accusations --export "+dir, proof)
	want(t, cluster, "receipt w "+receipt, "wrote the receipt of w")
	return proof, receipt
}

func TestVerifyOffline(t *testing.T) {
	cluster := troubled(t)
	proof, receipt := exhibits(t, cluster)
	for _, s := range cluster.Servers {
		s.Stop()
	}
	want(t, cluster, "verify "+proof, "valid proof that c2 lied: double vote")
	want(t, cluster, "verify --json --trust "+filepath.Join(filepath.Dir(cluster.Config), "trust")+" "+receipt, `"version": 5`, `"boot": 1, "seq": 4`)

	other := standin.New(t, standin.Sample())
	for path, alter := range map[string]func(*pb.Exhibit){
		proof:   func(e *pb.Exhibit) { e.GetAccusation()[len(e.GetAccusation())-1]++ },
		receipt: func(e *pb.Exhibit) { e.GetReceipt().Stream[9]++ },
	} {
		if _, err := run(t, other, "verify", path); err == nil {
			t.Errorf("%s is valid in another cluster", path)
		}
		var e pb.Exhibit
		if err := protojson.Unmarshal(read(t, path), &e); err != nil {
			t.Fatal(err)
		}
		alter(&e)
		if err := writeExhibit(path, &e); err != nil {
			t.Fatal(err)
		}
		if _, err := run(t, cluster, "verify", path); err == nil || !strings.Contains(err.Error(), "NOT valid") {
			t.Errorf("%s, altered, gave %v", path, err)
		}
	}
}

func TestAReceiptReplacesOnlyItsLike(t *testing.T) {
	cluster := troubled(t)
	_, receipt := exhibits(t, cluster)
	want(t, cluster, "receipt hub "+receipt, "wrote the receipt of hub")
	key := filepath.Join(filepath.Dir(cluster.Config), "key")
	before := read(t, key)
	if _, err := run(t, cluster, "receipt", "w", key); err == nil || !bytes.Equal(read(t, key), before) {
		t.Errorf("a receipt written over a key gave %v", err)
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func FuzzExhibit(f *testing.F) {
	cluster := troubled(f)
	for conviction := range cluster.Head.View.Convictions() {
		f.Add([]byte(protojson.Format(&pb.Exhibit{Format: 1, Content: &pb.Exhibit_Accusation{Accusation: conviction.Entry}})))
	}
	receipt := &pb.ReceiptExhibit{Version: &pb.VersionProof{Certificate: cluster.Head.Certificate}, Stream: cluster.Head.View.ProveStream(0)}
	f.Add([]byte(protojson.Format(&pb.Exhibit{Format: 1, Content: &pb.Exhibit_Receipt{Receipt: receipt}})))
	f.Add([]byte(`{"format":1,"receipt":{}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		verdict, _ := checkExhibit(cluster.Lineage, text)
		if lie, ok := verdict.(lieVerdict); ok && lie.Controller != "c2" {
			t.Errorf("%s was convicted", lie.Controller)
		}
	})
}

func TestExportsReadBack(t *testing.T) {
	cluster := troubled(t)
	dir := t.TempDir()
	want(t, cluster, "export csv "+dir, "5 switches, 6 links and 1 policies")
	if _, err := netfile.Read(dir); err == nil || !strings.Contains(err.Error(), `line 7: the export marks this link as "quarantined`) {
		t.Errorf("a quarantined link is read as a planned one: %v", err)
	}
	rows := strings.SplitAfter(string(read(t, filepath.Join(dir, netfile.LinksFile))), "\n")
	if err := os.WriteFile(filepath.Join(dir, netfile.LinksFile), []byte(strings.Join(rows[:6], "")), 0o600); err != nil || strings.Contains(rows[6], ",=1+1") {
		t.Fatalf("%v, with the last row %s", err, rows[6])
	}
	network, err := netfile.Read(dir)
	if err != nil || len(network.Links) != 5 || network.Links[4] != standin.Sample().Links[4] {
		t.Fatalf("got %+v, %v", network, err)
	}
	if !slices.Equal(network.Policies, standin.Sample().Policies) {
		t.Errorf("the export has the policies %v", network.Policies)
	}
	if flows, err := netfile.ReadFlows(dir, network); err != nil || len(flows) != 3 {
		t.Errorf("got %v, %v", flows, err)
	}
	if links := string(read(t, filepath.Join(dir, netfile.LinksFile))); !strings.Contains(links, "w,1,hub,1,1,down") || strings.Contains(links, ",=1+1") {
		t.Errorf("links.csv is:\n%s", links)
	}
	if _, err := run(t, cluster, "export", "csv", dir); err == nil {
		t.Error("an export replaced files unasked")
	}
	want(t, cluster, "export csv --force --json "+dir, `"version": 5`)

	graph, _ := run(t, cluster, "export", "graphml", "-")
	imported, err := importer.Options{}.Import(strings.NewReader(graph), "export")
	if err != nil || len(imported.Network.Links) != 5 || imported.Network.Links[4] != network.Links[4] || imported.Network.Switches[2].Role != netfile.Firewall {
		t.Errorf("got %+v, %v from:\n%s", imported, err, graph)
	}

	if !strings.Contains(graph, `<data key="policies">from_region,to_region,via_role&#xA;west,east,firewall&#xA;</data>`) {
		t.Errorf("there are no policies in:\n%s", graph)
	}

	path := filepath.Join(dir, "topology.json")
	want(t, cluster, "export rfc8345 "+path)
	var doc map[string]map[string][]struct {
		Nodes    []ietfNode   `json:"node"`
		Links    []ietfLink   `json:"ietf-network-topology:link"`
		Policies []ietfPolicy `json:"cairn-policy:policy"`
	}
	if err := json.Unmarshal(read(t, path), &doc); err != nil {
		t.Fatal(err)
	}
	if n := doc["ietf-network:networks"]["network"][0]; len(n.Nodes) != 5 || len(n.Links) != 8 || n.Nodes[2].Role != "firewall" || !slices.Equal(n.Policies, []ietfPolicy{{"west", "east", "firewall"}}) {
		t.Errorf("got %+v", n)
	}
}
