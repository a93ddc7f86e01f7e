package main

import (
	"slices"
	"testing"
)

func TestEveryBugStillApplies(t *testing.T) {
	for _, b := range slices.Concat(bugs, subtle, misrouting) {
		if _, err := b.plant("../../.."); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
