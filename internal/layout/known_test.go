package layout

import (
	"go/ast"
	"go/types"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// knownBugs returns the names that tests mark as known, each with a package that does so.
func knownBugs(t *testing.T) map[string]string {
	t.Helper()
	tested := map[string]string{}
	for pkg, files := range readFiles(t, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		for _, file := range files {
			for node := range ast.Preorder(file) {
				call, ok := node.(*ast.CallExpr)
				if !ok || !slices.Contains([]string{"known.Bug", "known.Wrong"}, types.ExprString(call.Fun)) {
					continue
				}
				name, err := strconv.Unquote(types.ExprString(call.Args[1]))
				if err != nil {
					t.Fatalf("%s marks a bug by a name that is no literal: %v", pkg, err)
				}
				tested[name] = pkg
			}
		}
	}
	return tested
}

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	tested := knownBugs(t)
	for name := range tested {
		if _, err := os.Stat("../../journal/bugs/" + name + ".md"); err != nil {
			t.Error(err)
		}
	}
	for name := range must.Get(known.Cases("../../lab/cases/open.txt")) {
		if _, err := os.Stat("../../lab/cases/" + name + "/run.sh"); err != nil {
			t.Error(err)
		}
		tested[path.Base(name)] = "lab/cases"
	}
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../README.md"))), "\n## Known issues\n")
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("`([a-z0-9.]+(?:-[a-z0-9]+)+)`").FindAllStringSubmatch(section, -1) {
		name := match[1]
		if listed[name] {
			t.Errorf("the README lists %s twice", name)
		}
		if listed[name] = true; tested[name] == "" {
			t.Errorf("the README lists %s, and no test shows it", name)
		}
	}
	for name, pkg := range tested {
		if !listed[name] {
			t.Errorf("a test in %s shows %s, which the README's known issues lack", pkg, name)
		}
	}
}
