package layout

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// pure are the packages that the simulator replays from a seed.
var pure = internal("accuse blocktime catchup cert consensus costs durable evidence fact derive home lanes merkle pace plan replica reporter route view")

func internal(names string) (packages []string) {
	for name := range strings.FieldsSeq(names) {
		packages = append(packages, "internal/"+name)
	}
	return packages
}

func (s source) forbid(t *testing.T, from, to []string) {
	t.Helper()
	for _, pkg := range from {
		chains := s.reach(t, pkg)
		for _, banned := range to {
			if s.files(t, banned); chains[banned] != "" {
				t.Error(chains[banned])
			}
		}
	}
}

func TestPurePackagesUseNoClockSocketDiskOrGlobalRandomness(t *testing.T) {
	impure := regexp.MustCompile(`^(os|os/\w+|syscall|net|net/http|crypto/tls|crypto/rand|log|log/slog|math/rand|math/rand/v2)\.` +
		`|^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$`)
	harmless := regexp.MustCompile(`^(net\.(SplitHostPort|JoinHostPort|ParseIP)|math/rand/v2\.(Rand|ChaCha8|PCG|New\w*))$`)
	s := readSource(t)
	for _, pkg := range pure {
		for _, file := range s.files(t, pkg) {
			for _, name := range uses(file) {
				if impure.MatchString(name) && !harmless.MatchString(name) {
					t.Errorf("%s uses %s", pkg, name)
				}
			}
		}
	}
	s.forbid(t, pure, internal("config mesh store transport versions vfs"))
}

func TestOrderingAndTheViewKnowNothingOfEachOther(t *testing.T) {
	s := readSource(t)
	s.forbid(t, internal("consensus"), internal("evidence fact plan route view"))
	s.forbid(t, internal("view"), internal("consensus derive home lanes pace replica"))
}

func TestSwitchesAndReadersHoldNoneOfAControllersLogic(t *testing.T) {
	s := readSource(t)
	s.forbid(t, []string{"agent", "client", "cmd/cairn-agent"}, internal("consensus controller replica store"))
	s.forbid(t, []string{"agent", "cmd/cairn-agent"}, internal("view"))
}

func TestOnlyTheLabImportsTheLab(t *testing.T) {
	s := readSource(t)
	inLab := func(pkg string) bool { return strings.HasPrefix(pkg, "lab/") || pkg == "cmd/cairn-lab" }
	for pkg := range s {
		for _, imported := range s.imports(t, pkg) {
			if inLab(imported) && !inLab(pkg) {
				t.Errorf("%s imports %s", pkg, imported)
			}
		}
	}
}

func TestTheCheckerSharesOnlySchemasAndFileReaders(t *testing.T) {
	s := readSource(t)
	for _, imported := range s.imports(t, "lab/check") {
		if !slices.Contains([]string{"proto/pb", "internal/netfile", "lab/history", "lab/workload"}, imported) {
			t.Errorf("the checker imports %s", imported)
		}
	}
	s.forbid(t, []string{"lab/check"}, internal("accuse cert consensus fact merkle plan route view"))
}
