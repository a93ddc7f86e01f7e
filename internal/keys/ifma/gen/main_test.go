package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestCommittedAssemblyIsWhatThisGenerates(t *testing.T) {
	fresh := filepath.Join(t.TempDir(), "kernels.s")
	if out, err := exec.Command("go", "run", ".", "-out", fresh).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// The first line quotes the command, with its path.
	body := func(name string) []byte {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := bytes.Cut(text, []byte("\n"))
		return rest
	}
	if !bytes.Equal(body(fresh), body("../kernels_amd64.s")) {
		t.Error(`kernels_amd64.s is out of date; run "go generate ./internal/keys/ifma"`)
	}
}
