package netfile

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxDucts bounds the bytes in a link's list of ducts.
const MaxDucts = 4096

// Ducts names the ducts, or other shared risk groups, that a link lies in: in order, each once, and with semicolons between.
type Ducts string

// ParseDucts takes names in any order, parted by semicolons, commas or bars.
func ParseDucts(text string) (Ducts, error) {
	if len(text) > MaxDucts {
		return "", fmt.Errorf("%.80q is longer than %d bytes", text, MaxDucts)
	}
	names, err := splitList(text, CheckLabel)
	return Ducts(names), err
}

// ductSpellings has the first spelling of each duct, by its name in lower case.
type ductSpellings map[string]string

// add refuses a name that differs from an earlier one only in case. As two ducts, they could protect each other.
func (seen ductSpellings) add(d Ducts) error {
	for name := range strings.SplitSeq(string(d), ";") {
		key := strings.ToLower(name)
		if first, known := seen[key]; known && first != name {
			return fmt.Errorf("%q differs from the duct %q only in case; spell them alike, or rename one", name, first)
		}
		seen[key] = name
	}
	return nil
}

var (
	ductNumbers = regexp.MustCompile(`^(\d+(\.\d+)?([eE]\+?\d\d?)?( +|$))+$`)
	ductDashes  = regexp.MustCompile(`\p{Pd}`)
)

// meanings returns what a duct's name may have been before a spreadsheet took it for a number, or a script printed the list that it was in.
// Spaces and the kind of a dash do not count.
func meanings(name string) []string {
	bare := strings.Trim(name, `[]{}()'" `)
	if !ductNumbers.MatchString(bare) {
		return []string{ductDashes.ReplaceAllString(strings.Join(strings.Fields(bare), ""), "-")}
	}
	numbers := strings.Fields(bare)
	for i, text := range numbers {
		x, _ := strconv.ParseFloat(text, 64) // The pattern admits only floats.
		numbers[i] = FormatFloat(x)
	}
	return numbers
}

// DuctsAlike describes the pairs of ducts that may be one, such as 417 and 0417, or 417 and [417].
func (n *Network) DuctsAlike() (pairs []string) {
	first := map[string]string{}
	for _, name := range n.ductNames() {
		for _, meaning := range meanings(name) {
			if other, seen := first[meaning]; !seen {
				first[meaning] = name
			} else if other != name {
				pairs = append(pairs, fmt.Sprintf("%q and %q", other, name))
			}
		}
	}
	return pairs
}

// placeholder matches what people and programs put in a cell that has no value. No program writes NAN, which may be a town's code.
var placeholder = regexp.MustCompile(`(?i)^[\p{P}\p{S} ]*(n[./]? ?a|none|null|nil|(?-i:NaN|nan)|no|no duct|false|undefined|unknown|not (known|applicable|set)|tb[acd]|todo|empty|blank|missing)?[\p{P}\p{S} ]*$`)

// DuctsForNone returns, quoted and in order, the names that seem to say that a link has no duct, such as n/a.
func (n *Network) DuctsForNone() (names []string) {
	for _, name := range n.ductNames() {
		if placeholder.MatchString(name) {
			names = append(names, strconv.Quote(name))
		}
	}
	return names
}

func (n *Network) ductNames() []string {
	names := map[string]bool{}
	for _, l := range n.Links {
		for _, name := range List(l.Ducts).Items() {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// Meets reports whether two lists have a name in common.
func (d Ducts) Meets(other Ducts) bool {
	for a, b := string(d), string(other); a != "" && b != ""; {
		firstA, restA, _ := strings.Cut(a, ";")
		switch firstB, restB, _ := strings.Cut(b, ";"); {
		case firstA == firstB:
			return true
		case firstA < firstB:
			a = restA
		default:
			b = restB
		}
	}
	return false
}

// Phrase returns the words to put after a link's description, if it has any ducts.
func (d Ducts) Phrase() string {
	if d == "" {
		return ""
	}
	return fmt.Sprintf(", duct %q", string(d))
}
