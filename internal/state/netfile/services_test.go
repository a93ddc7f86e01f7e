package netfile

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryColumnOfAServiceIsKept(t *testing.T) {
	s, err := ParseService(strings.Split("a,10.0.0.0/8,w,e,diverse_from=b,from_port=1,from_vlan=100,to_port=xe-0/1,to_vlan=7.0,"+
		"to_mac=0200.0000.00AB,avoid_switches=y | x,avoid_links=x:1,avoid_ducts=M 4,max_cost=90", ","))
	if want := "10.0.0.0/8 from w to e, from_port=1, from_vlan=100, to_port=xe-0/1, to_vlan=7, to_mac=02:00:00:00:00:ab, " +
		"avoid_switches=x;y, avoid_links=x:1, avoid_ducts=M 4, max_cost=90, diverse_from=b"; err != nil || s.Text() != want {
		t.Fatalf("got %s, %v", s.Text(), err)
	}
	path := filepath.Join(t.TempDir(), ServicesFile)
	if err := WriteServices(path, []Service{s}); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	if read, lines, err := ScanServices(bytes.NewReader(text), "f"); err != nil || !slices.Equal(read, []Service{s}) || lines[0] != 2 {
		t.Errorf("got %+v, %v", read, err)
	}
}

func TestARowThatWouldTakeMoreThanItSaysIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"vlan", "100", `has no "vlan"`}, {"from_vlan", "100", "needs a from_port"}, {"to_port,to_vlan", "1,4095", "to 4094"},
		{"from_port", "12.0", "write 12"},
		{"avoid_links", "x", "SWITCH:PORT"}, {"avoid_switches", "x y", "only the letters"}, {"max_cost", "0", "from 1"}, {"to_mac", "02:00", "Ethernet address"},
	} {
		_, _, err := ScanServices(strings.NewReader("name,prefix,from,to,"+c[0]+"\na,10.0.0.0/8,w,e,"+c[1]+"\n"), "f")
		if err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q: got %v", c, err)
		}
	}
}
