package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Rule names what a violation breaks. Each violation starts with its rule and a colon.
type Rule string

// The rules.
const (
	Agreement   Rule = "agreement"
	Certificate Rule = "certificate"
	Chain       Rule = "chain"
	Voting      Rule = "voting"
	Opening     Rule = "opening"
	Cut         Rule = "cut"
	Lane        Rule = "lane"
	Evidence    Rule = "evidence"
	Order       Rule = "order"
	Saved       Rule = "saved"
	Root        Rule = "root"
	Equal       Rule = "equal answers"
	Route       Rule = "route"
	Freshness   Rule = "freshness"
	Staleness   Rule = "staleness"
	Refusal     Rule = "refusal"
	Memory      Rule = "memory"
	Monotonic   Rule = "monotonic reads"
	Conviction  Rule = "conviction"
	Attribution Rule = "attribution"
	Blame       Rule = "blame"
	Watch       Rule = "watch"
	BlockTime   Rule = "block time"
	Export      Rule = "export"
	FinalState  Rule = "final state"
)

// maxListed bounds the violations listed for one rule, since one fault can cause millions.
const maxListed = 20

// Report is what a check found.
type Report struct {
	// Violations is empty if every promise held.
	Violations []string `json:"violations"`
	// Checked counts the things of each kind that were checked.
	Checked map[string]int `json:"checked"`
}

// String lists the counts and then the violations, one on a line.
func (r *Report) String() string {
	var b strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(r.Checked)) {
		fmt.Fprintf(&b, "%10d %s\n", r.Checked[kind], kind)
	}
	if len(r.Violations) == 0 {
		return b.String() + "no violation\n"
	}
	return b.String() + strings.Join(r.Violations, "\n") + "\n"
}

// findings gathers a report from many goroutines.
type findings struct {
	mu      sync.Mutex
	checked map[string]int
	broken  map[Rule]int
	listed  []string
}

func (f *findings) violate(rule Rule, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.broken == nil {
		f.broken = map[Rule]int{}
	}
	if f.broken[rule]++; f.broken[rule] <= maxListed {
		f.listed = append(f.listed, string(rule)+": "+fmt.Sprintf(format, args...))
	}
}

func (f *findings) count(kind string, n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checked == nil {
		f.checked = map[string]int{}
	}
	f.checked[kind] += n
}

func (f *findings) report() *Report {
	r := &Report{Violations: append([]string{}, f.listed...), Checked: f.checked}
	slices.Sort(r.Violations)
	for _, rule := range slices.Sorted(maps.Keys(f.broken)) {
		if more := f.broken[rule] - maxListed; more > 0 {
			r.Violations = append(r.Violations, fmt.Sprintf("%s: and %d more", rule, more))
		}
	}
	return r
}
