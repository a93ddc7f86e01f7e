package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

// misrouting are bugs in the way from a service to its switches. The simulator installs no rule, so a drill must catch them.
var misrouting = []bug{
	{"a decision whose seal is left unchecked", "internal/state/decision/decision.go", "checker.Check(roster, certificate); err != nil", "checker.Check(roster, certificate); false", drill("passed no firewall|formed a loop")},
	{"a waypoint that does not filter", "internal/state/fabric/terms.go", "\tif c.Stops[stop].Filter {\n", "\tif false {\n", drill("passed no firewall")},
	{"a delivery to another MAC address", "internal/state/fabric/terms.go", "MAC: s.ToMAC}", "MAC: [6]byte{2}}", drill("to another MAC address")},
	{"links that are numbered from two", "internal/state/adjacency/adjacency.go", "len(wires)), t.Last,", "len(wires)), t.Last + 1,", drill("that have a route are out at the end")},
	{"a status that leaves out a path's first switch", "internal/query/census/index.go", "x.Path(s.From, crossings)", "x.Path(s.From, crossings)[1:]", drill("paths are not those of the switches' rules")},
}

// drill is the pattern of a violation that a short drill with services, and two controllers that push false rules, must find.
type drill string

func (d drill) search(ctx context.Context, overlay string, _ uint64) (string, error) {
	program, err := build(ctx, overlay)
	if err != nil {
		return "", err
	}
	network, out := filepath.Join(filepath.Dir(overlay), "net"), filepath.Join(filepath.Dir(overlay), "out")
	const faults = "at_ms,action,target,arg\n0,lie,c2,bad-route\n0,lie,c5,bad-route\n"
	err = exec.CommandContext(ctx, program, "gen", "small", network, "--services", "40").Run() //nolint:gosec // It was just built.
	if err := errors.Join(err, os.WriteFile(filepath.Join(network, "faults.csv"), []byte(faults), 0o600)); err != nil {
		return "", err
	}
	// Its exit status is 1 when it finds a violation, so only its result tells whether it ran.
	said, _ := exec.CommandContext(ctx, program, "drill", network, "--out", out).CombinedOutput() //nolint:gosec // It was just built.
	text, _ := os.ReadFile(filepath.Join(out, "result.json"))                                     //nolint:gosec // The path is this program's own.
	var r result.Result
	if json.Unmarshal(text, &r) != nil {
		return "", fmt.Errorf("the drill gave no result: %s", said)
	}
	found := slices.IndexFunc(r.Violations, regexp.MustCompile(string(d)).MatchString)
	if found < 0 {
		return "", fmt.Errorf("the drill's violations are %q", r.Violations)
	}
	return r.Violations[found], nil
}
