//go:build linux

package main

import (
	"cmp"
	"regexp"
	"strings"
)

var (
	// graveLine is a crash, a data race, or a violation or lost update in a drill's summary.
	graveLine = regexp.MustCompile(`\b(panic|fatal error): |DATA RACE|^[\s0-9]*(violation: |violations +[1-9]|updates .* [1-9][0-9]* lost)`)
	// A Go test program names a test before each run of its lines, and lists it with its result when it and its siblings have ended.
	turnLine   = regexp.MustCompile(`^=== (?:RUN|CONT|NAME|PAUSE) *(\S*)`)
	resultLine = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (\S+) \(`)
	logLine    = regexp.MustCompile(`^ +\S+\.go:[0-9]+: (.*)`)
)

// noTests is what a Go test program says if its pattern matches none.
const noTests = "no tests to run"

// findings is what a job printed of note.
type findings struct {
	// output leaves out the lines of the Go tests that passed or were skipped.
	output string
	// grave is what the output has of a harm that nothing excuses.
	grave string
	skips []skip
}

// skip is a Go test that was skipped, and the last thing that it logged.
type skip struct{ test, why string }

func (s skip) isKnownIssue() bool { return strings.HasPrefix(s.why, "known issue ") }

// isUnjudged says that the test measured that the machine was too slow to judge it.
func (s skip) isUnjudged() bool { return strings.HasPrefix(s.why, "not judged: ") }

func scan(log string) (f findings) {
	type testLine struct{ test, text string }
	var lines []testLine
	test, logged, sound := "", map[string]string{}, map[string]bool{}
	for line := range strings.Lines(log) {
		turn, result, entry := turnLine.FindStringSubmatch(line), resultLine.FindStringSubmatch(line), logLine.FindStringSubmatch(line)
		switch {
		case turn != nil:
			test = turn[1]
		case result != nil:
			test, sound[result[2]] = "", result[1] != "FAIL"
			lines = append(lines, testLine{result[2], line})
			if result[1] == "SKIP" {
				f.skips = append(f.skips, skip{result[2], logged[result[2]]})
			}
		case entry != nil:
			lines, logged[test] = append(lines, testLine{test, line}), entry[1]
		case strings.HasPrefix(line, "testing: warning: "+noTests):
			f.skips = append(f.skips, skip{wholeJob, noTests})
		case strings.HasPrefix(line, "    "):
			lines = append(lines, testLine{test, line})
		default:
			lines = append(lines, testLine{"", line}) // The runtime and child processes write whoever's turn it is.
		}
	}
	var output strings.Builder
	for _, line := range lines {
		if !sound[line.test] {
			output.WriteString(line.text)
			f.grave = cmp.Or(f.grave, strings.TrimSpace(graveLine.FindString(line.text)))
		}
	}
	f.output = output.String()
	return f
}
