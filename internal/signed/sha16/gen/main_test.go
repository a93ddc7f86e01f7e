package main

import (
	"bytes"
	"os"
	"testing"
)

func TestCommittedAssemblyIsWhatTheGeneratorWrites(t *testing.T) {
	if committed, err := os.ReadFile("../blocks_amd64.s"); err != nil || !bytes.Equal(committed, generate()) {
		t.Errorf("run go generate ./internal/signed/sha16 (%v)", err)
	}
}
