// Package known marks the tests that show a bug among the known issues.
package known

import (
	"testing"
	"time"
)

// Bug ends a test that is expected to fail. The test checks its set-up as any other does, and then
// measures the harm, which what names. No harm fails the test, so that the mark goes when the bug does.
// So does more than the ceiling, so that the bug cannot grow unseen.
func Bug[T int | time.Duration](tb testing.TB, name, what string, harm, ceiling T) {
	tb.Helper()
	switch {
	case harm <= 0:
		tb.Fatalf("the known issue %s no longer shows: make this an ordinary test, and take it off the list", name)
	case harm > ceiling:
		tb.Fatalf("the known issue %s has got worse: %s: %v, and at most %v is known", name, what, harm, ceiling)
	default:
		tb.Skipf("known issue %s: %s: %v", name, what, harm)
	}
}

// Wrong is Bug for an answer. It accepts only the one wrong answer that is known.
func Wrong[T comparable](tb testing.TB, name string, got, right, wrong T) {
	tb.Helper()
	switch got {
	case right:
		Bug(tb, name, "", 0, 1)
	case wrong:
		tb.Skipf("known issue %s: the answer is %v, and should be %v", name, got, right)
	default:
		tb.Fatalf("the answer is %v, which is neither right (%v) nor the known issue %s (%v)", got, right, name, wrong)
	}
}
