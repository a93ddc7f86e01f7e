package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

func percentiles(w []time.Duration) string {
	if slices.Sort(w); len(w) == 0 {
		return "none"
	}
	at := func(p int) int64 { return w[(len(w)*p+99)/100-1].Milliseconds() }
	return fmt.Sprintf("%d/%d/%d ms of %d", at(50), at(99), at(100), len(w))
}

// notJudged is the exit status of a run that broke no rule, but was overloaded.
const notJudged = 3

var digits = regexp.MustCompile(`[0-9][0-9a-f.:]*`)

func (v *verdict) print() (status int) {
	fmt.Println("episodes, with p50/p99/worst of flows' waits, and the plain reads that failed:")
	for _, e := range v.Episodes {
		var waits, after, reads, writes []time.Duration
		stale := 0
		for _, w := range v.Writes {
			if w.Began >= e.Began && w.Began < e.Ended && w.App == apps[1].name && (w.Outcome == "saved" || w.Ended-w.Began > time.Second) {
				writes = append(writes, w.Ended-w.Began)
			}
		}
		for _, u := range v.Updates {
			if u.Issued >= e.Began && u.Issued < e.Ended && u.Certified != never && (u.Object >= len(v.Links) || *timed) {
				if waits = append(waits, u.Certified-u.Issued); u.Certified > e.Mended {
					after = append(after, u.Certified-max(u.Issued, e.Mended))
				}
			}
		}
		failed := map[string]int{}
		for _, a := range v.Reads {
			if a.Began >= e.Began && a.Began < e.Ended && !a.Linearizable && a.From == "" && a.At == 0 && a.AtLeast == 0 && !strings.HasPrefix(a.Client, "via") && a.Kind != "watch" {
				if v.checks["P4 P51 plain reads (counted, not judged)"]++; a.Err != "" {
					text := strings.ReplaceAll(digits.ReplaceAllString(a.Err, "N"), "\n", " ")
					failed[fmt.Sprintf("%s: %.130s", a.Kind, text)]++
				} else {
					if reads = append(reads, a.Ended-a.Began); a.Stale {
						stale++
					}
				}
			}
		}
		fmt.Printf("%6.1f %6.1f %6.1f %.36s: %s; after the mend %s; writes %s; reads %s, %d stale\n", e.Began.Seconds(), min(e.Mended, 9999*time.Second).Seconds(), min(e.Ended, 9999*time.Second).Seconds(), e.What, percentiles(waits), percentiles(after), percentiles(writes), percentiles(reads), stale)
		for _, text := range slices.Sorted(maps.Keys(failed)) {
			if *failures {
				fmt.Printf("          %d x %s\n", failed[text], text)
			}
		}
	}
	calls := map[string][]string{}
	for _, c := range v.Calls {
		if v.checks["P57 P64 P178 held reads, cairnctl's reads and backups (counted, not judged)"]++; c.Err != "" {
			text := fmt.Sprintf("%s: %.150s", strings.Fields(c.Line)[0], strings.ReplaceAll(digits.ReplaceAllString(c.Err, "N"), "\n", " "))
			calls[text] = append(calls[text], fmt.Sprintf("%.1f", c.Began.Seconds()))
		}
	}
	for _, text := range slices.Sorted(maps.Keys(calls)) {
		fmt.Printf("CALL %d x %s %v\n", len(calls[text]), text, calls[text][:min(6, len(calls[text]))])
	}
	// A switch starves if a flow of its own waits while those of others are saved in time.
	quick := map[int64]bool{}
	for _, u := range v.Updates {
		if u.Object >= len(v.Links) && u.Certified-u.Issued < 400*time.Millisecond && v.Steps[u.Object][u.Step].Value != 0 {
			quick[int64(u.Issued/(250*time.Millisecond))] = true
		}
	}
	for _, w := range v.Writes {
		starved := moment(0)
		for at := w.Began; at < w.Ended && *slow > 0; at += 250 * time.Millisecond {
			if quick[int64(at/(250*time.Millisecond))] {
				starved += 250 * time.Millisecond
			}
		}
		if starved > *slow {
			fmt.Printf("SLOW %s's write %d for %v, from %.2f to %.2f: %s %.200q\n", w.App, w.Revision, starved, w.Began.Seconds(), w.Ended.Seconds(), w.Outcome, w.Err)
		}
	}
	until := map[int]moment{}
	for _, u := range v.Updates {
		if u.Object >= len(v.Links) && u.Certified != never && u.Issued > until[u.Switch] && *starving > 0 {
			starved := moment(0)
			for at := u.Issued; at < u.Certified; at += 250 * time.Millisecond {
				if quick[int64(at/(250*time.Millisecond))] {
					starved += 250 * time.Millisecond
				}
			}
			if starved > *starving {
				until[u.Switch] = u.Certified
				fmt.Printf("STARVED s%d for %v, from %.2f to %.2f\n", u.Switch, starved, u.Issued.Seconds(), u.Certified.Seconds())
			}
		}
	}
	first, last := map[int]Sample{}, map[int]Sample{}
	for _, s := range v.Samples {
		if _, ok := first[s.Pid]; !ok {
			first[s.Pid] = s
		}
		last[s.Pid] = s
	}
	for pid, a := range first {
		if b := last[pid]; b.At-a.At > 100*time.Second {
			fmt.Printf("%s from %.0f to %.0f s: %d to %d MiB, %d to %d files, %d to %d threads or goroutines\n", a.Who, a.At.Seconds(), b.At.Seconds(), a.KiB>>10, b.KiB>>10, a.Files, b.Files, a.Others, b.Others)
		}
	}
	fmt.Println("versions given up:", v.lost)
	for _, text := range v.Overloads {
		fmt.Println("NOT JUDGED whether all get going again in time, as the cores were saturated:", text)
		status = notJudged
	}
	for _, text := range v.overloads {
		fmt.Println("NOT JUDGED for latency:", text)
		status = notJudged
	}
	// The broken rules come last, where a log that is cut short still has them.
	rules := slices.Sorted(maps.Keys(v.checks))
	slices.SortStableFunc(rules, func(a, b string) int { return len(v.breaches[a]) - len(v.breaches[b]) })
	for _, rule := range rules {
		fmt.Printf("RULE %9d checks, %5d broken: %s\n", v.checks[rule], len(v.breaches[rule]), rule)
		for _, text := range v.breaches[rule][:min(3, len(v.breaches[rule]))] {
			fmt.Printf("      %.1500s\n", text)
			status = 1
		}
	}
	return status
}
