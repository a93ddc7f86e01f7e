package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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
		t.Error(`kernels_amd64.s is out of date; run "go generate ./internal/signed/keys/ifma"`)
	}
}

func TestArithmeticThatCouldOverflowIsRefused(t *testing.T) {
	kernel("trial", "a *byte", func() {
		at := pointee("a")
		a := elementAt(at)
		for name, emit := range map[string]func(){
			"a sum as a factor":     func() { mul(add(a, a), a) },
			"a product as a factor": func() { square(mul(a, a)) },
			"a product as a result": func() { mul(a, a).output(at) },
			"a sum past 64 bits": func() {
				for sum := mul(a, a); sum[0].max != 0; {
					sum = add(sum, sum)
				}
			},
		} {
			func() {
				defer func() {
					if why, _ := recover().(string); !strings.HasPrefix(why, "a bound does not hold") {
						t.Errorf("%s is not refused: %q", name, why)
					}
				}()
				emit()
			}()
		}
	})
}

// Secrets are only ever in vector and mask registers. If nothing moves from those to a general register or
// to the flags, and no address or masked load depends on them, the kernels' timing cannot.
func TestVectorsDecideNoBranchAndNoAddress(t *testing.T) {
	text, err := os.ReadFile("../kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	scalar := regexp.MustCompile(`^(MOVQ|MOVBLZX|LEAQ|ANDQ|ADDQ|SUBQ|IMULQ|DECQ|JNZ|PREFETCHT[01]|KMOVB|VZEROUPPER|RET)\b[^Z]*$`)
	vector := regexp.MustCompile(`^V\S+ .*, (Z\d+|K\d|-?\d*\(\w+\))$`)
	leak := regexp.MustCompile(`^(KMOVB +K|V\S*(GATHER|SCATTER))|\([A-Z]\w[0-9]?\), (Z\d+, )?K\d, `)
	for line := range strings.Lines(string(text)) {
		if instruction := strings.TrimSpace(line); strings.HasPrefix(line, "\t") {
			// A masked operation may read a constant, whose address is no secret.
			instruction = strings.ReplaceAll(instruction, "(SB)", "")
			if leak.MatchString(instruction) || !scalar.MatchString(instruction) && !vector.MatchString(instruction) {
				t.Errorf("%s", instruction)
			}
		}
	}
}
