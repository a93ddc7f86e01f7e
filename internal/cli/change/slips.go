package change

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// CheckNames objects to the names that are valid, but look like slips. It passes over
// those that the earlier network had, which is empty at the founding.
func CheckNames(earlier, n *netfile.Network) error {
	var doubts []error
	known := earlier.Slips()
	for _, slip := range n.Slips() {
		if !slices.ContainsFunc(known, func(k netfile.Slip) bool { return k.Region == slip.Region && k.Like == slip.Like }) {
			doubts = append(doubts, objectTo("mistyped", []string{slip.Region}, "switch %s is in the region %q, so the policies for %q would not apply to it; that looks like a typing error", slip.Switch, slip.Region, slip.Like))
		}
	}
	had := map[string]bool{}
	for _, s := range earlier.Switches {
		had[s.Region] = len(earlier.Policies) > 0 // With none, nobody was asked.
	}
	for _, slip := range n.Slips() {
		had[slip.Region] = true
	}
	var uncovered []string
	example := ""
	for _, s := range n.Undeclared() {
		if !had[s.Region] {
			uncovered, example = append(uncovered, fmt.Sprintf("%s in %q", s.Name, s.Region)), s.Region
		}
	}
	if len(uncovered) > 0 {
		doubts = append(doubts, objectTo("uncovered", uncovered, "no policy names the regions of these switches, as after a typing error: %s; in %s, or after plan draft --policy, a row such as %s,%[3]s,none says that it is meant",
			some(uncovered, ", "), netfile.PoliciesFile, example))
	}
	if ports := slices.Concat(newlyFormatted(earlier, n), respelt(earlier, n)); len(ports) > 0 {
		doubts = append(doubts, objectTo("rewritten", ports, "a spreadsheet may have rewritten %s; a port's name must be just as its switch has it", some(ports, ", ")))
	}
	none := Beyond(earlier.DuctsForNone(), n.DuctsForNone())
	doubts = append(doubts, objectTo("placeholder", none, "%s would be the name of a duct, which all those links share; leave the cell of a link with no known duct empty", some(none, " and ")))
	alike := Beyond(earlier.DuctsAlike(), n.DuctsAlike())
	return Together(append(doubts, objectTo("alike", alike, "the ducts %s may be one, as a spreadsheet or a script has saved it; as two, they could protect each other", some(alike, "; ")))...)
}

// CheckEmptied objects to a table that had several rows and has none, as after an export that failed.
func CheckEmptied(earlier, n *netfile.Network) error {
	emptied := func(file string, had, has int) error {
		if had < 2 || has > 0 {
			return nil
		}
		return objectTo("emptied", []string{file}, "%s has no rows, so the change would remove all %d that the plan has", file, had)
	}
	return Together(emptied(netfile.LinksFile, len(earlier.Links), len(n.Links)),
		emptied(netfile.PoliciesFile, len(earlier.Policies), len(n.Policies)), emptied(netfile.ServicesFile, len(earlier.Services), len(n.Services)))
}

// CheckColumns objects to the columns that were not read, and may have been meant to limit a service, a policy or a link.
func CheckColumns(n *netfile.Network) error {
	var columns []string
	for _, c := range n.Unread {
		if c.MayNarrow() {
			columns = append(columns, c.String())
		}
	}
	mistaken := n.Mistaken()
	return Together(objectTo("unread", columns, "Cairn does not read %s, so each row would apply to all of its traffic; start the heading of a column of notes with #", some(columns, ", ")),
		objectTo("mistaken", mistaken, "Cairn does not take %s, so the links would have none; rename the column, or start its heading with # if it is a note", some(mistaken, ", nor ")))
}

// respelt describes the newly wired ports that are named like 7, where the switch has or had a link at 07, or has just lost one at 7.0.
func respelt(earlier, n *netfile.Network) (ports []string) {
	known, wired, longer := earlier.Wired(), n.Wired(), map[netfile.Port]string{}
	for _, l := range slices.Concat(earlier.Links, n.Links) {
		for _, end := range l.Ends() {
			// The ports 1.1 and 1.10 may well stand side by side.
			if plain, is := end.Number(); is && plain != end && (!wired[end] || !strings.Contains(end.Name, ".")) {
				longer[plain] = end.Name
			}
		}
	}
	for _, l := range n.Links {
		for _, end := range l.Ends() {
			if name := longer[end]; name != "" && (!known[end] || !known[netfile.Port{Switch: end.Switch, Name: name}]) {
				ports = append(ports, fmt.Sprintf("port %s of %s as %q", name, end.Switch, end.Name))
			}
		}
	}
	return ports
}

// newlyFormatted describes the newly wired ports that are named like 12.0, unless the port 12 has a link too.
func newlyFormatted(earlier, n *netfile.Network) (ports []string) {
	known, wired := earlier.Wired(), n.Wired()
	for _, l := range n.Links {
		for _, end := range l.Ends() {
			if plain, is := end.Unformatted(); is && !known[end] && !wired[plain] {
				ports = append(ports, fmt.Sprintf("port %s of %s as %q", plain.Name, end.Switch, end.Name))
			}
		}
	}
	return ports
}
