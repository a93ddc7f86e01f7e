package importer

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

const (
	triangle     = "graph [ node [ id a ] node [ id b ] node [ id c ]\n"
	exportHeader = "ID,Termination A,Termination B,Device A,Device B,Status,Type,Length\n"
	importHeader = "side_a_device,side_a_type,side_a_name,side_b_device,side_b_type,side_b_name,length,length_unit\n"
	yEdStart     = `<graphml xmlns:y="y"><key for="node" id="g" yfiles.type="nodegraphics"/><graph edgedefault="directed">` + "\n"
	yEdGroup     = `<node id="n0" yfiles.foldertype="group"><data key="g"><y:GroupNode><y:NodeLabel>Room 1</y:NodeLabel></y:GroupNode></data><graph>
<node id="n1"><data key="g"><y:ShapeNode><y:NodeLabel> </y:NodeLabel><y:NodeLabel>leaf1<y:LabelModel/></y:NodeLabel><y:NodeLabel>QFX</y:NodeLabel></y:ShapeNode></data></node>
<node id="n2"><data key="g"><y:ShapeNode><y:NodeLabel>leaf2</y:NodeLabel></y:ShapeNode></data></node></graph></node>` + "\n"
)

// sides is the triangle with these attributes on a-b, b-c and a-c, on lines 2 to 4.
func sides(ab, bc, ac string) string {
	return triangle + fmt.Sprintf("edge [ source a target b %s ]\nedge [ source b target c %s ]\nedge [ source a target c %s ] ]", ab, bc, ac)
}

func onosLink(from, fromPort, to, toPort, rest string) string {
	return fmt.Sprintf(`{"src":{"device":%q,"port":%q},"dst":{"device":%q,"port":%q}%s}`, from, fromPort, to, toPort, rest)
}

func onosLinks(links ...string) string { return "{\"links\":[\n" + strings.Join(links, ",\n") + "]}" }

// outline gives the switches' names, and then the links.
func outline(n *netfile.Network) string {
	var words []string
	for _, s := range n.Switches {
		words = append(words, s.Name)
	}
	for _, l := range n.Links {
		words = append(words, fmt.Sprintf("%s:%s-%s:%s=%d", l.A, l.APort, l.B, l.BPort, l.Cost))
	}
	return strings.Join(words, " ")
}

func TestAnImportKeepsTheFilesMeaning(t *testing.T) {
	costing := func(ab, bc, ac int) string {
		return fmt.Sprintf("a b c a:1-b:1=%d b:2-c:1=%d a:2-c:2=%d", ab, bc, ac)
	}
	for name, c := range map[string]struct{ input, want, note string }{
		"an export's unplanned link": {
			sides("cost 10 floor 10", "cost 10 floor 10", `cost 1 floor 0 why "quarantined: not in the planned wiring"`), "a b c a:1-b:1=10 b:2-c:1=10", "which the plan does not have: 1 (line 4)",
		},
		"an export's link below its floor": {
			sides("cost 10 floor 10", "cost 10 floor 0", `cost 1 floor 50 why "quarantined: below its cost floor"`), costing(10, 10, 50), "given their floor",
		},
		"tiny weights":           {sides("weight 0.00002", "weight 0.00003", "weight 0.001"), costing(2, 3, 100), "times 100000"},
		"weights that are close": {sides("weight 1.0001", "weight 1.0002", "weight 2"), costing(10001, 10002, 20000), ""},
		"endless fractions":      {sides("cost 0.3333333333", "cost 0.5", "cost 1"), costing(3333333, 5000000, 10000000), ""},
		"large with fractions":   {sides("metric 50000.5", "metric 2", "metric 3"), costing(5000050, 200, 300), ""},
		"short lengths":          {sides("length 0.1", "dist 0.2", "distance 0.9"), costing(100, 200, 900), ""},
		"lengths with units":     {sides(`length "300 m"`, `length "2km"`, `length "1,5 km"`), costing(300, 2000, 1500), ""},
		"a campus by its coordinates": {
			"graph [ node [ id a lat 0 lon 0 ] node [ id b lat 0 lon 0.001 ] node [ id c lat 0 lon 0.005 ] " + strings.TrimPrefix(sides("", "", ""), triangle),
			costing(111, 445, 556), "",
		},
		"parallel one-way edges": {
			"graph [ node [ id a ] node [ id b ] edge [ source a target b cost 2 ] edge [ source a target b cost 3 ] " +
				"edge [ source b target a cost 3 ] edge [ source b target a cost 2 ] directed 1 ]", "a b a:1-b:1=2 a:2-b:2=3", "",
		},
		"a metric in one direction only": {
			onosLinks(onosLink("a", "1", "b", "2", ""), onosLink("b", "2", "a", "1", `,"annotations":{"metric":"40"}`)), "a b a:1-b:2=40", "",
		},
		"ONOS's named ports": {
			onosLinks(onosLink("a", "1", "b", "[xe-0/0/2](2)", ""), onosLink("b", "2", "a", "[eth1](1)", "")), "a b a:eth1-b:xe-0/0/2=1", "",
		},
		"yEd's groups and labels": {yEdStart + yEdGroup + `<edge source="n1" target="n2"/></graph></graphml>`, "leaf1 leaf2 leaf1:1-leaf2:1=1", "groups left out"},
		"yEd's groups in GML": {
			`graph [ node [ id 0 label "Room" isGroup 1 ] node [ id 1 label "x" gid 0 ] node [ id 2 label "y" gid 0 ] edge [ source 1 target 2 ] ]`,
			"x y x:1-y:1=1", "groups left out",
		},
		"labels and asset tags":         {exportHeader + `1,"e1 (up, left)",e2 (a (b)),r1 (T-77),r2,Connected,,` + "\n", "r1 r2 r1:e1-r2:e2=1", ""},
		"import columns with no status": {importHeader + "r1,dcim.interface,e1,r2,dcim.interface,e1,,\n", "r1 r2 r1:e1-r2:e1=1", "taken to be connected as NetBox would: 1"},
		"brackets in import columns":    {importHeader + "r1,dcim.interface,e1 (a),r2,dcim.interface,Console,,\n", "r1 r2 r1:e1 (a)-r2:Console=1", ""},
		"a breakout cable": {
			exportHeader + "1,e1,e1,r1,r2,Connected,,\n" + `2,e2,"e1,e2",r1,"r3,r4",Connected,,` + "\n", "r1 r2 r1:e1-r2:e1=1", "breakout cables left out, since the file does not say which port meets which: 1 (line 3)",
		},
		"cables not in service": {
			exportHeader + "1,e1,e1,r1,r2,Planned,,\n2,e1,e1,r1,r3,connected,,\n3,e2,e1,r1,r4,Decommissioning,,\n", "r1 r3 r1:e1-r3:e1=1", "2 (lines 2, 4)",
		},
		"a power cord with no type": {exportHeader + "1,PSU1,Outlet 4,r1,pdu,Connected,,\n2,e1,e1,r1,r2,Connected,,\n", "r1 r2 r1:e1-r2:e1=1", "1 (line 2)"},
		"exported lengths":          {exportHeader + "1,e1,e1,r1,r2,Connected,,3 m\n2,e2,e2,r1,r2,Connected,,2 Kilometers\n", "r1 r2 r1:e1-r2:e1=3 r1:e2-r2:e2=2000", ""},
		"lengths in import columns": {
			importHeader + "r1,dcim.interface,e1,r2,dcim.interface,e1,40,km\nr1,dcim.interface,e2,r2,dcim.interface,e2,500,m\n", "r1 r2 r1:e1-r2:e1=40000 r1:e2-r2:e2=500", "",
		},
	} {
		result, err := Options{}.Import(strings.NewReader(c.input), "x")
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got, notes := outline(result.Network), strings.Join(result.Notes, "\n"); got != c.want || !strings.Contains(notes, c.note) {
			t.Errorf("%s: got %s, want %s, with the notes\n%s", name, got, c.want, notes)
		}
	}
}

func TestNetBoxsPortsAreJudgedByTheirNamesOnlyOnRequest(t *testing.T) {
	const link = exportHeader + "1,e1,e1,r1,r2,Connected,,\n"
	for rows, lines := range map[string]string{
		"2,e2,Front,r1,r3,Connected,CAT6,\n":                         "line 3",
		"2,con0,Port 3,r1,ts,Connected,,\n":                          "line 3",
		"2,PSU1,Outlet 4,r1,r3,Connected,CAT6,\n":                    "line 3",
		"2,e8,Port 1,r1,Patch Panel 2,Connected,,\n":                 "line 3",
		"2,e7,Front 2,r1,x1,Connected,,\n3,7,e7,x1,r2,Connected,,\n": "lines 3, 4",
	} {
		if _, err := (Options{}).Import(strings.NewReader(link+rows), "x"); err == nil || !strings.Contains(err.Error(), "the names on "+lines) {
			t.Errorf("got %v from\n%s", err, rows)
		}
		result, err := Options{ByNames: true}.Import(strings.NewReader(link+rows), "x")
		if err != nil || outline(result.Network) != "r1 r2 r1:e1-r2:e1=1" || !strings.Contains(strings.Join(result.Notes, "\n"), "("+lines+")") {
			t.Errorf("by names, got %+v and %v from\n%s", result, err, rows)
		}
	}
}

func TestWhatCannotBeKeptIsRefusedWithItsLine(t *testing.T) {
	const sited = "Termination A,Termination B,Device A,Device B,Site A,Site B,Status\ne1,e1,r1,r2,North,North,Connected\n"
	for input, want := range map[string]string{
		sited + "e2,e1,r1,r3,NORTH.,North,Connected\n":                                            `line 3: "r1" is in the site "NORTH." here, and in "North" above`,
		sited + "e2,e1,r1,r3,,North,Connected\n":                                                  `line 3: "r1" is in the site "" here, and in "North" above`,
		sides("weight 0.000001", "weight 1", "weight 9000"):                                       "line 2: the cost 0.000001 is too small beside 9000, on line 4",
		sides("cost 1", "cost 0", "cost 1"):                                                       `line 3: the cost "0" is not a number above 0`,
		sides("cost 1", "weight 2", "cost 1"):                                                     "line 3: this link has a weight and no cost, but that on line 2 has a cost",
		sides("cost 1 cost 2", "", ""):                                                            `line 2: the key cost is given twice, as "1" and "2"`,
		sides("length 1", `length "far"`, ""):                                                     `line 3: the length "far" is not`,
		sides("length -1", "", ""):                                                                `line 2: the length "-1" is not`,
		sides(`length "1,200"`, "", ""):                                                           `line 2: the length "1,200" is not`,
		exportHeader + "1,e1,e1,r1,r2,Connected,,30\n":                                            "line 2: the length 30 has no unit",
		"Termination A,Termination B,Device A,Device B\ne1,e1,r1,r2\n":                            "line 2: the file does not say whether this cable is connected",
		exportHeader + "1,e1,e1,r1,r2,Connected,,\n2,e2,e2,r1,r2,,,\n":                            "line 3: the file does not say whether this cable is connected",
		strings.ReplaceAll(importHeader+"r1,,e1,r2,,e1,1.500,m\n", ",", ";"):                      `line 2: length: "1.500" may have a thousands separator`,
		strings.ReplaceAll(exportHeader+"1,e1,e1,r1,r2,Connected,,1.500 m\n", ",", "\t"):          `line 2: length: "1.500 m" may have a thousands separator`,
		exportHeader + "1,e1,e1,r1,r2,Geplant,,\n":                                                `line 2: status: "Geplant" is not one of`,
		"ID,Label,Termination A,Termination B,Status,Type\n1,,e1,e2,Connected,\n":                 "does not say which device",
		yEdStart + yEdGroup + `<edge source="n0" target="n2"/></graph></graphml>`:                 `line 5: the edge ends at the group "Room 1"`,
		onosLinks(onosLink("a", "[e1](1)", "b", "1", ""), onosLink("b", "1", "a", "[e2](1)", "")): `line 3: port 1 of "a" is named both "e1" and "e2"`,
		onosLinks(onosLink("a", "1", "b", "1", `,"annotations":{"metric":3}`), onosLink("b", "1", "a", "1", `,"annotations":{"metric":4}`)): "line 3: this link costs 4 here and 3 on line 2",
	} {
		if _, err := (Options{}).Import(strings.NewReader(input), "x"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q, from\n%s", err, want, input)
		}
	}
}

func TestCostsKeepTheirRatiosAtAnyMagnitude(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		key, exponent := []string{"cost", "metric", "weight", "dist", "distance", "length"}[r.IntN(6)], r.IntN(14)-12
		var digits [3]uint64
		var attrs [3]string
		for i := range digits {
			digits[i] = 1 + r.Uint64N(9999)
			attrs[i] = fmt.Sprintf("%s %de%d", key, digits[i], exponent)
		}
		result, err := Options{}.Import(strings.NewReader(sides(attrs[0], attrs[1], attrs[2])), "x")
		if err != nil {
			t.Fatal(attrs, err)
		}
		for i, l := range result.Network.Links {
			if uint64(l.Cost)*digits[0] != uint64(result.Network.Links[0].Cost)*digits[i] {
				t.Fatalf("%v became %s", attrs, outline(result.Network))
			}
		}
	}
}

func TestPoliciesComeBackFromAnExport(t *testing.T) {
	const export = `<graphml><key id="policies" for="graph" attr.name="policies"/><graph><data key="policies">from_region,to_region,via_role
west,%s,firewall
</data><node id="w"><data key="region">west</data></node><node id="e"><data key="region">east</data></node></graph></graphml>`
	dir := t.TempDir()
	if _, err := run(strings.NewReader(fmt.Sprintf(export, "east")), "-", dir); err != nil {
		t.Fatal(err)
	}
	if got := read(t, dir, netfile.PoliciesFile); !strings.Contains(got, "west,east,firewall") {
		t.Errorf("got %s", got)
	}
	if _, err := (Options{}).Import(strings.NewReader(fmt.Sprintf(export, "north")), "x"); err == nil || !strings.Contains(err.Error(), `"north" is not the region`) {
		t.Errorf("got %v", err)
	}
}

// Each file is 24 MiB of the smallest thing that its reader could keep.
func TestJunkIsRefusedWithoutBeingStored(t *testing.T) {
	const size = 24 << 20
	for _, c := range []struct{ start, unit, want string }{
		{`{"links":[`, "{},", "line 1: the link lacks src.device"},
		{`{"devices":[`, "{},", "line 1: the node has no id"},
		{`{"links":[{"annotations":{"a":[`, "0,", "longer than 1 MiB"},
		{"graph [", "node[]", "line 1: the node has no id"},
		{"graph [", "edge[]", "line 1: the edge lacks a source or a target"},
		{"graph [ node [", "z[]", "the file ends inside"},
		{"<graphml><graph>", "<edge/>", "line 1: the edge lacks a source or a target"},
		{"<graphml>", "<key/>", "line 1: the key has no id"},
		{"<graphml>", "<a>", "nested more than"},
	} {
		input := c.start + strings.Repeat(c.unit, size/len(c.unit))
		var before, read, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = io.ReadAll(strings.NewReader(input)) // What this takes depends on the build: twice as much with the race detector.
		runtime.ReadMemStats(&read)
		_, err := Options{}.Import(strings.NewReader(input), "x")
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - read.TotalAlloc; err == nil || !strings.Contains(err.Error(), c.want) || took > read.TotalAlloc-before.TotalAlloc+size*5/2 {
			t.Errorf("%s%s...: took %d MiB, and got %v", c.start, c.unit, took>>20, err)
		}
	}
}

func TestMoreNodesThanTheLimitAreRefused(t *testing.T) {
	var input strings.Builder
	for i := range MaxNodes + 1 {
		fmt.Fprintf(&input, "node [ id %d ]\n", i)
	}
	if _, err := (Options{}).Import(strings.NewReader("graph [ "+input.String()+"]"), "x"); err == nil || !strings.Contains(err.Error(), "line 250001: the file has more than 250000 nodes") {
		t.Errorf("got %v", err)
	}
}

func TestAnImportKeepsDucts(t *testing.T) {
	for _, input := range []string{
		sides(`duct "y; x"`, "", ""),
		onosLinks(onosLink("a", "1", "b", "1", `,"annotations":{"SRLG":"y"}`), onosLink("b", "1", "a", "1", `,"annotations":{"srlg":"x"}`)),
		"Termination A,Termination B,Device A,Device B,Status,cf_duct\ne1,e1,r1,r2,Connected,x;y\n",
	} {
		if result, err := (Options{}).Import(strings.NewReader(input), "x"); err != nil || result.Network.Links[0].Ducts != "x;y" {
			t.Errorf("%s gives %v, %v", input, result, err)
		}
	}
}
