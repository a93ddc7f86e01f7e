package netfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPoliciesUnderANearNameAreNotPassedOver(t *testing.T) {
	for name, refused := range map[string]bool{
		"Policies.csv": true, "policies.csv.txt": true, "policy.csv": true, "policies (1).csv": true, "policies.xlsx": true,
		"policies": true, "policies.txt": true, "policies .csv": true, "policies - Sheet1.csv": true,
		"policies copy.csv": true, "policies 2.csv": true, "policies-1.csv": true, "policies_v2.csv": true, "Copy of policies.csv": true,
		"network - policies.csv": true, "policies.2026.01.xlsx": true, "policies.csv copy": true, "~$policies.xlsx": false, ".policies.csv.swp": false,
		"policies.csv.gz": true, "policies.json": true, "policy.yaml": true, "policies.zip": true,
		"policies.csv.1.bak": false, "policies.md": false, "notes.csv": false,
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		err := ReadOptionalTable(filepath.Join(dir, PoliciesFile), policiesSchema, nil)
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), name+" would not be read") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestASecondFileOfPoliciesIsNotPassedOver(t *testing.T) {
	const header = "from_region,to_region,via_role\n"
	for name, refused := range map[string]bool{
		"policies-east.csv": true, "more.csv": true, "policies.json": true, "policies.csv~": false, "policies.csv.1.bak": false, "policies.xlsx": false,
	} {
		dir := t.TempDir()
		for _, file := range []string{PoliciesFile, name} {
			if err := os.WriteFile(filepath.Join(dir, file), []byte(header), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := new(Network).readPolicies(filepath.Join(dir, PoliciesFile)); refused != (err != nil) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
