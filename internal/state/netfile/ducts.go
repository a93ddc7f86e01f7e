package netfile

import (
	"fmt"
	"slices"
	"strings"
)

// MaxDucts bounds the bytes in a link's list of ducts.
const MaxDucts = 4096

// Ducts names the ducts, or other shared risk groups, that a link lies in: in order, each once, and with semicolons between.
type Ducts string

// ParseDucts takes names in any order, with any spaces round them.
func ParseDucts(text string) (Ducts, error) {
	if len(text) > MaxDucts {
		return "", fmt.Errorf("%.80q is longer than %d bytes", text, MaxDucts)
	}
	var names []string
	for name := range strings.SplitSeq(text, ";") {
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		if err := CheckLabel(name); err != nil {
			return "", err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return Ducts(strings.Join(slices.Compact(names), ";")), nil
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
