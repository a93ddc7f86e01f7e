package known

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// Case is a case of an open bug.
type Case struct {
	// Sometimes says that the bug needs a race, or a kind of machine.
	Sometimes bool
	// Symptom is a part of the line that the case prints on this bug, and on no other.
	// In it * stands for any text, and <=N for a number of at most N.
	Symptom string
}

var (
	caseLine = regexp.MustCompile(`^(\S+/\S+?)( sometimes)?: +(\S.*)$`)
	gap      = regexp.MustCompile(`\*|<=[0-9]+`)
)

// Cases reads the list of the cases of open bugs, lab/cases/open.txt, by AREA/NAME. A line is "AREA/NAME[ sometimes]: SYMPTOM".
func Cases(path string) (map[string]Case, error) {
	list, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	cases := map[string]Case{}
	for line := range strings.Lines(string(list)) {
		line = strings.TrimSpace(line)
		parts := caseLine.FindStringSubmatch(line)
		if parts == nil {
			return nil, fmt.Errorf("%s: %q is not AREA/NAME[ sometimes]: SYMPTOM", path, line)
		}
		if _, twice := cases[parts[1]]; twice {
			return nil, fmt.Errorf("%s lists %s twice", path, parts[1])
		}
		cases[parts[1]] = Case{Sometimes: parts[2] != "", Symptom: parts[3]}
	}
	return cases, nil
}

// Shows returns an error unless a case's output has the symptom, within its ceilings.
func (c Case) Shows(output string) error {
	var ceilings []int
	texts := gap.Split(c.Symptom, -1)
	pattern := regexp.QuoteMeta(texts[0])
	for i, stands := range gap.FindAllString(c.Symptom, -1) {
		if ceiling, err := strconv.Atoi(strings.TrimPrefix(stands, "<=")); err == nil {
			pattern, ceilings = pattern+`([0-9]+(?:\.[0-9]+)?)`, append(ceilings, ceiling)
		} else {
			pattern += ".*?"
		}
		pattern += regexp.QuoteMeta(texts[i+1])
	}
	found := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if found == nil {
		return fmt.Errorf("it failed, but not with the known symptom %q", c.Symptom)
	}
	for i, ceiling := range ceilings {
		if harm, _ := strconv.ParseFloat(found[i+1], 64); harm > float64(ceiling) { // The pattern takes only numbers.
			return fmt.Errorf("the known issue has got worse: %q, where at most %d is known", found[0], ceiling)
		}
	}
	return nil
}
