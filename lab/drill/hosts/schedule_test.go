//go:build linux

package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSides(t *testing.T) {
	for _, c := range []struct{ target, arg, want string }{
		{"leader next", "peers", "c7,c1 | c2,c3,c4,c5,c6"},
		{"others", "dc1 dc2", "c6,c7,switches-dc1,switches-dc2,switches-dc3 | c1,c2,c3,c4,c5"},
		{"dc3", "switches", "c6,c7 | switches-dc1,switches-dc2,switches-dc3"},
		{"c2", "", "c2 | "},
	} {
		targets, far, err := sides(newHosts(), fault{target: c.target, arg: c.arg}, "c7")
		if got := names(targets) + " | " + names(far); err != nil || got != c.want {
			t.Errorf("%q and %q give %q, not %q: %v", c.target, c.arg, got, c.want, err)
		}
	}
	for _, target := range []string{"c9", "leader"} {
		if _, _, err := sides(newHosts(), fault{target: target}, ""); err == nil {
			t.Errorf("%q is taken for a host, with no leader known", target)
		}
	}
}

func TestTheSchedulesSplitBetweenKernelAndLab(t *testing.T) {
	paths, _ := filepath.Glob("../../schedules/hosts/*.csv")
	if len(paths) == 0 {
		t.Fatal("there are no schedules")
	}
	for _, path := range paths {
		faults, labs, err := readSchedule(path)
		if err != nil || len(faults) == 0 || !strings.HasPrefix(string(labs), "at_ms,") {
			t.Fatalf("%s gives %d faults and %q: %v", path, len(faults), labs, err)
		}
		if slices.ContainsFunc(faults, func(f fault) bool { return strings.Contains(string(labs), ","+f.action+",") }) {
			t.Errorf("%s leaves a fault of the kernel's to the lab", path)
		}
		for _, f := range faults {
			if _, _, err := sides(newHosts(), f, "c1"); err != nil {
				t.Errorf("%s, %v: %v", path, f, err)
			}
		}
	}
}
