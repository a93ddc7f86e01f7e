package layout

import (
	"go/ast"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// pure are the packages that the simulator replays from a seed.
var pure = internal("controller/delivery controller/paths query/vouch replica replica/blocktime replica/catchup replica/consensus replica/derive replica/durable replica/home replica/lanes replica/pace replica/police signed/cert signed/evidence state/accuse state/adjacency state/costs state/fabric state/fact state/merkle state/plan state/route state/segment state/view switches/pipeline switches/relay switches/reporter")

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
	s.forbid(t, pure, internal("controller/mesh net/transport query/versions setup/config storage/store storage/vfs"))
}

func TestOrderingAndTheViewKnowNothingOfEachOther(t *testing.T) {
	s := readSource(t)
	s.forbid(t, internal("replica/consensus"), internal("signed/evidence state/fact state/plan state/route state/view"))
	s.forbid(t, internal("state/view"), internal("replica replica/consensus replica/derive replica/home replica/lanes replica/pace"))
}

func TestSwitchesAndReadersHoldNoneOfAControllersLogic(t *testing.T) {
	s := readSource(t)
	s.forbid(t, []string{"agent", "client", "cmd/cairn-agent"}, internal("controller replica replica/consensus storage/store"))
	s.forbid(t, []string{"agent", "agent/ovs", "agent/linux", "cmd/cairn-agent"}, internal("state/view"))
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
		if !slices.Contains([]string{"proto/pb", "internal/state/netfile", "lab/check/history", "lab/workload"}, imported) {
			t.Errorf("the checker imports %s", imported)
		}
	}
	s.forbid(t, []string{"lab/check"}, internal("replica/consensus signed/cert state/accuse state/fact state/merkle state/plan state/route state/view"))
}

// The linker drops Client.Copy from a program that never calls it, and with it all that only copy.go leads to.
func TestOnlyAClientsLocalCopyLinksAReplicasParts(t *testing.T) {
	s := readFiles(t, func(name string) bool { return !strings.HasSuffix(name, "_test.go") && name != "client/copy.go" })
	for pkg, chain := range s.reach(t, "examples/router") {
		if strings.HasPrefix(pkg, "internal/replica") || slices.Contains(internal("query/follow query/versions"), pkg) {
			t.Error(chain)
		}
	}
	for _, file := range s.files(t, "client") {
		for node := range ast.Preorder(file) {
			if name, ok := node.(*ast.Ident); ok && name.Name == "Copy" {
				t.Error("the client names Copy outside copy.go")
			}
		}
	}
}
