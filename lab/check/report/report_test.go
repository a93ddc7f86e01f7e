package report

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

func TestPageDrawsTheRunAndKeepsTextAsText(t *testing.T) {
	r := &result.Result{
		DurationS:  10,
		Violations: []string{"<script>alert(1)</script>"},
		Series: []result.Slice{
			{At: 0, PerS: 5, Spread: result.Spread{P50: 10, P99: 100, Max: 100}},
			{At: 5 * time.Second, PerS: 5, Spread: result.Spread{P50: 1, P99: 1000, Max: 1000}},
		},
		Marks: []result.Mark{{At: 2 * time.Second, Fault: true, Text: "kill <c1>"}},
	}
	var page strings.Builder
	if err := Write(&page, r); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`class="p99" d="M0 100L500 0"`, `<line x1="200"`, "kill &lt;c1&gt;", "failed"} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("the page lacks %s", want)
		}
	}
	if strings.Contains(page.String(), "<script") {
		t.Error("a violation's text became a script")
	}
}

func TestPageOfARunWithNoEvents(t *testing.T) {
	var page strings.Builder
	if err := Write(&page, new(result.Result)); err != nil || strings.Contains(page.String(), "NaN") || strings.Contains(page.String(), "Inf") {
		t.Fatalf("%v\n%s", err, &page)
	}
}
