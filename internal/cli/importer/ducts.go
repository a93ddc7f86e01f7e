package importer

import (
	"regexp"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

var (
	// printedList is a list, a set or a tuple, as Python or JSON writes it.
	printedList = regexp.MustCompile(`^(\[.*\]|\{.*\}|\([^()]*\))$`)
	constructor = regexp.MustCompile(`^(?:frozenset|set|array)\((.*)\)$`)
	numbers     = regexp.MustCompile(`^([\s,;|]*\d+(\.0+)?\b)+[\s,;|]*$`)
	afterNumber = regexp.MustCompile(`\.0+|\s+`)
	unquoted    = strings.NewReplacer(`'`, ";", `"`, ";")
)

// ducts returns those under any of their keys.
func (a attributes) ducts() (netfile.Ducts, error) {
	var lists []string
	for _, key := range ductKeys {
		if list := ductList(a[key]); list != "" {
			lists = append(lists, list)
		}
	}
	return netfile.ParseDucts(strings.Join(lists, ";"))
}

// ductList gives a duct one name, however a program has printed the list that it is in.
func ductList(text string) string {
	if text = constructor.ReplaceAllString(text, "$1"); printedList.MatchString(text) {
		text = unquoted.Replace(text[1 : len(text)-1])
	}
	if numbers.MatchString(text) {
		return afterNumber.ReplaceAllString(text, ";")
	}
	return text
}
