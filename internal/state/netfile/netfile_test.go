package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

var clean = map[string]string{
	SwitchesFile: "name,region,role,lat,lon\na,North East,core,50.125,-3.5\n-b,Süd,firewall,,\n",
	LinksFile:    "a,a_port,b,b_port,cost\na,1,-b,xe-0/0/1,10\na,2,-b,007,16777215\n",
	PoliciesFile: "from_region,to_region,via_role\nNorth East,Süd,firewall\n",
	ServicesFile: "name,prefix,from,to\nweb,10.0.0.0/8,a,-b\n",
	FlowsFile:    "switch,priority,prefix,out_port\na,0,2001:db8::/32,1\n-b,0,2001:db8::/32,=up\n",
}

var (
	cleanNetwork = &Network{
		Switches: []Switch{{"a", "North East", Core, &Position{50.125, -3.5}}, {"-b", "Süd", Firewall, nil}},
		Links:    []Link{{"a", "1", "-b", "xe-0/0/1", 10, "", 0}, {"a", "2", "-b", "007", MaxCost, "", 0}},
		Policies: []Policy{{"North East", "Süd", Firewall}},
		Services: []Service{{Name: "web", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "-b"}},
	}
	cleanFlows = []Flow{{"a", 0, netip.MustParsePrefix("2001:db8::/32"), "1"}, {"-b", 0, netip.MustParsePrefix("2001:db8::/32"), "=up"}}
)

func readFolder(t *testing.T, files map[string]string) (*Network, []Flow, error) {
	t.Helper()
	dir := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return readAll(dir)
}

func readAll(dir string) (*Network, []Flow, error) {
	n, err := Read(dir)
	if err != nil {
		return nil, nil, err
	}
	flows, err := ReadFlows(dir, n)
	return n, flows, err
}

func replacing(pairs ...string) func(string) string { return strings.NewReplacer(pairs...).Replace }

func eachRow(change func(cells []string) []string) func(string) string {
	return func(text string) string {
		var out strings.Builder
		for line := range strings.Lines(text) {
			out.WriteString(strings.Join(change(strings.Split(strings.TrimSpace(line), ",")), ",") + "\n")
		}
		return out.String()
	}
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	for name, save := range map[string]func(string) string{
		"clean":         replacing(),
		"semicolons":    replacing(",", ";", "50.125", "50,125"),
		"tabs":          replacing(",", "\t"),
		"CRLF":          replacing("\n", "\r\n"),
		"CR":            replacing("\n", "\r"),
		"spaces":        replacing(",", " , "),
		"empty rows":    replacing("\n", "\n,,,\n\n"),
		"letter case":   replacing("name", "Name", "a_port", "A Port", "core", "CORE", "lat", "Latitude", "db8", "DB8"),
		"decimal cost":  replacing(",10\n", ",10.00\n"),
		"exponent":      replacing("16777215", "1.6777215E+07"),
		"BOM":           func(s string) string { return "\ufeff" + s },
		"title":         func(s string) string { return "sep=,\nOur \"main\" network; 2027,,\n\n" + s },
		"no last break": strings.TrimSpace,
		"header again":  func(s string) string { return s + strings.Split(s, "\n")[0] },
		"extra column":  eachRow(func(cells []string) []string { return append([]string{`"x, y"`}, cells...) }),
		"other order":   eachRow(func(cells []string) []string { slices.Reverse(cells); return cells }),
		"UTF-16": func(s string) string {
			s, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s)
			return s
		},
	} {
		files := map[string]string{}
		for file, content := range clean {
			files[file] = save(content)
		}
		n, flows, err := readFolder(t, files)
		if err == nil && name == "extra column" && len(n.Unread) == 4 {
			n.Unread = nil
		}
		if err != nil || !reflect.DeepEqual(n, cleanNetwork) || !slices.Equal(flows, cleanFlows) {
			t.Errorf("%s: got %+v, %v, %v", name, n, flows, err)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for _, c := range []struct{ file, row, want string }{
		{SwitchesFile, "a,x,core", "switch a is already on line 2"},
		{SwitchesFile, "c d,x,core", `name: "c d" may hold only`},
		{SwitchesFile, "..,x,core", "cannot be a name"},
		{SwitchesFile, "c,,core", "region: the cell is empty"},
		{SwitchesFile, "c,S\xfcd,core", "save the file as CSV UTF-8"},
		{SwitchesFile, "c,x,spine", `role: "spine" is not one of`},
		{SwitchesFile, "c,x,core,91,0", `lat: "91" is not a number from -90 to 90`},
		{SwitchesFile, "c,x,core,1,", "lon: the cell is empty"},
		{SwitchesFile, `c,x,core,"1,234",0`, "without thousands separators"},
		{LinksFile, "a,3,c,1,1", `b: "c" is not in switches.csv`},
		{LinksFile, "a,3,a,1,1", `port "1" of a already has a link, on line 2`},
		{LinksFile, "a,3,-b,3,0", "from 1 to 16777215"},
		{LinksFile, "a,3,-b,3,16777216", "from 1 to 16777215"},
		{LinksFile, "a,3,-b,3,1.55E+01", "not a whole number"},
		{LinksFile, "a,3,-b,3,1.000", "without separators"},
		{LinksFile, "a,3,-b,3,1,000", "6 cells but the header has 5"},
		{LinksFile, "a,3,-b", "b_port: the cell is empty"},
		{LinksFile, "a,\"3,-b,3,1\nmore", `missing " in quoted-field`},
		{LinksFile, strings.Repeat("x", 2*maxRowBytes), "longer than 1 MiB"},
		{PoliciesFile, "\nnorth east,Süd,firewall", "is not the region of any switch"},
		{PoliciesFile, "\nNorth East,Süd,core", "an earlier row"},
		{ServicesFile, "\nweb,::/0,a,-b", "service web is already on line 2"},
		{FlowsFile, "a,1,10.0.0.1/8,1", "did you mean 10.0.0.0/8?"},
		{FlowsFile, "a,1,ten,1", "is not a prefix"},
		{FlowsFile, "a,0,2001:0db8::/32,2", "already has a flow for 2001:db8::/32 at priority 0, on line 2"},
	} {
		files := maps.Clone(clean)
		files[c.file] += c.row + "\n"
		_, _, err := readFolder(t, files)
		if err == nil || !strings.Contains(err.Error(), c.file+", line 4: ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.40q: got %.300v, want line 4 of %s and %q", c.row, err, c.file, c.want)
		}
	}
}

func TestBadHeaders(t *testing.T) {
	for content, want := range map[string]string{
		"":                        "no header row",
		"a,x,core\n":              "no header row",
		"title\nname;role\n":      "line 2: the header row lacks region",
		"name,region,role,Role\n": "two columns are headed role",
		"name,region,role\n":      "lists no switches",
	} {
		if _, _, err := readFolder(t, map[string]string{SwitchesFile: content}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", content, err, want)
		}
	}
}

func TestOnlySwitchesAndLinksMustExist(t *testing.T) {
	files := map[string]string{SwitchesFile: clean[SwitchesFile]}
	if _, _, err := readFolder(t, files); err == nil || !strings.Contains(err.Error(), LinksFile) {
		t.Errorf("without links: %v", err)
	}
	files[LinksFile] = clean[LinksFile]
	if n, flows, err := readFolder(t, files); err != nil || len(n.Links) != 2 || flows != nil {
		t.Errorf("got %v, %v, %v", n, flows, err)
	}
}

func TestFolderRoundTrip(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if err := Write(dir, cleanNetwork); err != nil {
		t.Fatal(err)
	}
	if err := WriteFlows(dir, cleanFlows); err != nil {
		t.Fatal(err)
	}
	if n, flows, err := readAll(dir); err != nil || !reflect.DeepEqual(n, cleanNetwork) || !slices.Equal(flows, cleanFlows) {
		t.Errorf("got %+v, %v, %v", n, flows, err)
	}
}

func TestTextStaysTextAndRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := strings.TrimSpace(rapid.StringMatching(`[-=+@'",; a1.]{1,5}`).Draw(t, "cell"))
		var file bytes.Buffer
		w := NewTableWriter(&file, "text", "id")
		w.Row(cell, "1")
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		written := strings.TrimPrefix(strings.Split(file.String(), "\n")[1], `"`)
		if strings.ContainsAny(written[:1], "=+-@") && !negativeNumber.MatchString(cell) {
			t.Fatalf("%q is written as the formula %s", cell, written)
		}
		var got []string
		err := ScanTable(&file, "x", Schema{Required: []string{"text", "id"}}, func(r *Row) { got = append(got, r.Text(0)) })
		if err != nil || !slices.Equal(got, []string{cell}) {
			t.Fatalf("%q came back as %q, %v", cell, got, err)
		}
	})
}

// FuzzScanTable checks that any input gives rows in order of line, or an error
// that names the file.
func FuzzScanTable(f *testing.F) {
	f.Add("title\r\nPrefix;Switch;priority;out_port\r\n::/0;\"a\";1,0;2\r\n")
	f.Add(clean[FlowsFile])
	f.Fuzz(func(t *testing.T, input string) {
		last := 1
		err := ScanTable(strings.NewReader(input), "x", flowsSchema, func(r *Row) {
			r.Name(0)
			r.Uint(1, 0, MaxPriority)
			r.Float(1, 0, 9)
			if prefix := r.Prefix(2); r.Line() <= last || !r.Failed() && !prefix.IsValid() {
				t.Fatalf("line %d after %d, prefix %v", r.Line(), last, prefix)
			}
			last = r.Line()
		})
		if err != nil && !strings.HasPrefix(err.Error(), "x") {
			t.Fatal(err)
		}
	})
}

// FuzzRead replaces one file of a clean folder. What then reads is written and read back the same.
func FuzzRead(f *testing.F) {
	names := slices.Sorted(maps.Keys(clean))
	for i, name := range names {
		f.Add(uint8(i), clean[name])
	}
	f.Add(uint8(slices.Index(names, SwitchesFile)), strings.Replace(clean[SwitchesFile], "lat,lon", "la,cot", 1))
	f.Add(uint8(slices.Index(names, LinksFile)), strings.Replace(clean[LinksFile], "cost", "cost,duct", 1))
	f.Fuzz(func(t *testing.T, file uint8, content string) {
		files := maps.Clone(clean)
		files[names[int(file)%len(names)]] = content
		n, flows, err := readFolder(t, files)
		if err != nil {
			return
		}
		dir := t.TempDir()
		if err := errors.Join(Write(dir, n), WriteFlows(dir, flows)); err != nil {
			t.Fatal(err)
		}
		if back, backFlows, err := readAll(dir); err != nil || !reflect.DeepEqual(back.Bare(), n.Bare()) || !slices.Equal(backFlows, flows) {
			t.Fatalf("%+v reads back as %+v: %v", n, back, err)
		}
	})
}

func BenchmarkReadTwoMillionFlows(b *testing.B) {
	n, flows, dir := new(Network), make([]Flow, 2_000_000), b.TempDir()
	for i := range 12_000 {
		n.Switches = append(n.Switches, Switch{Name: fmt.Sprintf("switch-%d", i)})
	}
	for i := range flows {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
		flows[i] = Flow{n.Switches[i*len(n.Switches)/len(flows)].Name, 100, prefix, FormatUint(uint32(i % 30))}
	}
	if err := WriteFlows(dir, flows); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if got, err := ReadFlows(dir, n); err != nil || len(got) != len(flows) {
			b.Fatal(len(got), err)
		}
	}
}

func TestDuctsAreReadInOneFormAndWrittenBack(t *testing.T) {
	files := map[string]string{SwitchesFile: clean[SwitchesFile], LinksFile: "a,a_port,b,b_port,cost,Duct\na,1,-b,1,1, north 7;;bridge ;north 7\na,2,-b,2,1,\n"}
	n, _, err := readFolder(t, files)
	if err != nil || n.Links[0].Ducts != "bridge;north 7" || n.Links[1].Ducts != "" {
		t.Fatal(n, err)
	}
	dir := t.TempDir()
	if err := Write(dir, n); err != nil {
		t.Fatal(err)
	}
	if again, err := Read(dir); err != nil || !reflect.DeepEqual(again, n) {
		t.Error(again, err)
	}
	files[LinksFile] += "a,3,-b,3,1," + strings.Repeat("x", MaxName+1)
	if _, _, err := readFolder(t, files); err == nil || !strings.Contains(err.Error(), "line 4") {
		t.Error(err)
	}
}
