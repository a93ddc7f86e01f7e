package netfile

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Slip is a region that no policy names, and that looks like a mistyping of one that a policy does name.
type Slip struct {
	// Switch is the first in the region.
	Switch, Region, Like string
}

// Slips lists the regions that differ from a region in a policy by one letter, by a digit for a letter, or only in the order and the number of their letters.
// Otherwise numbers and words of one or two letters must agree, since they are what tells dc1 from dc2, and zone-a from zone-b.
func (n *Network) Slips() (slips []Slip) {
	named := map[string]bool{}
	for _, p := range n.Policies {
		named[p.FromRegion], named[p.ToRegion] = true, true
	}
	covered, seen := slices.Sorted(maps.Keys(named)), maps.Clone(named)
	spellings := make([]spelling, len(covered))
	for i, region := range covered {
		spellings[i] = spell(region)
	}
	for _, s := range n.Switches {
		if seen[s.Region] || n.Exempt[s.Region] {
			continue
		}
		seen[s.Region] = true
		own := spell(s.Region)
		for i, other := range spellings {
			if own.tags == other.tags && oneSlipApart(own.letters, other.letters) || digitForLetter(own.whole, other.whole) {
				slips = append(slips, Slip{s.Name, s.Region, covered[i]})
			}
		}
	}
	return slips
}

// Undeclared returns a switch of each region that no row of the policies names, if there are policies. That is what
// any mistyped region looks like. A firewall may well stand between regions, so its own passes, unless it begins like a named one.
func (n *Network) Undeclared() (examples []Switch) {
	declared := map[string]bool{}
	for _, p := range n.Policies {
		declared[Skeleton(p.FromRegion)], declared[Skeleton(p.ToRegion)] = true, true
	}
	named := slices.Collect(maps.Keys(declared))
	for _, s := range n.Switches {
		if s.Role == Firewall {
			own := Skeleton(s.Region)
			alike := func(other string) bool { return strings.HasPrefix(own, other) || strings.HasPrefix(other, own) }
			declared[own] = declared[own] || !slices.ContainsFunc(named, alike)
		}
	}
	for _, s := range n.Switches {
		if region := Skeleton(s.Region); len(n.Policies) > 0 && !declared[region] && !n.Exempt[s.Region] && s.Role != Firewall {
			examples, declared[region] = append(examples, s), true
		}
	}
	return examples
}

// spelling is the skeleton of a label's longer words, that of the rest, and that of the whole.
type spelling struct {
	letters []rune
	tags    string
	whole   []rune
}

var longWord = regexp.MustCompile(`[\pL\pM]{3,}`)

func spell(label string) spelling {
	return spelling{[]rune(Skeleton(strings.Join(longWord.FindAllString(label, -1), ""))), Skeleton(longWord.ReplaceAllString(label, "")), []rune(Skeleton(label))}
}

// digitForLetter reports whether two skeletons differ in one place only, where one has a digit and the other a letter, as n0rth and north do.
func digitForLetter(a, b []rune) bool {
	at := 0
	for at < min(len(a), len(b)) && a[at] == b[at] {
		at++
	}
	return len(a) == len(b) && at < len(a) && unicode.IsDigit(a[at]) != unicode.IsDigit(b[at]) && slices.Equal(a[at+1:], b[at+1:])
}

func oneSlipApart(a, b []rune) bool {
	alphabet := func(word []rune) []rune { return slices.Compact(slices.Sorted(slices.Values(word))) }
	if !slices.Equal(a, b) && slices.Equal(alphabet(a), alphabet(b)) {
		return true
	}
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return max(len(a), len(b)) == 1
}
