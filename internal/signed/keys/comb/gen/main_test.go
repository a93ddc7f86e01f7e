package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func forEachSet(t *testing.T, test func(t *testing.T, name string)) {
	for name, set := range instructionSets {
		target = set
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

// assembly returns a file without its first line, which quotes the command with its path.
func assembly(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(text), "\n")
	return rest
}

func committed(t *testing.T, name string) string { return assembly(t, "../"+name+"_amd64.s") }

func instructions(t *testing.T, name string) (all []string) {
	for line := range strings.Lines(committed(t, name)) {
		if strings.HasPrefix(line, "\t") {
			all = append(all, strings.Join(strings.Fields(line), " "))
		}
	}
	return all
}

func TestCommittedAssemblyIsWhatThisGenerates(t *testing.T) {
	forEachSet(t, func(t *testing.T, name string) {
		fresh := filepath.Join(t.TempDir(), "kernels.s")
		if out, err := exec.Command("go", "run", ".", "-for", name, "-out", fresh).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		if assembly(t, fresh) != committed(t, name) {
			t.Error(`it is out of date; run "go generate ./internal/signed/keys/comb"`)
		}
	})
}

func TestArithmeticThatCouldOverflowIsRefused(t *testing.T) {
	forEachSet(t, func(t *testing.T, _ string) {
		kernel("trial", "a *byte", func() {
			a := elementAt(pointee("a"))
			for name, emit := range map[string]func(){
				"a sum as a factor":     func() { mul(a, add(a, a)) },
				"a product as a factor": func() { square(mul(a, a)) },
				"a product as a result": func() { a.assign(mul(a, a)) },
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
	})
}

// Secrets are only ever in vector and mask registers. If nothing moves from those to a general register or
// to the flags, and no address or masked load depends on them, the kernels' timing cannot.
func TestVectorsDecideNoBranchAndNoAddress(t *testing.T) {
	scalar := regexp.MustCompile(`^(MOVQ|MOVBLZX|LEAQ|ANDQ|ADDQ|SUBQ|IMULQ|DECQ|JNZ|PREFETCHT[01]|KMOVB|VZEROUPPER|RET)\b`)
	vectorRegister := regexp.MustCompile(`\b[XYZ]\d`)
	vector := regexp.MustCompile(`^V\S+ .*, ([XYZ]\d+|K\d|-?\d*\(\w+\))$`)
	leak := regexp.MustCompile(`^(KMOVB K|V\S*(GATHER|SCATTER|MASKMOV)|VPTEST |VTEST|V\S*COMIS)|\([A-Z]\w[0-9]?\), (Z\d+, )?K\d, `)
	forEachSet(t, func(t *testing.T, name string) {
		for _, instruction := range instructions(t, name) {
			// A masked operation may read a constant, whose address is no secret.
			instruction = strings.ReplaceAll(instruction, "(SB)", "")
			onlyScalar := scalar.MatchString(instruction) && !vectorRegister.MatchString(instruction)
			if leak.MatchString(instruction) || !onlyScalar && !vector.MatchString(instruction) {
				t.Errorf("%s", instruction)
			}
		}
	})
}

// A processor with AVX-512 would run such code, and so pass every other test.
func TestAVX2KernelsUseNothingOfAVX512(t *testing.T) {
	allowed := regexp.MustCompile(`^([^V]|VZEROUPPER|VPS[RL]LQ \$\w+, Y|VPBROADCASTQ X\d|` +
		`V(MOVQ|MOVDQU|PADDQ|PSUBQ|PMULUDQ|PAND|POR|PXOR|PCMPEQQ|PBLENDVB|PSRLVQ|PERMD|PUNPCK[LH]QDQ|BROADCASTI128|INSERTI128) )`)
	upper := regexp.MustCompile(`\b([XY](1[6-9]|[23]\d)|[ZK]\d+)\b`)
	for _, instruction := range instructions(t, "avx2") {
		if !allowed.MatchString(instruction) || upper.MatchString(instruction) {
			t.Errorf("%s", instruction)
		}
	}
}
