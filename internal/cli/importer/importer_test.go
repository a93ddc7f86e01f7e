package importer

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

var samples = map[string]struct{ switches, links, note string }{
	"ring.graphml": {
		"name,region,role,lat,lon\nZurich,Switzerland,core,47,8\nFrankfurt,Germany,core,50,8\n" +
			"None-2,Germany,edge,,\nNone-3,default,edge,,\nfw-1,Switzerland,firewall,,\n",
		"Zurich,1,Frankfurt,2,334\nFrankfurt,1,Zurich,2,334\nFrankfurt,3,None-2,1,334\nfw-1,1,Zurich,3,334\n",
		"self-loops left out: 1",
	},
	"directed.gml": {
		"name,region,role,lat,lon\nPoznan-R-D-old,central,edge,52.4,17\nberlin,west,core,52.5,13.4\ncmd,west,edge,,\n",
		"Poznan-R-D-old,1,berlin,1,20\nPoznan-R-D-old,2,berlin,2,30\nberlin,3,cmd,1,30\n",
		"one-way edges taken as two-way links: 2",
	},
	"onos.json": {
		"name,region,role\nof-01,default,edge\nof-02,default,edge\nof-03,default,edge\n",
		"of-01,1,of-02,7,1\nof-01,2,of-02,8,1\n",
		"whose port has another link: 1",
	},
	"cables.csv": {
		"name,region,role\nNorth-rtr1,North,core\nSouth-rtr1,South,edge\nsw-1,North,edge\n",
		"North-rtr1,xe-0/0/1,South-rtr1,xe-0/0/2,1\nNorth-rtr1,xe-0/0/3,sw-1,Ethernet 1,1\n",
		"circuits): 2",
	},
}

func read(t testing.TB, path ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func run(stdin io.Reader, args ...string) (string, error) {
	var out strings.Builder
	cmd := Command()
	cmd.SetArgs(args)
	cmd.SetIn(stdin)
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	err := cmd.Execute()
	return out.String(), err
}

func TestEachFormat(t *testing.T) {
	for file, want := range samples {
		windows, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
			strings.NewReplacer("\n", "\r\n", "UTF-8", "UTF-16").Replace(read(t, "testdata", file)))
		if err != nil {
			t.Fatal(err)
		}
		for _, source := range []string{filepath.Join("testdata", file), "-"} {
			dir := t.TempDir()
			out, err := run(strings.NewReader(windows), source, dir)
			if err != nil || !strings.Contains(out, want.note) {
				t.Fatalf("%s from %s: %v\n%s", file, source, err, out)
			}
			if got := read(t, dir, netfile.SwitchesFile); got != want.switches {
				t.Errorf("%s from %s gave the switches\n%s", file, source, got)
			}
			if got := read(t, dir, netfile.LinksFile); got != "a,a_port,b,b_port,cost\n"+want.links {
				t.Errorf("%s from %s gave the links\n%s", file, source, got)
			}
		}
	}
}

func TestNetBoxTableExport(t *testing.T) {
	result, err := Options{}.Import(strings.NewReader("ID;Device A;Termination A;Device B;Termination B;Type;Status\n1;a;e1;b;e2;CAT6;Connected\n2;a;PSU;pdu;1;Power;Connected\n"), "x")
	if err != nil {
		t.Fatal(err)
	}
	if want := []netfile.Link{{A: "a", APort: "e1", B: "b", BPort: "e2", Cost: 1}}; !reflect.DeepEqual(result.Network.Links, want) {
		t.Errorf("got %v", result.Network.Links)
	}
}

func TestUnevenCostsBecomeTheHigherOnRequest(t *testing.T) {
	dir := t.TempDir()
	out, err := run(strings.NewReader("graph [ directed 1 node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 cost 3 ] edge [ source 2 target 1 cost 4 ] ]"), "-", dir, "--higher-cost")
	if err != nil {
		t.Fatal(err)
	}
	if links := read(t, dir, netfile.LinksFile); !strings.HasSuffix(links, "cost\n1,1,2,1,4\n") || !strings.Contains(out, "differ in cost") {
		t.Errorf("got %s%s", links, out)
	}
}

func TestFractionalMetricsKeepTheirOrder(t *testing.T) {
	result, err := Options{}.Import(strings.NewReader(`<graphml><key id="w" for="edge" attr.name="weight"><default>0.2</default></key><graph>
		<node id="a"><graph><node id="b"/></graph></node>
		<edge source="a" target="b"/><edge source="a" target="b"><data key="w">0.4</data></edge></graph></graphml>`), "x")
	if err != nil {
		t.Fatal(err)
	}
	if links := result.Network.Links; links[0].Cost != 200 || links[1].Cost != 400 {
		t.Errorf("got %v", links)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	const pair, cables = "graph [ node [ id 1 ] node [ id 2 ]\n", "side_a_device,side_a_name,side_b_device,side_b_name\n"
	for input, want := range map[string]string{
		"":                                    "x: this is not GraphML",
		"graph [ ]":                           "no nodes",
		pair:                                  "line 2: the file ends inside the list opened on line 1",
		pair + `label "open ]`:                "line 2: a string has no closing quote",
		pair + "] ]":                          `expected a key, found "]"`,
		pair + "node [ id ] ]":                `"id" has no value`,
		pair + "node [ id 2 ] ]":              `two nodes have the id "2"`,
		pair + "edge [ source 1 target 3 ] ]": `line 2: no node has the id "3"`,
		strings.Repeat("graph [ ", 99):        "nested more than 64 deep",
		"<html/>":                             "graphml",
		"<graphml>\n<graph>":                  "line 2",
		`{"devices": [{"id": "of:1"}]}`:       "/onos/v1/links",
		"{\n\"links\": [,]}":                  "line 2",
		`{"links": [{"source": 1}]}`:          "line 1: the link lacks src.device",
		`{"links": []} {"links": []}`:         "more than one JSON value",
		cables + "a,1,b,1\na,1,c,1\n":         `line 3: this link and that on line 2 both use port "1" of "a"`,
		"side_a_device,side_a_name\na,b\n":    "lacks side_b_name",
		"<graphml><graph><hyperedge/></graph></graphml>": "hyperedge",
		pair + "edge [ source 1 target 2 cost -4 ] ]":    `the cost "-4"`,
		pair + "edge [ source 1 target 2 cost 1e9 ] ]":   "above 16777215",
	} {
		if _, err := (Options{}).Import(strings.NewReader(input), "x"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", input, err, want)
		}
	}
}

func TestImportLosesNoEarlierFile(t *testing.T) {
	dir := t.TempDir()
	for _, file := range []string{"onos.json", "cables.csv", "directed.gml"} {
		if _, err := run(nil, filepath.Join("testdata", file), dir); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := run(strings.NewReader("graph ["), "-", dir); err == nil {
		t.Fatal("a broken file was imported")
	}
	for kept, from := range map[string]string{"switches.csv.1.bak": "onos.json", "switches.csv.2.bak": "cables.csv", "switches.csv": "directed.gml"} {
		if got := read(t, dir, kept); got != samples[from].switches {
			t.Errorf("%s holds\n%s", kept, got)
		}
	}
}

// FuzzImport checks that whatever imports is a valid network folder.
func FuzzImport(f *testing.F) {
	for file := range samples {
		f.Add([]byte(read(f, "testdata", file)))
	}
	f.Add([]byte(exportHeader + "1,e1 (up),e1,r1 (T),r2,Connected,,3 m\n"))
	f.Add([]byte(yEdStart + yEdGroup + `<edge source="n1" target="n2"/></graph></graphml>`))
	f.Add([]byte(onosLinks(onosLink("a", "[e1](1)", "b", "1", `,"annotations":{"metric":0.5}`))))
	f.Add([]byte(sides(`duct "[1, 2]"`, "", "")))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, input []byte) {
		result, err := Options{}.Import(bytes.NewReader(input), "x")
		if err != nil {
			return
		}
		if err := netfile.Write(dir, result.Network); err != nil {
			t.Fatal(err)
		}
		if back, err := netfile.Read(dir); err != nil || !reflect.DeepEqual(back.Bare(), result.Network.Bare()) {
			t.Fatalf("read back as %+v, %v; want %+v", back, err, result.Network)
		}
	})
}
