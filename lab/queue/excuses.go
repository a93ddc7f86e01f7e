//go:build linux

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// wholeJob stands in an excuse in place of a test's name.
const wholeJob = "-"

// excuses lists what may go without a verdict.
type excuses []excuse

type excuse struct{ job, test, why *regexp.Regexp }

// readExcuses reads lines of the form "JOB TEST REASON". In JOB and TEST, * stands for any text.
// REASON is a part of what the job or the test itself gives as its reason.
func readExcuses(path string) (list excuses, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	glob := func(pattern string) *regexp.Regexp {
		return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$")
	}
	for line := range strings.Lines(string(text)) {
		switch words := strings.Fields(line); {
		case len(words) == 0 || strings.HasPrefix(line, "#"):
		case len(words) < 3:
			return nil, fmt.Errorf("%s: %q is not a job, a test and a reason", path, strings.TrimSpace(line))
		default:
			list = append(list, excuse{glob(words[0]), glob(words[1]), regexp.MustCompile(regexp.QuoteMeta(strings.Join(words[2:], " ")))})
		}
	}
	return list, nil
}

func (list excuses) cover(j job, s skip) bool {
	return slices.ContainsFunc(list, func(e excuse) bool {
		return e.job.MatchString(j.base()) && e.test.MatchString(s.test) && e.why.MatchString(s.why)
	})
}
