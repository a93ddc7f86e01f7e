package reference

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// declarations returns those of all Go files under a folder, but for tests.
func declarations(t *testing.T, folder string) (all []ast.Decl) {
	must.Pass(t, filepath.WalkDir("../../"+folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err == nil {
			all = append(all, file.Decls...)
		}
		return err
	}))
	return all
}

type setting struct{ table, key, preset, meaning string }

// schema has the structs of package config, by the name of their type or of the function that declares them.
type schema map[string]*ast.StructType

func readSchema(t *testing.T) schema {
	s, name := schema{}, ""
	for _, d := range declarations(t, "internal/setup/config") {
		for n := range ast.Preorder(d) {
			switch n := n.(type) {
			case *ast.FuncDecl:
				name = n.Name.Name
			case *ast.TypeSpec:
				name = n.Name.Name
			case *ast.StructType:
				s[name] = n
			}
		}
	}
	return s
}

func (s schema) settings(name, table string) (all []setting) {
	for _, f := range s[name].Fields.List {
		kind, repeated := strings.CutPrefix(types.ExprString(f.Type), "[]")
		if f.Tag == nil {
			all = append(all, s.settings(kind, table)...)
			continue
		}
		switch key := reflect.StructTag(literal(f.Tag)).Get("toml"); {
		case s[kind] == nil:
			meaning, preset, _ := strings.Cut(strings.TrimSpace(f.Doc.Text()), "Default: ")
			all = append(all, setting{table, key, preset, meaning})
		case repeated:
			all = append(all, s.settings(kind, "[["+key+"]]")...)
		default:
			all = append(all, s.settings(kind, "["+key+"]")...)
		}
	}
	return all
}

func TestReferenceOfSettings(t *testing.T) {
	schema := readSchema(t)
	common := schema.settings("partyFile", "")
	for _, loader := range []string{"partyFile", "LoadNewController", "LoadAgent", "LoadMirror"} {
		var rows string
		for _, s := range schema.settings(loader, "") {
			if s.meaning == "" {
				t.Errorf("the field of the setting %s needs a comment", s.key)
			}
			if loader == "partyFile" || !slices.Contains(common, s) {
				rows += row(code(s.table)+" "+code(s.key), code(s.preset), s.meaning)
			}
		}
		Check(t, "settings.md", loader, table(rows, "Setting", "Default", "Meaning"))
	}
}
