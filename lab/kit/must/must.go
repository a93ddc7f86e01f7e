// Package must shortens the steps of a test that are not expected to fail.
package must

import (
	"fmt"
	"testing"
	"time"
)

// patience only turns a hang into a failure.
const patience = time.Minute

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

// Eventually calls check until it returns nil, and ends the test with its last error if it never does.
func Eventually(tb testing.TB, check func() error) {
	tb.Helper()
	for deadline := time.Now().Add(patience); ; {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			tb.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// Await is Eventually for a condition, which what describes.
func Await(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	Eventually(tb, func() error {
		if !holds() {
			return fmt.Errorf("still waiting until %s", what)
		}
		return nil
	})
}
