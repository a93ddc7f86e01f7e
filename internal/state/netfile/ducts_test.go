package netfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

func readDucts(t *testing.T, one, other string) (*netfile.Network, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		netfile.SwitchesFile: "name,region,role\nx,r,edge\ny,r,edge\n",
		netfile.LinksFile:    "a,a_port,b,b_port,cost,duct\nx,1,y,1,1," + one + "\nx,2,y,2,1," + other + "\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return netfile.Read(dir)
}

func TestASharedDuctIsFoundHoweverTheListIsTyped(t *testing.T) {
	for _, cell := range []string{"a3;rhine", `"a3, rhine"`, "rhine | a3"} {
		n, err := readDucts(t, cell, "rhine")
		if err != nil || n.Links[0].Ducts != "a3;rhine" || !n.Links[0].Ducts.Meets(n.Links[1].Ducts) {
			t.Errorf("%q gives %+v, %v", cell, n, err)
		}
	}
}

func TestDuctsThatDifferOnlyInCaseAreRefused(t *testing.T) {
	if _, err := readDucts(t, "a3;Rhine", "rhine"); err == nil || !strings.Contains(err.Error(), `"Rhine"`) {
		t.Errorf("got %v", err)
	}
}
