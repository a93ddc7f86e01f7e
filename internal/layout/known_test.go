package layout

import (
	"go/ast"
	"go/types"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// knownBugs returns the names that tests give to known.Bug, each with a package that does so.
func knownBugs(t *testing.T) map[string]string {
	t.Helper()
	tested := map[string]string{}
	for pkg, files := range readFiles(t, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		for _, file := range files {
			for node := range ast.Preorder(file) {
				call, ok := node.(*ast.CallExpr)
				if !ok || types.ExprString(call.Fun) != "known.Bug" {
					continue
				}
				name, err := strconv.Unquote(types.ExprString(call.Args[1]))
				if err != nil {
					t.Fatalf("%s gives known.Bug a name that is no literal: %v", pkg, err)
				}
				tested[name] = pkg
			}
		}
	}
	return tested
}

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	tested, listed := knownBugs(t), map[string]bool{}
	entry := regexp.MustCompile(`^- \[([a-z0-9-]+)\]\(\.\./journal/bugs/([a-z0-9-]+)\.md\): `)
	for line := range strings.Lines(string(page)) {
		if !strings.HasPrefix(line, "- ") {
			continue
		}
		match := entry.FindStringSubmatch(line)
		if match == nil || match[1] != match[2] {
			t.Errorf("an entry does not begin with \"- [NAME](../journal/bugs/NAME.md): \": %s", line)
			continue
		}
		name := match[1]
		if _, err := os.Stat("../../journal/bugs/" + name + ".md"); err != nil {
			t.Error(err)
		}
		if listed[name] {
			t.Errorf("docs/known-issues.md lists %s twice", name)
		}
		if listed[name] = true; tested[name] == "" {
			t.Errorf("docs/known-issues.md lists %s, and no test gives that name to known.Bug", name)
		}
	}
	for name, pkg := range tested {
		if !listed[name] {
			t.Errorf("a test in %s shows %s, which docs/known-issues.md does not list", pkg, name)
		}
	}
}
