package reference

import (
	"go/ast"
	"go/types"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The metrics are read from the source, since a scrape shows many of them only after a fault.
func TestReferenceOfMetrics(t *testing.T) {
	all := map[string]string{}
	for _, folder := range []string{"internal/controller", "internal/mirror", "internal/net/web", "agent/internal/counters"} {
		found := map[string]string{}
		for _, d := range declarations(t, folder) {
			maps.Copy(found, metricRows(d))
		}
		var rows string
		for _, name := range slices.Sorted(maps.Keys(found)) {
			rows += found[name]
		}
		Check(t, "metrics.md", folder, table(rows, "Name and labels", "Meaning"))
		maps.Copy(all, found)
	}
	metric := regexp.MustCompile(`\b(cairn_\w+?)(?:_bucket|_count|_sum)?\b`)
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json"} {
		text, err := os.ReadFile("../../" + file)
		must.Pass(t, err)
		for _, used := range metric.FindAllStringSubmatch(string(text), -1) {
			if all[used[1]] == "" {
				t.Errorf("%s uses %s, which was not found in the source", file, used[1])
			}
		}
	}
}

// literal returns the value of a string literal, or of a field that is set to one.
func literal(e ast.Expr) (text string) {
	switch e := e.(type) {
	case *ast.KeyValueExpr:
		return literal(e.Value)
	case *ast.BasicLit:
		text, _ = strconv.Unquote(e.Value) // A number has no text.
	}
	return text
}

// texts returns the strings among some arguments, and among the fields of those that are options.
func texts(args []ast.Expr) (all []string) {
	for _, arg := range args {
		if options, ok := arg.(*ast.CompositeLit); ok && strings.HasSuffix(types.ExprString(options.Type), "Opts") {
			all = append(all, texts(options.Elts)...)
		} else if text := literal(arg); text != "" {
			all = append(all, text)
		}
	}
	return all
}

var metricName = regexp.MustCompile(`^cairn_\w+$`)

// metricRows describes each call in a function that gives a metric's name and then its help.
func metricRows(function ast.Decl) map[string]string {
	rows, locals, prefix := map[string]string{}, map[string][]string{}, ""
	for n := range ast.Preorder(function) {
		switch n := n.(type) {
		case *ast.AssignStmt:
			locals[types.ExprString(n.Lhs[0])] = labels(n.Rhs[0], nil)
		case *ast.CallExpr:
			called, given := strings.ToLower(types.ExprString(n.Fun)), texts(n.Args)
			if called == "prometheus.wrapregistererwithprefix" {
				prefix = given[0]
			}
			if len(given) < 2 || !metricName.MatchString(prefix+given[0]) {
				continue
			}
			name, help := prefix+given[0], given[1]
			if strings.Contains(called, "histogram") {
				help = "Histogram. " + help
			}
			series := name
			if all := append(labels(n, locals), given[2:]...); len(all) > 0 {
				series += "{" + strings.Join(all, ", ") + "}"
			}
			rows[name] = row(code(series), help)
		}
	}
	return rows
}

// labels returns the names of the labels that an expression gives, itself or through a local variable.
func labels(e ast.Expr, locals map[string][]string) (names []string) {
	for n := range ast.Preorder(e) {
		switch n := n.(type) {
		case *ast.Ident:
			names = append(names, locals[n.Name]...)
		case *ast.CompositeLit:
			switch types.ExprString(n.Type) {
			case "[]string":
				names = append(names, texts(n.Elts)...)
			case "prometheus.Labels":
				for _, pair := range n.Elts {
					names = append(names, literal(pair.(*ast.KeyValueExpr).Key))
				}
			}
		}
	}
	return names
}
