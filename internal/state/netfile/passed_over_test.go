package netfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestPoliciesUnderAnyEndingAreKnownByTheirHeader(t *testing.T) {
	for name, refused := range map[string]bool{
		"policies.cvs": true, "policies.tab": true, "policies.csv.new": true, "firewall.rules": true,
		"policies.csv.1.bak": false, ".policies.csv.swp": false, "#policies.csv#": false, "README.md": false,
	} {
		dir := t.TempDir()
		must.Pass(t, os.WriteFile(filepath.Join(dir, name), []byte("from_region,to_region,via_role\nwest,east,firewall\n"), 0o600))
		if err := ReadOptionalTable(filepath.Join(dir, PoliciesFile), policiesSchema, nil); refused != (err != nil) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARowWithALineBreakAboveTheHeaderIsNoTitle(t *testing.T) {
	const header = "from_region,to_region,note,via_role\n"
	for above, want := range map[string]string{
		"Policies\neast,west,\"two\nlines\",firewall\n": "line 2: this looks like a row",
		"\"Policies\neast,west,,firewall\n":             "line 2: this looks like a row",
		"\"Policies\nof 2026\",,,\n":                    "<nil>",
	} {
		for _, ending := range []string{"\n", "\r\n", "\r"} {
			text := strings.ReplaceAll(above+header, "\n", ending)
			if err := ScanTable(strings.NewReader(text), PoliciesFile, policiesSchema, func(*Row) {}); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%q: got %v", text, err)
			}
		}
	}
}

func TestALineNeedsNoPrefixToBeARow(t *testing.T) {
	const short, long = "name,type,from,from_port,to,to_port,note\n", "name,type,from,from_port,to,to_port,note,prefix\n"
	for text, want := range map[string]string{
		short + "a,e-line,w,1,e,1,\n":                         "1 <nil>",
		"Lines of 2026\n" + short + "a,e-line,w,1,e,1,\n":     "1 <nil>",
		short + "a,ip,w,1,e,1,\n":                             "line 2: prefix",
		"name,from,to\na,w,e\n":                               "lacks prefix",
		"a,e-line,w,1,e,1,\n" + short:                         "line 1: this looks like a row",
		"a,e-line,w,1,e,1,,\n" + long:                         "line 1: this looks like a row",
		long + "a,e-line,w,1,e,1,\",\nb,e-line,w,2,e,2,\",\n": "quote",
	} {
		services, _, err := ScanServices(strings.NewReader(text), ServicesFile)
		if got := fmt.Sprint(len(services), " ", err); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}
