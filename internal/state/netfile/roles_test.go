package netfile

import (
	"slices"
	"strings"
	"testing"
)

func TestAPolicyMayNameSeveralRoles(t *testing.T) {
	const commas, semicolons = "from_region,to_region,via_role\nr,r,", "from_region;to_region;via_role\nr;r;"
	for text, want := range map[string]Role{
		commas + "firewall;nat": "firewall;nat", commas + "IDS ; Firewall;nat;proxy": "ids;firewall;nat;proxy", semicolons + `"nat;firewall"`: "nat;firewall",
		commas + "firewall,nat": "", semicolons + "firewall;nat": "", commas + `"firewall,nat"`: "", commas + "firewall nat": "",
		commas + "firewall;": "", commas + "nat;nat": "", commas + "firewall;none": "", commas + "ids;firewall;nat;proxy;core": "",
	} {
		n := Network{Switches: []Switch{{Region: "r"}}}
		if err := n.ScanPolicies(strings.NewReader(text), PoliciesFile); (err != nil) != (want == "") || err == nil && n.Policies[0].Via != want {
			t.Errorf("%q gives %v, %v", text, n.Policies, err)
		}
	}
}

func FuzzVia(f *testing.F) {
	f.Add("Firewall ;nat")
	f.Add(";;")
	f.Fuzz(func(t *testing.T, text string) {
		via := TidyVia(text)
		if CheckVia(via) != nil {
			return
		}
		same := func(r Role, part string) bool { return string(r) == part && slices.Contains(Roles, r) }
		if TidyVia(string(via)) != via || !slices.EqualFunc(via.List(), strings.Split(string(via), ";"), same) {
			t.Errorf("%q is taken for %q", text, via.List())
		}
	})
}
