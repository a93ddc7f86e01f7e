//go:build linux

package main

import (
	"bufio"
	"cmp"
	"io"
	"regexp"
	"strings"
	"time"
)

var (
	failLine = regexp.MustCompile(`^( *)--- FAIL: \S+ \(([0-9.]+s)\)`)
	// graveLine is a crash, a data race, or a violation or lost update in a drill's summary.
	graveLine = regexp.MustCompile(`\b(panic|fatal error): |DATA RACE|^[\s0-9]*(violation: |violations +[1-9]|updates .* [1-9][0-9]* lost)`)
)

// findings is what a job printed of note.
type findings struct {
	// failures has the span of each top-level Go test that failed.
	// Go leaves parallel subtests out of a test's length, so the span is as long as the longest that it lists.
	failures []span
	grave    string
}

// scan reads a job's output to its end, as it comes.
func scan(output io.Reader, now func() time.Time) (f findings) {
	for lines := bufio.NewReader(output); ; {
		line, err := lines.ReadString('\n')
		f.grave = cmp.Or(f.grave, strings.TrimSpace(graveLine.FindString(line)))
		if match := failLine.FindStringSubmatch(line); match != nil {
			if match[1] == "" || len(f.failures) == 0 {
				f.failures = append(f.failures, span{now(), now()})
			}
			length, _ := time.ParseDuration(match[2])
			if last := &f.failures[len(f.failures)-1]; length > last.to.Sub(last.from) {
				last.from = last.to.Add(-length)
			}
		}
		if err != nil {
			return f
		}
	}
}
