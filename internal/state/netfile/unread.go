package netfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Column is a column of a file that holds something, and that Cairn does not read.
type Column struct{ File, Heading string }

func (c Column) String() string { return fmt.Sprintf("%.64q in %s", c.Heading, c.File) }

// prose matches the folded headings of columns that only describe their row.
var prose = regexp.MustCompile(`^(#.*|id|(note|comment|remark)s?|desc(ription)?|owner|contact|ticket|reason)$`)

// MayNarrow reports whether a column may have been meant to limit what a service takes or a policy asks, as a VLAN or a protocol would.
func (c Column) MayNarrow() bool {
	return (c.File == ServicesFile || c.File == PoliciesFile) && !prose.MatchString(foldHeading(c.Heading))
}

// These match the folded headings under which inventories keep a link's rate, and its shared risk groups.
var (
	rateHeading = regexp.MustCompile(`capacit|speed|bandwidth|throughput|\b(bw|(line|link|port|bit|data)?rate)\b|[kmgt](bps|bit|b/s)`)
	ductHeading = regexp.MustCompile(`srlg|risk|conduit|trench|\bduct`)
)

// Mistaken returns the columns of links that are not read, and seem to hold the capacities or the ducts that no link has.
// Each comes with the heading that would be read.
func (n *Network) Mistaken() (columns []string) {
	limited := slices.ContainsFunc(n.Links, func(l Link) bool { return l.Capacity != 0 })
	ducted := slices.ContainsFunc(n.Links, func(l Link) bool { return l.Ducts != "" })
	for _, c := range n.Unread {
		switch heading := foldHeading(c.Heading); {
		case c.File != LinksFile || prose.MatchString(heading):
		case !limited && rateHeading.MatchString(heading):
			columns = append(columns, c.String()+" for capacity, with values such as 10G")
		case !ducted && ductHeading.MatchString(heading):
			columns = append(columns, c.String()+" for duct")
		}
	}
	return columns
}

// expected has the columns that are no surprise, though they are not read: those of an export.
var expected = map[string][]string{
	SwitchesFile: {"drained", "silent", "flowsfull"},
	LinksFile:    {"state", "usable", "unvouched"},
}

// notingUnread returns visit for the rows of a file, which also adds to n.Unread.
func (n *Network) notingUnread(file string, visit func(*Row)) func(*Row) {
	noted := map[int]bool{}
	return func(r *Row) {
		for place, cell := range r.cells[:min(len(r.cells), len(r.header.headings))] {
			if slices.Contains(r.header.places, place) || noted[place] || strings.TrimSpace(cell) == "" {
				continue
			}
			heading := strings.TrimSpace(r.header.headings[place])
			if heading == "" {
				heading = fmt.Sprint("column ", place+1)
			}
			if noted[place] = true; !slices.Contains(expected[file], foldHeading(heading)) {
				n.Unread = append(n.Unread, Column{file, heading})
			}
		}
		visit(r)
	}
}
