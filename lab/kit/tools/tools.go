// Package tools is for tests that run other programs.
package tools

import (
	"os/exec"
	"testing"
)

// Need skips a test that lacks one of the programs, and names it. The CI fails on such a skip.
func Need(tb testing.TB, programs ...string) {
	tb.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skipf("it needs %s, which is not on the PATH", program)
		}
	}
}
