package importer

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// maxSlug leaves room in a name for the number that makes it unique.
const maxSlug = netfile.MaxName - 10

// nameSwitches keeps each label that is a valid name and is used once. It makes
// names of the other labels, with the node's id added where they repeat.
func nameSwitches(g *graph, switches []netfile.Switch) {
	labels, uses := make([]string, len(g.nodes)), map[string]int{}
	slugUses := map[string]int{}
	for i, n := range g.nodes {
		labels[i] = cmp.Or(n.attrs.first("label", "name"), n.id)
		uses[labels[i]]++
		slugUses[slug(labels[i])]++
	}
	taken := map[string]bool{}
	for i, label := range labels {
		if uses[label] == 1 && netfile.CheckName(label) == nil {
			switches[i].Name, taken[label] = label, true
		}
	}
	g.note("names made from labels that repeat or hold other characters", len(labels)-len(taken))
	for i, n := range g.nodes {
		if switches[i].Name != "" {
			continue
		}
		name := slug(labels[i])
		if name == "" || slugUses[name] > 1 {
			name = withID(cmp.Or(name, "node"), slug(n.id))
		}
		for base, attempt := name, i+1; taken[name]; attempt += len(labels) {
			name = fmt.Sprintf("%s.%d", base, attempt)
		}
		switches[i].Name, taken[name] = name, true
	}
}

func withID(name, id string) string {
	if strings.HasSuffix(id, name) {
		return id
	}
	return slug(name + "-" + id)
}

// slug drops accents, and puts one hyphen for each run of characters that a
// name cannot hold: "Poznań (GEANT & Internet)" is "Poznan-GEANT-Internet".
func slug(text string) string {
	plain := strings.Map(func(c rune) rune {
		if unicode.Is(unicode.Mn, c) {
			return -1
		}
		return c
	}, norm.NFKD.String(text))
	words := strings.FieldsFunc(plain, func(c rune) bool { return c == '-' || !netfile.IsNameRune(c) })
	joined := strings.Join(words, "-")
	return strings.Trim(joined[:min(len(joined), maxSlug)], "-.")
}
