package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// families are the drills whose names hold a number.
var families = map[string]func(n int) drill{
	"rate-Nk":        func(n int) drill { return drill{gen: fmt.Sprint("peak --seconds 30 --rate ", 1000*n)} },
	"overload-Nk":    func(n int) drill { return drill{gen: fmt.Sprint("peak --seconds 10 --rate ", 1000*n)} },
	"controllers-N":  func(n int) drill { return drill{controllers: n} },
	"cores-N":        func(n int) drill { return drill{flags: fmt.Sprint("--cores ", n)} },
	"reads-Nk":       func(n int) drill { return drill{flags: fmt.Sprint("--reads ", 1000*n)} },
	"writes-Nk":      func(n int) drill { return drill{flags: fmt.Sprint("--writes ", 1000*n)} },
	"switches-Nk":    func(n int) drill { return drill{gen: fmt.Sprint("--switches ", 1000*n)} },
	"updates-Nk":     func(n int) drill { return drill{gen: fmt.Sprint("--rate ", 1000*n)} },
	"skip-N":         func(n int) drill { return drill{skip: n} },
	"seconds-N":      func(n int) drill { return drill{gen: fmt.Sprint("--seconds ", n)} },
	"processes-of-N": func(n int) drill { return drill{flags: fmt.Sprint("--switches-per-process ", n)} },
}

var digits, length = regexp.MustCompile(`\d+`), regexp.MustCompile(`.*--seconds[ =](\d+)`)

func names() []string {
	return slices.Concat(slices.Sorted(maps.Keys(drills())), slices.Sorted(maps.Keys(families)))
}

// lookup returns the drill that has all that the parts of a name ask for. Where two differ, the later wins.
func lookup(name string) (whole drill, known bool) {
	whole.gen = storm
	for word := range strings.SplitSeq(name, "+") {
		part, known := drills()[word]
		if family := families[digits.ReplaceAllString(word, "N")]; !known && family != nil {
			n, err := strconv.Atoi(digits.FindString(word))
			part, known = family(n), err == nil
		}
		if strings.HasSuffix(word, ".csv") {
			part, known = schedule(word)
		}
		switch {
		case !known:
			return drill{}, false
		case strings.HasPrefix(part.gen, "--"):
			whole.gen += " " + part.gen
		case part.gen != "" && part.gen != storm:
			whole.gen = part.gen
		}
		whole.flags, whole.alone = whole.flags+" "+part.flags, whole.alone+" "+part.alone
		whole.controllers, whole.load = cmp.Or(part.controllers, whole.controllers), max(whole.load, part.load)
		whole.rtt = cmp.Or(part.rtt, whole.rtt)
		whole.tour, whole.skip = append(whole.tour, part.tour...), cmp.Or(part.skip, whole.skip)
		whole.faults, whole.rounds = append(whole.faults, part.faults...), append(whole.rounds, part.rounds...)
	}
	return whole, true
}

// schedules is the folder of the schedules that are named by their files.
var schedules = filepath.Join("lab", "schedules")

// schedule returns a minute of the storm, with the faults of a file in the format of faults.csv.
func schedule(file string) (d drill, known bool) {
	text, err := os.ReadFile(filepath.Join(schedules, file))
	rows := strings.Fields(string(text))
	if err != nil || len(rows) == 0 {
		return d, false
	}
	return drill{gen: "--seconds 60", faults: rows[1:]}, true
}

// rows returns the rows of faults.csv, with as many rounds as the storm has bursts.
func (d drill) rows() []string {
	rows := slices.Clone(d.faults)
	var seconds int
	if given := length.FindStringSubmatch(d.gen); given != nil {
		seconds, _ = strconv.Atoi(given[1]) // gen refuses one that is too large
	}
	for i := range seconds * 1000 / roundMS {
		for _, round := range d.rounds {
			rows = append(rows, round(i)...)
		}
		if len(d.tour) > 0 {
			rows = append(rows, d.tour[(d.skip+i)%len(d.tour)](i)...)
		}
	}
	return rows
}

func (d drill) faultsFile() []byte {
	return []byte(strings.Join(append([]string{"at_ms,action,target,arg"}, d.rows()...), "\n") + "\n")
}
