// Package known marks the tests that show a bug in the README's known issues.
package known

import "testing"

// Bug ends a test that is expected to fail. The test checks its set-up as any other does, and passes
// what it found wrong as symptom. A nil symptom fails the test, so that the mark goes when the bug does.
func Bug(tb testing.TB, name string, symptom error) {
	tb.Helper()
	if symptom == nil {
		tb.Fatalf("the known issue %s no longer shows: make this an ordinary test, and take it out of the README", name)
	}
	tb.Skipf("known issue %s: %v", name, symptom)
}
