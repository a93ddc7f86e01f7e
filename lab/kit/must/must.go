// Package must shortens the steps of a test that are not expected to fail.
package must

import "testing"

// Get returns v, or panics with err.
func Get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Pass ends the test if there is an error.
func Pass(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
