// Package reference keeps docs/reference true to the code. Its tests, and one in each server's package,
// fail when a page is out of date. To rewrite the pages:
//
//	go generate ./lab/reference
//
// A page's generated parts lie between the lines "<!-- NAME -->" and "<!-- end -->". The rest is edited in place.
package reference

//go:generate go test -p 1 -count 1 -run TestReference . ../../cmd/cairn ../../cmd/cairn-agent -update

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var update = flag.Bool("update", false, "rewrite docs/reference")

// Check fails the test unless the named part of a page is want. The test's package must be two folders deep.
func Check(t *testing.T, page, part, want string) {
	t.Helper()
	path := filepath.Join("..", "..", "docs", "reference", page)
	text, err := os.ReadFile(path)
	must.Pass(t, err)
	begin, end := "<!-- "+part+" -->\n", "<!-- end -->\n"
	before, rest, _ := strings.Cut(string(text), begin)
	got, after, found := strings.Cut(rest, end)
	switch want = "\n" + strings.TrimSpace(want) + "\n\n"; {
	case !found:
		t.Fatalf("docs/reference/%s has no part named %s", page, part)
	case *update:
		must.Pass(t, os.WriteFile(path, []byte(before+begin+want+end+after), 0o644))
	case got != want:
		t.Errorf("the part %q of docs/reference/%s is out of date; run: go generate ./lab/reference", part, page)
	}
}

// Commands describes a command and all those under it.
func Commands(cmd *cobra.Command) string {
	text := fmt.Sprintf("%s %s\n\n%s.\n\n", strings.Repeat("#", 1+len(strings.Fields(cmd.CommandPath()))), cmd.CommandPath(), cmd.Short)
	if cmd.Runnable() {
		text += "```\n" + cmd.UseLine() + "\n```\n\n"
	}
	if cmd.Long != "" {
		text += cmd.Long + "\n\n"
	}
	var flags, index, below string
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) { flags += flagRow(f) })
	for _, sub := range cmd.Commands() {
		if sub.IsAvailableCommand() {
			index += row(fmt.Sprintf("[`%s`](#%s)", sub.Name(), strings.ReplaceAll(sub.CommandPath(), " ", "-")), sub.Short)
			below += Commands(sub)
		}
	}
	text += table(flags, "Flag", "Default", "Meaning")
	if cmd.Example != "" {
		text += strings.ReplaceAll("```sh\n"+cmd.Example, "\n  ", "\n") + "\n```\n\n"
	}
	return text + table(index, "Command", "Does") + below
}

func flagRow(f *pflag.Flag) string {
	if f.Hidden {
		return ""
	}
	value, usage := pflag.UnquoteUsage(f)
	preset := f.DefValue
	if slices.Contains([]string{"false", "0", "0s", "[]"}, preset) {
		preset = ""
	}
	return row(code(strings.TrimSpace("--"+f.Name+" "+value)), code(preset), strings.TrimSuffix(usage, ": "+value))
}

func code(text string) string {
	if text == "" {
		return ""
	}
	return "`" + text + "`"
}

func row(cells ...string) (line string) {
	for _, cell := range cells {
		line += "| " + strings.ReplaceAll(strings.Join(strings.Fields(cell), " "), "|", `\|`) + " "
	}
	return line + "|\n"
}

func table(rows string, titles ...string) string {
	if rows == "" {
		return ""
	}
	return row(titles...) + strings.Repeat("|---", len(titles)) + "|\n" + rows + "\n"
}
