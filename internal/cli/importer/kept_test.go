package importer

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func annotated(annotations string) *Result {
	return must.Get(Options{}.Import(strings.NewReader(onosLinks(onosLink("a", "1", "b", "1", `,"annotations":{`+annotations+`}`))), "x"))
}

func TestAListOfDuctsReadsAlikeHoweverItIsPrinted(t *testing.T) {
	for _, annotations := range []string{
		`"srlg":[7,1000000]`, `"srlg":["7","1000000"]`, `"srlg":"[7, 1000000]"`, `"srlg":"('7', '1000000')"`, `"srlg":"{7.0, 1000000.0}"`,
		`"srlg":"[7 1000000]"`, `"srlg":"7 1000000"`, `"srlg":"frozenset({7, 1000000})"`, `"duct":7,"srlg":1000000`,
	} {
		if got := annotated(annotations).Network.Links[0].Ducts; got != "1000000;7" {
			t.Errorf("%s gives %q", annotations, got)
		}
	}
	for _, name := range []string{"Main Street 7", "7.05", "(old) canal (east)"} {
		if got := annotated(`"duct":"` + name + `"`).Network.Links[0].Ducts; string(got) != name {
			t.Errorf("%s gives %q", name, got)
		}
	}
}

func TestAnImportIsNoExport(t *testing.T) {
	dir := t.TempDir()
	must.Pass(t, os.Mkdir(filepath.Join(dir, netfile.OriginDir), 0o700))
	must.Pass(t, os.WriteFile(netfile.OriginStamp(dir), []byte("abcd 7\n"), 0o600))
	must.Pass(t, store(annotated(""), dir, io.Discard))
	if stamp := string(must.Get(os.ReadFile(netfile.OriginStamp(dir)))); stamp != "none 7\n" {
		t.Errorf("the stamp is %q", stamp)
	}
}

func TestAGMLFileKeepsItsPolicies(t *testing.T) {
	const input = `graph [ policies "from_region,to_region,via_role&#10;west,east,firewall&#10;"
		node [ id 0 label "a" region "west" role "firewall" ] node [ id 1 label "b" region "east" ] edge [ source 0 target 1 ] ]`
	if n := must.Get(Options{}.Import(strings.NewReader(input), "x")).Network; len(n.Policies) != 1 {
		t.Errorf("got %+v", n)
	}
}

func gmlEdge(data string) (*Result, error) {
	return Options{}.Import(strings.NewReader(`graph [ node [ id 0 label "a" ] edge [ `+data+` ] node [ id 1 label "b" ] ]`), "x")
}

func TestAGMLListIsReadOrRefusedUnlessItsKeyMeansNothing(t *testing.T) {
	for data, want := range map[string]netfile.Ducts{
		`srlg [101, 102]`: "101;102", `srlg [ 101 102 ]`: "101;102", `SRLG [101.0,"102"]`: "101;102", `duct ["a [b]", 7.0]`: "7;a [b]",
		`srlg []`: "", `srlg NAN`: "", `duct "NAN"`: "NAN", `graphics [ srlg [ x 1 ] ]`: "",
	} {
		if r, err := gmlEdge("source 0 target 1 " + data); err != nil || r.Network.Links[0].Ducts != want {
			t.Errorf("%s gives %+v, %v", data, r, err)
		}
	}
	for _, data := range []string{`srlg [ id 101 id 102 ]`, `srlg [ group [ id 1 ] ]`, `cost [ igp 5 ]`, `a_port [ name "eth1" ]`} {
		if _, err := gmlEdge("source 0 target 1 " + data); err == nil || !strings.Contains(err.Error(), "list") {
			t.Errorf("%s gives %v", data, err)
		}
	}
}

func TestAPortStaysOnTheSwitchThatItsEdgeNames(t *testing.T) {
	for _, ends := range []string{`source 0 target 1`, `source 1 target 0`} {
		const ports = ` a_port "of-a" b_port "of-b" `
		for _, owners := range []string{`a "a" b "b"`, `a "renamed" b "b"`, `a "0"`} {
			if l := must.Get(gmlEdge(ends + ports + owners)).Network.Links[0]; l.APort != "of-"+l.A || l.BPort != "of-"+l.B {
				t.Errorf("%s with %s gives %+v", ends, owners, l)
			}
		}
		for _, owners := range []string{`a "x" b "y"`, `a "a" b "a"`} {
			if _, err := gmlEdge(ends + ports + owners); err == nil || !strings.Contains(err.Error(), "which port") {
				t.Errorf("%s with %s gives %v", ends, owners, err)
			}
		}
	}
}

func TestASwitchsNameMayBeAnothersID(t *testing.T) {
	const input = `graph [ node [ id 0 label "1" ] node [ id 1 label "2" ] edge [ source 0 target 1 a "1" a_port "of-1" b "2" b_port "of-2" ] ]`
	r, err := Options{}.Import(strings.NewReader(input), "x")
	must.Pass(t, err)
	if l := r.Network.Links[0]; l.APort != "of-"+l.A {
		t.Errorf("got %+v", l)
	}
}
