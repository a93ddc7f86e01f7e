package netfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/rangetable"
)

func TestARegionOneSlipFromAPolicysIsFound(t *testing.T) {
	for pair, slip := range map[[2]string]bool{
		{"east", "esat"}: true, {"east", "est"}: true, {"east", "eastt"}: true, {"east", "Eaxt"}: true, {"us-east-1", "us-esat-1"}: true,
		{"east", "esta"}: true, {"north", "nroht"}: true, {"Zürich", "Zurch"}: true, {"north east", "nort-east"}: true,
		{"east", "west"}: false, {"dc1", "dc2"}: false, {"zone-a", "zone-b"}: false, {"us", "uk"}: false, {"ams", "ams2"}: false,
		{"north", "n0rth"}: true, {"east", "3ast"}: true, {"us-east-1", "us-eas7-1"}: true, {"dc1", "dcl"}: true, {"pod1", "pod12"}: false,
		{"northeast", "southeast"}: false, {"us-east", "eu-east"}: false,
	} {
		n := Network{Switches: []Switch{{Region: pair[0]}, {Region: pair[1]}}, Policies: []Policy{{pair[0], pair[0], Firewall}}}
		if got := n.Slips(); (len(got) == 1) != slip {
			t.Errorf("%q: got %v", pair, got)
		}
		if n.Policies[0].ToRegion = pair[1]; len(n.Slips()) > 0 {
			t.Errorf("%q: a region that has a policy is taken for a slip", pair)
		}
	}
}

func TestARowAboveTheHeaderIsNoTitle(t *testing.T) {
	const header = "from_region;to_region;via_role\r\n"
	for text, want := range map[string]string{
		"east;west;firewall\r\n" + header + "west;east;firewall\r\n": "policies.csv, line 1: this looks like a row, but the header is below it, on line 2",
		"Policies;;\r\n\r\neast;west;fierwall\r\n" + header:          "policies.csv, line 3: this looks like a row",
		"Policies, east, west;2026;\r\n" + header:                    "",
	} {
		err := ScanTable(strings.NewReader(text), PoliciesFile, policiesSchema, func(*Row) {})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestPoliciesUnderAnyNameAreKnownByTheirHeader(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "Sheet3.csv"), []byte("Firewalls\nVia Role;From Region;To Region\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := ReadOptionalTable(filepath.Join(dir, PoliciesFile), policiesSchema, nil); err == nil || !strings.Contains(err.Error(), "Sheet3.csv") {
		t.Errorf("got %v", err)
	}
	if err := ReadOptionalTable(filepath.Join(dir, ServicesFile), servicesSchema, nil); err != nil {
		t.Error(err)
	}
}

func TestVisibleTextIsWhatUnicode15Prints(t *testing.T) {
	rangetable.Visit(rangetable.Assigned("15.0.0"), func(c rune) {
		if !unicode.Is(unicode.Cs, c) && IsVisible(string(c)) != unicode.IsPrint(c) {
			t.Errorf("%U is judged otherwise than stored plans were", c)
		}
	})
}

func TestAFlowsPortThatASpreadsheetRewroteIsRefused(t *testing.T) {
	n := &Network{Switches: []Switch{{Name: "a"}, {Name: "b"}}, Links: []Link{{"a", "12", "b", "12.0", 1, "", 0}}}
	for row, refused := range map[string]bool{"a,1,10.0.0.0/8,12.0": true, "a,1,10.0.0.0/8,3.0": true, "b,1,10.0.0.0/8,12.0": false, "a,1,10.0.0.0/8,1.1": false} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, FlowsFile), []byte("switch,priority,prefix,out_port\n"+row), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFlows(dir, n); (err != nil) != refused {
			t.Errorf("%s: got %v", row, err)
		}
	}
}
