package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/cairn-sdn/cairn/"

// source is some of the module's files, by package folder. Build constraints are ignored,
// so that the rules hold on every system.
type source map[string][]*ast.File

// readSource returns the files that are not tests.
func readSource(t *testing.T) source {
	t.Helper()
	return readFiles(t, func(name string) bool { return !strings.HasSuffix(name, "_test.go") })
}

func readFiles(t *testing.T, wanted func(name string) bool) source {
	t.Helper()
	root, s := os.DirFS("../.."), source{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "testdata", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case path.Ext(name) != ".go" || !wanted(name):
			return nil
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		s[path.Dir(name)] = append(s[path.Dir(name)], file)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// files returns a package's files, and fails if a rule names a package that is gone.
func (s source) files(t *testing.T, pkg string) []*ast.File {
	t.Helper()
	if len(s[pkg]) == 0 {
		t.Fatalf("there is no package %s", pkg)
	}
	return s[pkg]
}

func importPath(spec *ast.ImportSpec) string {
	imported, _ := strconv.Unquote(spec.Path.Value) // The file has parsed.
	return imported
}

// imports returns the module's own packages that pkg imports itself.
func (s source) imports(t *testing.T, pkg string) (own []string) {
	t.Helper()
	for _, file := range s.files(t, pkg) {
		for _, spec := range file.Imports {
			if name, ok := strings.CutPrefix(importPath(spec), module); ok {
				own = append(own, name)
			}
		}
	}
	slices.Sort(own)
	return slices.Compact(own)
}

// reach returns each of the module's packages that pkg depends on, with a shortest chain of imports to it.
func (s source) reach(t *testing.T, pkg string) map[string]string {
	t.Helper()
	chains := map[string]string{pkg: pkg}
	for queue := []string{pkg}; len(queue) > 0; queue = queue[1:] {
		for _, next := range s.imports(t, queue[0]) {
			if chains[next] == "" {
				chains[next], queue = chains[queue[0]]+" -> "+next, append(queue, next)
			}
		}
	}
	return chains
}

// uses returns the names that a file takes from other packages, such as "time.Now".
func uses(file *ast.File) (names []string) {
	paths := map[string]string{}
	for _, spec := range file.Imports {
		name := path.Base(strings.TrimSuffix(importPath(spec), "/v2"))
		if spec.Name != nil {
			name = spec.Name.Name
		}
		paths[name] = importPath(spec)
	}
	ast.Inspect(file, func(n ast.Node) bool {
		if selector, ok := n.(*ast.SelectorExpr); ok {
			if from, ok := selector.X.(*ast.Ident); ok && paths[from.Name] != "" {
				names = append(names, paths[from.Name]+"."+selector.Sel.Name)
			}
		}
		return true
	})
	return names
}
