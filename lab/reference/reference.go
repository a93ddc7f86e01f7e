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
	"maps"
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

// Commands describes a program and all its commands. It leaves their long help and examples to --help.
func Commands(root *cobra.Command) string {
	all, text := commandsFrom(root), ""
	shared := sharedFlags(all)
	for _, cmd := range all {
		text += command(cmd, shared)
		if cmd != root {
			continue
		}
		var index []string
		for _, sub := range available(root) {
			index = append(index, fmt.Sprintf("[`%s`](#%s-%[1]s)", sub.Name(), root.Name()))
		}
		text += "Commands: " + strings.Join(index, ", ") + ".\n\n"
		if len(shared) > 0 {
			text += "Several commands share these flags:\n\n" + strings.Join(shared, "") + "\n"
		}
	}
	return text
}

func available(cmd *cobra.Command) []*cobra.Command {
	return slices.DeleteFunc(slices.Clone(cmd.Commands()), func(sub *cobra.Command) bool { return !sub.IsAvailableCommand() })
}

func commandsFrom(cmd *cobra.Command) []*cobra.Command {
	all := []*cobra.Command{cmd}
	for _, sub := range available(cmd) {
		all = append(all, commandsFrom(sub)...)
	}
	return all
}

// sharedFlags returns the items of the flags that several commands have. Of those with one name, only the commonest is shared.
func sharedFlags(all []*cobra.Command) (items []string) {
	const several = 3
	uses, commonest := map[string]int{}, map[string]string{}
	for _, cmd := range all {
		for _, f := range flags(cmd) {
			item := flagItem(f)
			if uses[item]++; uses[item] >= several && uses[item] > uses[commonest[f.Name]] {
				commonest[f.Name] = item
			}
		}
	}
	return slices.Sorted(maps.Values(commonest))
}

func command(cmd *cobra.Command, shared []string) string {
	path := cmd.CommandPath()
	text := fmt.Sprintf("%s %s\n\n", strings.Repeat("#", 1+len(strings.Fields(path))), path)
	if arguments := strings.TrimSpace(strings.TrimPrefix(cmd.Use, cmd.Name())); arguments != "" {
		text += code(cmd.Name()+" "+arguments) + ": "
	}
	text += cmd.Short + ".\n"
	var names, items []string
	for _, f := range flags(cmd) {
		if item := flagItem(f); slices.Contains(shared, item) {
			names = append(names, code("--"+f.Name))
		} else {
			items = append(items, item)
		}
	}
	if len(names) > 0 {
		text += "Takes " + strings.Join(names, ", ") + ".\n"
	}
	if len(items) > 0 {
		text += "\n" + strings.Join(items, "")
	}
	return text + "\n"
}

func flags(cmd *cobra.Command) (shown []*pflag.Flag) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if !f.Hidden {
			shown = append(shown, f)
		}
	})
	return shown
}

func flagItem(f *pflag.Flag) string {
	value, usage := pflag.UnquoteUsage(f)
	usage = strings.TrimSuffix(usage, ": "+value)
	if !slices.Contains([]string{"", "false", "0", "0s", "[]"}, f.DefValue) {
		usage += " (default " + code(f.DefValue) + ")"
	}
	return "- " + code(strings.TrimSpace("--"+f.Name+" "+value)) + ": " + usage + "\n"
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
	return row(titles...) + strings.Repeat("|---", len(titles)) + "|\n" + rows + "\n"
}
