package layout

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// anchors returns the names that GitHub gives a page's headings.
func anchors(page []byte) (names []string) {
	for _, match := range heading.FindAllSubmatch(codeBlock.ReplaceAll(page, nil), -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(string(match[1])), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

// brokenLinks returns the relative links of the named page that lead to no file or no heading.
func brokenLinks(t *testing.T, tree fs.FS, name string) (broken []string) {
	t.Helper()
	page, err := fs.ReadFile(tree, name)
	if err != nil {
		t.Fatal(err)
	}
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(string(page), ""), "")
	for _, match := range linkTarget.FindAllStringSubmatch(prose, -1) {
		if link := match[1]; !strings.Contains(link, "://") && !resolves(tree, name, link) {
			broken = append(broken, link)
		}
	}
	return broken
}

func resolves(tree fs.FS, from, link string) bool {
	target := from
	file, anchor, _ := strings.Cut(link, "#")
	if file != "" {
		target = path.Join(path.Dir(from), file)
	}
	if anchor == "" {
		_, err := fs.Stat(tree, target)
		return err == nil
	}
	page, err := fs.ReadFile(tree, target)
	return err == nil && slices.Contains(anchors(page), anchor)
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"b.md": {Data: []byte("# A bridge's `cache`\n```sh\n# comment\n```\n")},
		"docs/a.md": {Data: []byte("# Top\n[x](#top) [x](../b.md#a-bridges-cache) [x](https://example.com) `[eth1](1)`\n" +
			"[x](b.md) [x](#bottom) [`x`](../b.md#comment)\n")},
	}
	want := []string{"b.md", "#bottom", "../b.md#comment"}
	if got := brokenLinks(t, tree, "docs/a.md"); !slices.Equal(got, want) {
		t.Errorf("the broken links are %q, want %q", got, want)
	}
}

func TestEveryLinkResolves(t *testing.T) {
	checkLinks(t, os.DirFS("../.."), "README.md", "CHANGELOG.md", "docs", "journal", "lab", "spec")
}

func TestEveryLinkOfThePackageResolves(t *testing.T) {
	programs := os.Getenv("CAIRN_PROGRAMS")
	if programs == "" {
		t.Skip("CAIRN_PROGRAMS does not name the usr/bin of an unpacked package")
	}
	checkLinks(t, os.DirFS(path.Join(programs, "../share/doc/cairn")), "README.md", "CHANGELOG.md", "docs")
}

func checkLinks(t *testing.T, tree fs.FS, roots ...string) {
	for _, root := range roots {
		err := fs.WalkDir(tree, root, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && path.Ext(name) == ".md" {
				for _, link := range brokenLinks(t, tree, name) {
					t.Errorf("%s links to %s, which does not exist", name, link)
				}
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}
